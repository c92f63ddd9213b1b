// A holder that does not answer its recalls delays only the calls that conflict with its leases.
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "client/client_fixture.h"

namespace epochfs {
namespace {

using testing::ElementsAre;

class SlowUpperCache final : public client::UpperCache {
 public:
  void invalidate_ranges(std::vector<KeyRange> /*ranges*/, Task on_done) override {
    runtime->start_timer(invalidation_delay, std::move(on_done));
  }
  bool write_back_ranges(const std::vector<KeyRange>& /*ranges*/, Task on_done) override {
    runtime->start_timer(write_back_delay, std::move(on_done));
    return true;
  }

  Runtime* runtime = nullptr;
  Duration invalidation_delay{};
  Duration write_back_delay{};
};

class UnresponsiveHolder : public testing::Test {
 protected:
  UnresponsiveHolder() {
    EXPECT_THAT(writer_.create_file("/home/notes", "old"), Succeeds());
    EXPECT_THAT(builder_.create_directory("/home/builder"), Succeeds());
    EXPECT_THAT(builder_.create_file("/home/builder/output"), Succeeds());
    cluster_.run_for(11s);  // No directory is hot afterwards.
  }

  TestClient& add_holder(SlowUpperCache& cache) {
    TestClient& holder =
        cluster_.add_client({.site_index = 1, .callbacks = {.upper_cache = &cache}});
    cache.runtime = &holder.get_process();
    EXPECT_THAT(holder.list_directory("/"), Succeeds());
    EXPECT_THAT(holder.get_attributes("/"), Succeeds());
    EXPECT_EQ(holder.read_file("/home/notes"), "old");
    return holder;
  }

  static auto start_root_creation(TestClient& client, const std::string& name) {
    return client.start_attempt([name](client::Operation& operation) {
      return operation.create_object(kRootInodeId, name, {.type = proto::FILE_TYPE_DIRECTORY})
          .map([](const client::InodeView&) {});
    });
  }

  auto start_notes_write() {
    return writer_.start_attempt([](client::Operation& operation) -> Result<uint64_t> {
      ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, "/home/notes"));
      return operation.write_data(inode_id, 0, "new", {});
    });
  }

  std::array<SlowUpperCache, 2> caches_;
  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& writer_ = add_writer(cluster_, "/home");
  TestClient& builder_ = cluster_.add_client();
};

TEST_F(UnresponsiveHolder, PathWalksOvertakeTheWritersThatWaitForIt) {
  cluster_.isolate_host(add_holder(caches_[0]).get_address());
  const auto first = start_root_creation(writer_, "first");
  const auto second = start_root_creation(cluster_.add_client(), "second");
  builder_.set_timeout(500ms);
  writer_.set_timeout(500ms);
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(builder_.get_attributes("/"));
    ASSERT_OK(builder_.write_file("/home/builder/output", 0, "data"));
    ASSERT_OK(writer_.get_attributes("/"));
    cluster_.run_for(100ms);
  }
  EXPECT_FALSE(first->has_value());

  cluster_.run_for(17s);
  ASSERT_TRUE(first->has_value() && second->has_value());
  EXPECT_THAT(builder_.list_directory("/").value(), ElementsAre("first", "home", "second"));
}

TEST_F(UnresponsiveHolder, PinsOvertakeAModeChangeThatWaitsForIt) {
  cluster_.isolate_host(add_holder(caches_[0]).get_address());
  const auto change = writer_.start_attempt([](client::Operation& operation) {
    return operation.set_attributes(kRootInodeId, {.mode = 0711}).map([](const auto&) {});
  });
  cluster_.run_for(100ms);
  builder_.set_timeout(500ms);
  ASSERT_OK(builder_.create_file("/home/builder/second"));

  cluster_.run_for(27s);
  ASSERT_TRUE(change->has_value());
  EXPECT_EQ(builder_.get_attributes("/")->access.mode(), 0711);
}

TEST_F(UnresponsiveHolder, OtherReadersKeepTheirLeasesUntilItExpires) {
  ASSERT_EQ(builder_.read_file("/home/notes"), "old");
  cluster_.isolate_host(add_holder(caches_[0]).get_address());
  const auto write = start_notes_write();
  cluster_.run_for(100ms);
  builder_.set_timeout(500ms);
  ASSERT_EQ(builder_.read_file("/home/notes"), "old");
  const uint64_t request_count = builder_.get_status().lease_request_count;
  cluster_.run_for(15s);
  EXPECT_EQ(builder_.read_file("/home/notes"), "old");
  EXPECT_EQ(builder_.get_status().lease_request_count, request_count);

  ASSERT_TRUE(cluster_.get_world().run_until([&] { return write->has_value(); }, 12s));
  EXPECT_EQ(builder_.read_file("/home/notes"), "new");
}

TEST_F(UnresponsiveHolder, SlowReadersDoNotStarveAWriter) {
  const std::array holders{&add_holder(caches_[0]), &add_holder(caches_[1])};
  caches_[0].invalidation_delay = 600ms;
  caches_[1].invalidation_delay = 900ms;
  const auto write = start_notes_write();
  for (int index = 0; index < 100 && !write->has_value(); ++index) {
    for (TestClient* holder : holders) {
      holder->start_attempt(
          [](client::Operation& operation) { return resolve_path(operation, "/home/notes"); });
    }
    cluster_.run_for(50ms);
  }
  EXPECT_TRUE(write->has_value());
}

