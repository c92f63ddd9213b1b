// More write-backs and read-aheads than the kernel sends at a time. See bugs 3003, 3018 and 3069.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>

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

constexpr uint64_t kSlotCount = 8;
constexpr uint64_t kPageCount = 400;

// The parameter is the kernel version. `mapped_` is mapped, and `table_` is not cached.
class BackgroundQueue : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    for (const char* path : {"/d/mapped", "/d/other", "/d/table"}) {
      ASSERT_OK(remote_.create_file(path, std::string(kPageCount * kPageBytes, 'a')));
    }
    run_thread([&] {
      mapped_ = open_file(machine_, "d/mapped", O_RDWR).value();
      ASSERT_OK(map_file(mapped_));
      other_ = open_file(machine_, "d/other", O_RDWR).value();
      table_ = open_file(machine_, "d/table", O_RDONLY).value();
    });
  }

  void TearDown() override {
    run_thread([&] {
      unmap_file(mapped_);
      unmap_file(other_);
      mapped_ = other_ = table_ = {};
    });
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine_.scheduler.has_threads() && !machine_.connection.has_requests();
        },
        2h));
  }

  void start_thread(const Task& body) {
    ++thread_count_;
    machine_.scheduler.start_thread("program", [=, this] {
      body();
      --thread_count_;
    });
  }

  bool join_threads() {
    return cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 60s);
  }

  void run_thread(const Task& body) {
    start_thread(body);
    ASSERT_TRUE(join_threads());
  }

  static void store_to_pages(const File& file, uint64_t page_count) {
    for (uint64_t index = 0; index < page_count; ++index) {
      access_mapping(file, index, /*is_store=*/true).value()->data[0] = 'b';
    }
  }

  // Like POSIX_FADV_WILLNEED. The thread stays, so that only its stack shows what it waits for.
  void prefetch_table(uint64_t step_page_count) {
    start_thread([=, this] {
      for (uint64_t index = 0; index < kPageCount; index += step_page_count) {
        start_read_ahead(table_.handle, index, step_page_count);
      }
      machine_.scheduler.sleep_for(30s);
    });
  }

  // Returns the number of write-backs that are unanswered at the end of the relay's wait.
  uint64_t count_write_backs_after_wait() {
    std::optional<uint64_t> count;
    mount_.get_coherence().get_pages().run_after_started_write_backs([&] {
      machine_.scheduler.start_thread("reader", [&] {
        machine_.connection.wait_for_replies();
        count = mapped_.get_inode().write_backs.size();
      });
    });
    EXPECT_TRUE(cluster_.get_world().run_until([&] { return count.has_value(); }, 10s));
    return count.value_or(UINT64_MAX);
  }

  void expect_progress_after_long_cut(uint64_t step_page_count);

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{cluster_,
                        0,
                        {.kernel_version = GetParam(),
                         .coherence = {.max_background_count = kSlotCount},
                         .reclaim_interval = 30min},
                        history_};
  Machine& machine_ = mount_.get_machine();
  File mapped_;
  File other_;
  File table_;
  uint64_t thread_count_ = 0;
};

TEST_P(BackgroundQueue, ARecallFollowsAllQueuedWriteBacks) {
  run_thread([&] { store_to_pages(mapped_, kPageCount); });
  start_thread([&] { write_back_pages(mapped_.get_inode(), kAllPageIndexes); });
  EXPECT_EQ(std::ranges::count(remote_.read_file("/d/mapped").value(), 'b'), kPageCount);
  EXPECT_TRUE(machine_.lost_stores.empty());
}

TEST_P(BackgroundQueue, ASaveFollowsAllQueuedWriteBacks) {
  run_thread([&] {
    store_to_pages(mapped_, kPageCount);
    write_back_pages(mapped_.get_inode(), kAllPageIndexes);
  });
  EXPECT_EQ(count_write_backs_after_wait(), 0);
  EXPECT_EQ(mapped_.get_inode().pages.size(), kPageCount);
}

TEST_P(BackgroundQueue, ASaveFollowsAWriteBackBehindAnFsync) {
  run_thread([&] { store_to_pages(mapped_, 1); });
  Inode& inode = mapped_.get_inode();
  start_thread([&] {
    const Semaphore::Guard lock(machine_.scheduler, inode.lock, true);
    block_write_back(inode);
    write_back_pages(inode, kAllPageIndexes);
    machine_.scheduler.get_current_thread().scheduling_delay = 3s;
    machine_.scheduler.allow_preemption();
    unblock_write_back(inode);
  });
  cluster_.run_for(1ms);
  EXPECT_EQ(count_write_backs_after_wait(), 0);
}

