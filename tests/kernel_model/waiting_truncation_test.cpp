// A truncation that waits for the shard beyond the end of the lease, while a mapped page is dirty.
// See bug 1090.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <chrono>
#include <cstdint>
#include <string>
#include <tuple>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/linux/page_cache.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"
#include "model/session_timing.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFileBytes = 16 * kMiB;

// The parameter is the kernel version. Page 0 of `file_` is dirty, and page 1 is clean.
class WaitingTruncation : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_OK(remote_.create_file("/d/file", std::string(kFileBytes, 'a')));
    start_thread([&] {
      file_ = open_file(mount_.get_machine(), "d/file", O_RDWR).value();
      ASSERT_OK(map_file(file_));
      ASSERT_OK(truncate_file(file_, kFileBytes));  // Acquires the leases for the next GETXATTR.
      ASSERT_OK(access_mapping(file_, 1, /*is_store=*/false));
      access_mapping(file_, 0, /*is_store=*/true).value()->data[0] = 'b';
    });
    join_threads();
  }

  void TearDown() override {
    start_thread([&] {
      unmap_file(file_);
      file_ = {};
    });
    join_threads();
    Machine& machine = mount_.get_machine();
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine.scheduler.has_threads() && !machine.connection.has_requests();
        },
        60s));
  }

  void start_thread(const Task& body) {
    ++thread_count_;
    mount_.get_machine().scheduler.start_thread("program", [=, this] {
      body();
      --thread_count_;
    });
  }

  void join_threads() {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 60s));
  }

  // The SETATTR waits for the data of the new last page.
  Result<void> truncate_in_uncached_block(int call_number = SYS_ftruncate) {
    mount_.get_machine().scheduler.get_current_thread().system_call =
        fmt::format("{} 0 0 0 0 0", call_number);
    return truncate_file(file_, kFileBytes - 1);
  }

  // The daemon answers the first GETXATTR, and receives no further request of the call.
  void kill_truncation() {
    Scheduler& scheduler = mount_.get_machine().scheduler;
    Thread& thread = scheduler.get_current_thread();
    start_thread([&] {
      const Semaphore::Guard lock(scheduler, file_.get_inode().lock, /*is_exclusive=*/true);
      scheduler.wait_until("truncation", [&] { return thread.wait_reason == "semaphore"; });
      thread.signal = Signal::kFatal;
      mount_.set_paused(true);
    });
    scheduler.sleep_for(1ms);
    EXPECT_THAT(truncate_in_uncached_block(), FailsWith(std::errc::interrupted));
    thread.signal = Signal::kNone;
    mount_.set_paused(false);
  }

  void expect_no_stale_page_after_expiry(int call_number);
  void check_success_after_outage(CallInterface interface);

  void run_past_session_timeout() {
    cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  }

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{
      cluster_, 0, {.kernel_version = GetParam(), .reclaim_interval = 10s}, history_};
  File file_;
  uint64_t thread_count_ = 0;
};

// The invalidation must not sleep on page 0, because it would not reach page 1.
void WaitingTruncation::expect_no_stale_page_after_expiry(int call_number) {
  cluster_.isolate_host(mount_.get_client().get_address());
  start_thread([&] { std::ignore = truncate_in_uncached_block(call_number); });
  run_past_session_timeout();
  ASSERT_OK(remote_.write_file("/d/file", kPageBytes, "c"));
  bool is_load_stale = false;
  start_thread([&] {
    const Result<PagePointer> page = access_mapping(file_, 1, /*is_store=*/false);
    is_load_stale = page && (*page)->data[0] != 'c';
  });
  cluster_.run_for(1s);
  cluster_.heal_all_cuts();
  join_threads();
  EXPECT_FALSE(is_load_stale);
}

TEST_P(WaitingTruncation, KeepsNoStalePageAfterTheExpiry) {
  expect_no_stale_page_after_expiry(SYS_ftruncate);
}

TEST_P(WaitingTruncation, KeepsNoStalePageIfItsCallIsUnknown) {
  expect_no_stale_page_after_expiry(SYS_io_uring_enter);
}

TEST_P(WaitingTruncation, SucceedsThroughIoUringAfterAnOutageOfAllServers) {
  check_success_after_outage(CallInterface::kIoUring);
}

TEST_P(WaitingTruncation, SucceedsAfterAnOutageOfAllServers) {
  check_success_after_outage(CallInterface::kNative);
}

// The mount receives no message, as above. But no shard has a leader, so the session survives.
void WaitingTruncation::check_success_after_outage(CallInterface interface) {
  cluster_.isolate_host(mount_.get_client().get_address());
  for (ServerId server_id = 0; server_id < cluster_.get_options().server_count; ++server_id) {
    cluster_.isolate_host(cluster_.get_server(server_id).get_address());
  }
  start_thread([&] {
    mount_.get_machine().scheduler.get_current_thread().interface = interface;
    ASSERT_OK(truncate_in_uncached_block());
  });
  run_past_session_timeout();
  EXPECT_EQ(thread_count_, 1);
  cluster_.heal_all_cuts();
  join_threads();
  const std::string content = remote_.read_file("/d/file").value();
  EXPECT_EQ(content.size(), kFileBytes - 1);
  EXPECT_EQ(content.at(0), 'b');
}

// The write stands for the program that another thread has started with execve. Its announcement
// must give the kernel the size that the other client has set.
TEST_P(WaitingTruncation, IsNotContinuedByAWriteWithTheIdOfItsKilledThread) {
  bool is_killed = false;
  bool is_resized = false;
  start_thread([&] {
    Scheduler& scheduler = mount_.get_machine().scheduler;
    kill_truncation();
    is_killed = true;
    scheduler.wait_until("remote truncation", [&] { return is_resized; });
    const uint64_t exclusion_count = get_probe_counter("fuse.truncation_excludes_pages");
    ASSERT_OK(write_file(file_, kPageBytes, "d"));
    EXPECT_EQ(get_probe_counter("fuse.truncation_excludes_pages"), exclusion_count);
    EXPECT_EQ(file_.get_inode().get_size_bytes(), kPageBytes + 1);
  });
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return is_killed; }, 5s));
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  is_resized = true;
  join_threads();
}

// The first GETXATTR of the second call precedes the lock of the inode, so it must exclude no page.
TEST_P(WaitingTruncation, IsNotContinuedByTheSameCallOfALaterThread) {
  start_thread([&] {
    Scheduler& scheduler = mount_.get_machine().scheduler;
    Thread& thread = scheduler.get_current_thread();
    kill_truncation();
    ++thread.start_ticks;
    const uint64_t exclusion_count = get_probe_counter("fuse.truncation_excludes_pages");
    start_thread([&] {
      const Semaphore::Guard lock(scheduler, file_.get_inode().lock, /*is_exclusive=*/true);
      scheduler.wait_until("truncation", [&] { return thread.wait_reason == "semaphore"; });
      EXPECT_EQ(get_probe_counter("fuse.truncation_excludes_pages"), exclusion_count);
    });
    scheduler.sleep_for(1ms);
    ASSERT_OK(truncate_in_uncached_block());
    EXPECT_EQ(get_probe_counter("fuse.truncation_excludes_pages"), exclusion_count + 1);
  });
  join_threads();
}

INSTANTIATE_TEST_SUITE_P(KernelVersion, WaitingTruncation,
                         testing::Values(kOldestVersion, kPruneVersion));

}  // namespace
}  // namespace epochfs::kernel_model