TEST_F(UnresponsiveHolder, ExpiresAlthoughItCommitsUnrelatedChanges) {
  TestClient& holder = add_holder(caches_[0]);
  const InodeId log_id = holder.create_file("/log").value();
  cluster_.run_for(5s);
  ASSERT_EQ(holder.read_file("/home/notes"), "old");
  caches_[0].invalidation_delay = 1h;
  const auto write = start_notes_write();
  cluster_.run_for(200ms);
  caches_[0].invalidation_delay = {};
  for (int second = 0; second < 60 && !write->has_value(); ++second) {
    holder.start_attempt(
        [=](client::Operation& operation) { return operation.write_data(log_id, 0, "x", {}); });
    cluster_.run_for(1s);
    EXPECT_TRUE(second > 25 || !write->has_value());
  }
  EXPECT_TRUE(write->has_value());
}

TEST_F(UnresponsiveHolder, KeepsItsSessionWhileItWritesBackTheRecalledFile) {
  TestClient& holder = add_holder(caches_[0]);
  const InodeId file_id = holder.create_file("/mapped").value();
  cluster_.run_for(5s);
  const auto session_id = holder.get_status().session_id;
  ASSERT_OK(holder.write_file("/mapped", 0, "x"));  // Acquires the pins.
  caches_[0].write_back_delay = 100s;
  const auto read = builder_.start_attempt(
      [=](client::Operation& operation) { return operation.read_data(file_id, 0, 100); });
  for (uint64_t offset = 0; offset < 99; ++offset) {
    ASSERT_OK(holder.write_file("/mapped", offset, "x"));
    cluster_.run_for(1s);
  }
  cluster_.run_for(2s);
  ASSERT_TRUE(read->has_value());
  EXPECT_EQ(read->value(), std::string(99, 'x'));
  EXPECT_EQ(holder.get_status().session_id, session_id);
}

TEST_F(UnresponsiveHolder, ACutOfficeBlocksNoDirectoryThatItHasStoppedChanging) {
  TestClient& holder = add_holder(caches_[0]);
  ASSERT_OK(writer_.create_directory("/ci"));
  ASSERT_OK(writer_.create_file("/ci/script", "old"));
  cluster_.run_for(40s);
  for (int index = 0; index < 4; ++index) {  // This run makes the directory private.
    ASSERT_OK(holder.create_file("/ci/log-" + std::to_string(index)));
  }
  ASSERT_OK(holder.create_directory("/ci/job-1"));
  for (int index = 0; index < 30; ++index) {
    ASSERT_OK(holder.create_file("/ci/job-1/" + std::to_string(index)));
    cluster_.run_for(100ms);
  }
  cluster_.cut_site(1);
  ASSERT_OK(holder.create_file("/ci/job-1/saved", "data"));
  ASSERT_OK(holder.save_mutations());
  holder.crash_client();

  builder_.set_timeout(30s);
  EXPECT_THAT(builder_.create_directory("/ci/job-2"), Succeeds());
  EXPECT_EQ(builder_.read_file("/ci/script"), "old");
  // The ancestors of the saved file stay pinned.
  EXPECT_THAT(builder_.set_attributes("/ci", {.mode = 0777}), FailsWith(std::errc::timed_out));
  cluster_.heal_all_cuts();
  EXPECT_EQ(builder_.read_file("/ci/job-1/saved"), "data");
}

TEST_F(UnresponsiveHolder, ACutOfficeOnlyPinsAnAncestorWhoseModeItHasChanged) {
  TestClient& holder = add_holder(caches_[0]);
  ASSERT_OK(writer_.create_directory("/ci"));
  ASSERT_OK(writer_.create_file("/ci/script", "old"));
  cluster_.run_for(40s);
  ASSERT_OK(holder.create_directory("/ci/job"));
  for (int index = 0; index < 50; ++index) {
    if (index == 10) {
      ASSERT_OK(holder.set_attributes("/ci", {.mode = 0711}));
    }
    ASSERT_OK(holder.create_file("/ci/job/" + std::to_string(index)));
    cluster_.run_for(100ms);
  }
  cluster_.cut_site(1);

  builder_.set_timeout(30s);
  EXPECT_EQ(builder_.read_file("/ci/script"), "old");
  EXPECT_THAT(builder_.set_attributes("/ci", {.mode = 0777}), FailsWith(std::errc::timed_out));
}

TEST_F(UnresponsiveHolder, ABuildWithPausesInAnotherSessionsTreeStaysLocal) {
  ASSERT_OK(writer_.create_directory("/clone"));
  cluster_.run_for(40s);
  const auto create_outputs = [&](const std::string& prefix, int file_count) {
    for (int index = 0; index < file_count; ++index) {
      ASSERT_OK(builder_.create_file(prefix + std::to_string(index)));
      cluster_.run_for(8s);
    }
  };
  // Four changes make the directory private. The fifth is edge-backed, and the sixth resumes.
  create_outputs("/clone/first-", 6);
  const uint64_t request_count = builder_.get_status().lease_request_count;
  create_outputs("/clone/second-", 20);
  EXPECT_EQ(builder_.get_status().lease_request_count, request_count);
}

}  // namespace
}  // namespace epochfs