TEST_P(BackgroundQueue, ARecallEndsWhileAnotherFileKeepsTheQueueFilled) {
  bool is_stopped = false;
  run_thread([&] {
    ASSERT_OK(map_file(other_));
    store_to_pages(other_, kPageCount);
    store_to_pages(mapped_, 1);
  });
  start_thread([&] {
    for (uint64_t count = 0; !is_stopped && count < 50 * kPageCount; ++count) {
      const uint64_t index = count % kPageCount;
      ASSERT_OK(access_mapping(other_, index, /*is_store=*/true));
      write_back_pages(other_.get_inode(), {index, index});
    }
  });
  cluster_.run_for(1ms);
  bool is_drained = false;
  ASSERT_TRUE(mount_.get_coherence().write_back_ranges({make_object_range(mapped_.get_inode().id)},
                                                       [&] { is_drained = true; }));
  EXPECT_TRUE(cluster_.get_world().run_until([&] { return is_drained; }, 10s));
  EXPECT_EQ(thread_count_, 1);
  is_stopped = true;
  EXPECT_TRUE(join_threads());
  EXPECT_TRUE(machine_.lost_stores.empty());
}

// See bug 3011.
TEST_P(BackgroundQueue, LocalCallsFollowTheStoresAndDropNoPage) {
  const Inode& inode = mapped_.get_inode();
  const auto check_call = [&](const Task& call) {
    run_thread([&] {
      store_to_pages(mapped_, kPageCount);
      const PagePointer page = inode.pages.at(0);
      call();
      EXPECT_TRUE(inode.write_backs.empty());
      EXPECT_FALSE(page->is_dirty);
      const auto get_time = [&] { return stat_path(machine_, "d/mapped").value().st_mtim.tv_nsec; };
      const auto previous_time_ns = get_time();
      store_to_pages(mapped_, 1);
      ASSERT_OK(sync_file(mapped_));
      EXPECT_NE(get_time(), previous_time_ns);
      EXPECT_EQ(read_file(mapped_, 0, 1).value(), "b");
      EXPECT_FALSE(page->is_removed);
    });
  };
  check_call([&] { ASSERT_OK(change_mode(machine_, "d", 0755)); });
  check_call([&] { ASSERT_OK(change_mode(machine_, "d/mapped", 0644)); });
  check_call([&] { ASSERT_OK(link_file(machine_, "d/mapped", "d/link")); });
}

void BackgroundQueue::expect_progress_after_long_cut(uint64_t step_page_count) {
  run_thread([&] { store_to_pages(mapped_, 1); });
  cluster_.isolate_host(mount_.get_client().get_address());
  prefetch_table(step_page_count);
  Result<std::string> data;
  cluster_.run_for(1ms);
  start_thread([&] { data = read_file(table_, 0, 1); });
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  EXPECT_TRUE(mapped_.get_inode().pages.empty());
  cluster_.heal_all_cuts();
  ASSERT_TRUE(join_threads());
  // The descriptor is from before the discard of the store.
  EXPECT_THAT(data.error().code, testing::Eq(std::errc::io_error));
  run_thread([&] {
    EXPECT_EQ(read_file(open_file(machine_, "d/table", O_RDONLY).value(), 0, 1).value(), "a");
  });
}

TEST_P(BackgroundQueue, WaitingReadAheadsBlockNoWriteBack) { expect_progress_after_long_cut(2); }

TEST_P(BackgroundQueue, WaitingReadAheadsOfOnePageBlockNoWriteBack) {
  expect_progress_after_long_cut(1);
}

// See bug 3467.
TEST_P(BackgroundQueue, PrefetchersThatWaitForAPageFreeTheirSlots) {
  constexpr uint64_t kThreadCount = 2;
  constexpr uint64_t kReadAheadCount = kSlotCount / kThreadCount;
  cluster_.isolate_host(mount_.get_client().get_address());
  const uint64_t cancelled_count = get_probe_counts()["fuse.excess_read_ahead_cancelled"];
  for (uint64_t first_index = 0; first_index < 16 * kThreadCount; first_index += 16) {
    start_thread([=, this] {
      for (uint64_t index = 0; index < kReadAheadCount; ++index) {
        start_read_ahead(table_.handle, first_index + (2 * index), 1);
      }
      EXPECT_TRUE(read_page(table_.handle, first_index + 1));
    });
  }
  cluster_.run_for(2s);
  EXPECT_GE(get_probe_counts()["fuse.excess_read_ahead_cancelled"] - cancelled_count,
            kSlotCount / 2);
  cluster_.heal_all_cuts();
  EXPECT_TRUE(join_threads());
}

TEST_P(BackgroundQueue, ManyWaitingReadersGetNoError) {
  cluster_.isolate_host(mount_.get_client().get_address());
  for (uint64_t index = 0; index < 4 * kSlotCount; ++index) {
    start_thread([=, this] { EXPECT_TRUE(read_page(table_.handle, 8 * index)); });
  }
  cluster_.run_for(2s);
  cluster_.heal_all_cuts();
  EXPECT_TRUE(join_threads());
}

INSTANTIATE_TEST_SUITE_P(KernelVersion, BackgroundQueue,
                         testing::Values(kOldestVersion, kFastCreateVersion));

}  // namespace
}  // namespace epochfs::kernel_model
