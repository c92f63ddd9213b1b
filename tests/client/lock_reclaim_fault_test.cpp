#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "base/probe.h"
#include "client/lock_fixture.h"

namespace epochfs::client {
namespace {

constexpr uint32_t kClientCount = 3;
constexpr uint32_t kServerCount = 3;
constexpr size_t kFileCount = 12;
constexpr int kStepCount = 600;

// Clients hold locks on several files through cuts that end their sessions, and through server
// crashes. A lock must never be usable again once another client has had a conflicting one, and
// must not be lost unless another client has made a lock call on its file.
class ReclaimWorkload {
 public:
  explicit ReclaimWorkload(uint64_t seed)
      : cluster_({.seed = seed, .site_count = kClientCount, .lease_duration = 2s}), random_(seed) {
    for (uint32_t index = 0; index < kClientCount; ++index) {
      clients_.push_back(
          &cluster_.add_client({.site_index = index, .client = {.home_shard_id = index % 2}}));
    }
    for (size_t index = 0; index < kFileCount; ++index) {
      TestClient& creator = *clients_[index % kClientCount];
      file_ids_.push_back(creator.create_file(fmt::format("/{}", index)).value());
      creator.get_client().add_reference(file_ids_.back());
      EXPECT_THAT(creator.flush_mutations(), Succeeds());
    }
  }

  void run_step() {
    if (random_.draw_chance(8)) {
      inject_fault();
    }
    if (random_.draw_chance(25)) {
      start_call();
    }
    std::erase_if(calls_, [this](const Call& call) {
      const bool is_closed = call.is_finished && (!call.is_granted || random_.draw_chance(3));
      if (is_closed) {
        call.client->get_client().unlock_file_handle(call.lock.target.inode_id, call.lock.owner_id);
      }
      return is_closed;
    });
    cluster_.run_for(random_.draw_duration(0ms, random_.draw_chance(50) ? 40ms : 1s));
    std::ranges::for_each(calls_, [this](const Call& call) { check_call(call); });
  }

  // Returns whether every call and every reclaim completes once the faults end.
  bool drain_calls() {
    cluster_.heal_all_cuts();
    cluster_.restart_all_servers();
    cluster_.run_for(30s);
    return std::ranges::all_of(calls_, [this](const Call& call) {
      check_call(call);
      const Result<void> state = call.check_lock();
      return call.is_finished && (state || state.error().code != kLockSuspended);
    });
  }

 private:
  struct Call {
    [[nodiscard]] Result<void> check_lock() const {
      return client->get_client().check_handle_locks(lock.file_handle);
    }

    TestClient* client = nullptr;
    FileLock lock;
    bool is_finished = false;
    bool is_granted = false;
    bool is_taken_over = false;
  };

  // A client prefers the files that it has created, and is the only user of one of them.
  void start_call() {
    const size_t file_index = random_.draw_below(kFileCount);
    const bool is_creator = file_index < kClientCount || random_.draw_chance(50);
    const uint64_t offset = random_.draw_below(4);
    Call& call = calls_.emplace_back();
    call.client = is_creator ? clients_[file_index % kClientCount] : random_.draw_element(clients_);
    call.lock = make_lock(file_ids_[file_index], ++last_owner_id_,
                          {offset, offset + 2, random_.draw_chance(50) ? kShared : kExclusive});
    users_by_file_[call.lock.target.inode_id].insert(call.client->get_address());
    call.client->get_client().run_operation([this, &call](Operation& operation) {
      const LockResult result = operation.lock_range(call.lock, LockAction::kTry);
      if (result || result.error().code != kWouldBlock) {
        finish_call(call, result);
      }
    });
  }

  void finish_call(Call& call, const LockResult& result) {
    call.is_finished = true;
    ASSERT_OK(result);
    if (*result) {
      return;
    }
    for (Call& other : calls_) {
      if (other.is_granted && other.lock.target == call.lock.target &&
          other.lock.range.conflicts_with(call.lock.range)) {
        other.is_taken_over = true;
        check_call(other);
      }
    }
    call.is_granted = true;
  }

  void check_call(const Call& call) {
    const Result<void> state = call.check_lock();
    if (state && call.client->get_client().get_remaining_lease_duration() > 0s) {
      EXPECT_FALSE(call.is_taken_over) << "owner_id=" << call.lock.owner_id;
    } else if (!state && state.error().code != kLockSuspended) {
      EXPECT_GT(users_by_file_.at(call.lock.target.inode_id).size(), 1)
          << "owner_id=" << call.lock.owner_id;
    }
  }

  void inject_fault() {
    cluster_.heal_all_cuts();
    cluster_.restart_all_servers();
    // The next fault may interrupt a reclaim.
    cluster_.run_for(random_.draw_duration(0ms, 1s));
    if (random_.draw_chance(30)) {
      cluster_.get_server(random_.draw_below(kServerCount)).crash_host(CrashKind::kPowerLoss);
    }
    if (random_.draw_chance(80)) {
      cluster_.cut_site(random_.draw_below(kClientCount));
    }
  }

  std::list<Call> calls_;
  SimulatedCluster cluster_;
  SeededRandom random_;
  std::vector<TestClient*> clients_;
  std::vector<InodeId> file_ids_;
  std::map<InodeId, std::set<std::string>> users_by_file_;
  uint64_t last_owner_id_ = 0;
};

class LockReclaimFaults : public testing::TestWithParam<int> {};

TEST_P(LockReclaimFaults, OnlyUnbrokenLocksAreReclaimed) {
  const uint64_t initial_reclaim_count = get_probe_counter("client.locks_reclaimed");
  ReclaimWorkload workload(GetParam());
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    workload.run_step();
  }
  EXPECT_TRUE(workload.drain_calls());
  EXPECT_GT(get_probe_counter("client.locks_reclaimed"), initial_reclaim_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LockReclaimFaults, testing::Range(1, 21));

}  // namespace
}  // namespace epochfs::client
