// Two offices fill one ccache directory, and one of them is cut off.
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "model/session_timing.h"

namespace epochfs {
namespace {

constexpr Duration kLease = 5s;
constexpr uint64_t kFanOut = 16;

// Repeats the calls of a ccache miss, each followed by an output in a private tree.
class CcacheJob {
 public:
  CcacheJob(SimulatedCluster& cluster, TestClient& client, std::string name)
      : random_(cluster.get_world().get_random()), client_(client), name_(std::move(name)) {
    add_creation("/", name_, proto::FILE_TYPE_DIRECTORY);
  }

  // Starts the next call if the previous one has returned.
  void start_next_call() {
    if (outcome_ == nullptr || outcome_->has_value()) {
      if (outcome_ != nullptr) {
        ASSERT_OK(**outcome_);
      }
      if (calls_.empty()) {
        add_miss();
      }
      outcome_ = client_.start_attempt(calls_.front());
      calls_.pop_front();
    }
  }

  [[nodiscard]] int get_miss_count() const { return miss_count_; }
  [[nodiscard]] size_t get_used_digit_count() const { return first_digits_.size(); }

 private:
  void add_miss() {
    const std::string entry_name = fmt::format("{}-{}", name_, ++miss_count_);
    const std::string first_digit = std::to_string(random_.draw_below(kFanOut));
    const std::string second_digit = std::to_string(random_.draw_below(kFanOut));
    const std::string directory = "/ccache/" + first_digit;
    first_digits_.insert(first_digit);
    add_creation("/ccache", first_digit, proto::FILE_TYPE_DIRECTORY);
    add_creation(directory, second_digit, proto::FILE_TYPE_DIRECTORY);
    add_replacement(directory + "/" + second_digit, entry_name);
    add_creation(directory, "stats.lock", proto::FILE_TYPE_SYMLINK);
    add_replacement(directory, "stats");
    add_call(directory, [](client::Operation& operation, InodeId directory_id) {
      return ignore_error(operation.unlink_file(directory_id, "stats.lock"),
                          std::errc::no_such_file_or_directory);
    });
    add_creation("/" + name_, entry_name, proto::FILE_TYPE_REGULAR);
  }

  void add_replacement(const std::string& directory, const std::string& name) {
    add_creation(directory, name_, proto::FILE_TYPE_REGULAR);
    add_call(directory, [source = name_, name](client::Operation& operation, InodeId directory_id) {
      return operation.rename_entry(directory_id, source, directory_id, name,
                                    client::RenameMode::kReplace);
    });
  }

  void add_creation(const std::string& directory, const std::string& name, proto::FileType type) {
    add_call(directory, [=](client::Operation& operation, InodeId directory_id) {
      return ignore_error(
          operation.create_object(directory_id, name, {.type = type, .symlink_target = "holder"})
              .map([](const auto&) {}),
          std::errc::file_exists);
    });
  }

  void add_call(const std::string& directory,
                const std::function<Result<void>(client::Operation&, InodeId)>& call) {
    calls_.emplace_back([=](client::Operation& operation) -> Result<void> {
      ASSIGN_OR_RETURN(const InodeId directory_id, resolve_path(operation, directory));
      return call(operation, directory_id);
    });
  }

  static Result<void> ignore_error(const Result<void>& result, std::errc code) {
    return !result && result.error().code == code ? Result<void>() : result;
  }

  SeededRandom& random_;
  TestClient& client_;
  std::string name_;
  std::deque<std::function<Result<void>(client::Operation&)>> calls_;
  std::shared_ptr<std::optional<Result<void>>> outcome_;
  int miss_count_ = 0;
  std::set<std::string> first_digits_;
};

// The parameter is the seed.
class SharedCcacheDirectory : public testing::TestWithParam<uint64_t> {
 protected:
  SharedCcacheDirectory() { add_writer(cluster_, "/ccache", {.site_index = 0}); }

  void add_jobs(uint32_t site_index, std::list<CcacheJob>& jobs, int job_count) {
    for (int index = 0; index < job_count; ++index) {
      clients_.push_back(&cluster_.add_client({.site_index = site_index}));
      jobs.emplace_back(cluster_, *clients_.back(), fmt::format("tree-{}", clients_.size()));
    }
  }

  void run_jobs(Duration duration) {
    constexpr Duration kPollInterval = 5ms;
    for (; duration > Duration(0); duration -= kPollInterval) {
      std::ranges::for_each(cut_jobs_, &CcacheJob::start_next_call);
      std::ranges::for_each(other_jobs_, &CcacheJob::start_next_call);
      ASSERT_FALSE(HasFatalFailure());
      cluster_.run_for(kPollInterval);
    }
  }

  void expect_progress(const std::list<CcacheJob>& jobs, Duration duration) {
    std::deque<int> miss_counts;
    for (const CcacheJob& job : jobs) {
      miss_counts.push_back(job.get_miss_count());
    }
    run_jobs(duration);
    for (const CcacheJob& job : jobs) {
      EXPECT_GT(job.get_miss_count(), miss_counts.front());
      miss_counts.pop_front();
    }
  }

  void check_cut() {
    run_jobs(cluster_.get_world().get_random().draw_duration(10s, 15s));
    cluster_.cut_site(0);
    run_jobs(get_session_timeout(kLease));
    // The other office visits most of the leaf directories in this time.
    for (int round = 0; round < 20 && !HasFailure(); ++round) {
      expect_progress(other_jobs_, kLease);
    }
    cluster_.heal_all_cuts();
    expect_progress(cut_jobs_, 3 * kLease);
    for (TestClient* client : clients_) {
      EXPECT_THAT(client->flush_mutations(), Succeeds());
      EXPECT_EQ(client->get_client().get_discard_count(), 0);
    }
    EXPECT_THAT(clients_.back()->check_file_system()->defects, testing::IsEmpty());
    EXPECT_GT(get_probe_counter("participant.edge_backing_ended"), 0);
  }

  SimulatedCluster cluster_{{.seed = GetParam(), .site_count = 2, .lease_duration = kLease}};
  std::vector<TestClient*> clients_;
  std::list<CcacheJob> cut_jobs_;
  std::list<CcacheJob> other_jobs_;
};

TEST_P(SharedCcacheDirectory, TheOtherOfficeWaitsOnlyForTheExpiry) {
  add_jobs(0, cut_jobs_, 3);
  add_jobs(1, other_jobs_, 3);
  check_cut();
}

TEST_P(SharedCcacheDirectory, OneMountInEachOfficeSufficesToShareIt) {
  add_jobs(0, cut_jobs_, 1);
  add_jobs(1, other_jobs_, 1);
  check_cut();
}

TEST_P(SharedCcacheDirectory, AMountThatHasFilledItAloneGivesUpItsEdgeBacking) {
  add_jobs(0, cut_jobs_, 1);
  while (cut_jobs_.front().get_miss_count() < 200 && !HasFailure()) {
    run_jobs(10ms);
  }
  add_jobs(1, other_jobs_, 3);
  // A first-level directory is a private tree until the other office has changed it too.
  while (other_jobs_.front().get_used_digit_count() < kFanOut && !HasFailure()) {
    run_jobs(1s);
  }
  check_cut();
  EXPECT_GT(get_probe_counter("client.shared_object_swept"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedCcacheDirectory, testing::Values<uint64_t>(0, 1, 127));

}  // namespace
}  // namespace epochfs
