// Another client changes objects that are in use on this mount.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include "client/client_fixture.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/linux/page_cache.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

bool is_hashed(const DentryPointer& dentry) {
  return find_dentry({dentry->parent, dentry->name}) == dentry;
}

// The parameter is the kernel version.
class RemoteChange : public testing::TestWithParam<int> {
 protected:
  void TearDown() override {
    start_thread([this] {
      dentries_.clear();
      file_ = {};
    });
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine_.scheduler.has_threads() && !machine_.connection.has_requests();
        },
        60s));
  }

  Thread& start_thread(const Task& body) {
    is_thread_running_ = true;
    return machine_.scheduler.start_thread("program", [this, body] {
      body();
      is_thread_running_ = false;
    });
  }

  void join_thread() {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return !is_thread_running_; }, 60s));
  }

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{cluster_,
                        0,
                        {.kernel_version = GetParam(),
                         .scheduler = {.refresh_stall_percent = 100},
                         .reclaim_interval = 10s},
                        history_};
  Machine& machine_ = mount_.get_machine();
  std::vector<DentryPointer> dentries_;
  File file_;
  bool is_thread_running_ = false;
};

// The fault has passed its check of the size. The update's truncation sleeps on its fill, which
// gets the lease only after the next extension.
TEST_P(RemoteChange, ALoadOfTheLastPageSucceedsBesideAShrinkAndAnExtension) {
  ASSERT_OK(remote_.create_file("/d/file", "aaa"));
  start_thread([&] { file_ = open_file(machine_, "d/file", O_RDONLY).value(); });
  join_thread();
  start_thread([&] {
    const PagePointer locked_page = grab_page(file_.get_inode(), 0);
    machine_.scheduler.wait_until("shrink",
                                  [&] { return file_.get_inode().get_size_bytes() == 1; });
    locked_page->is_locked = false;  // read_page locks it again before another thread runs.
    const Result<PagePointer> page = read_page(file_.handle, 0);
    ASSERT_OK(page);
    EXPECT_EQ((*page)->data.substr(0, 3), std::string("a\0\0", 3));
  });
  const InodeId file_id = file_.get_inode().id;
  remote_.get_process().start_timer(1ms, [&] {
    remote_.get_client().run_operation([file_id](client::Operation& operation) {
      std::ignore = operation.set_attributes(file_id, {.size_bytes = 2});
    });
  });
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  join_thread();
}

// The thread has the reply to its SETATTR, and gets no CPU to apply it.
TEST_P(RemoteChange, AWriteDoesNotWaitForAPreemptedTruncation) {
  ASSERT_OK(remote_.create_file("/d/file", "aa"));
  start_thread([&] { file_ = open_file(machine_, "d/file", O_WRONLY).value(); });
  join_thread();
  Thread& thread = start_thread([&] { ASSERT_OK(truncate_file(file_, 1)); });
  SimulatedWorld& world = cluster_.get_world();
  ASSERT_TRUE(world.run_until(
      [&] { return file_.get_inode().is_write_back_blocked && !thread.is_runnable; }, 1s));
  thread.scheduling_delay = 10s;
  ASSERT_TRUE(world.run_until([&] { return thread.is_runnable; }, 1s));
  thread.scheduling_delay = {};

  const Duration start_time = world.get_elapsed_time();
  EXPECT_TRUE(remote_.write_file("/d/file", 0, "b"));
  const Duration write_duration = world.get_elapsed_time() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(write_duration, 5s) << "bug 356", "bug 356");
  join_thread();
}

// do_truncate takes the lock of the inode between its GETXATTR and its SETATTR. See bug 420.
TEST_P(RemoteChange, AnIoUringWorkerTruncatesToARecentSizeBesideAppends) {
  ASSERT_OK(remote_.create_file("/d/file", "a"));
  start_thread([&] { file_ = open_file(machine_, "d/file", O_WRONLY).value(); });
  join_thread();
  bool are_appends_complete = false;
  machine_.scheduler.start_thread("lock holder", [&] {
    const Semaphore::Guard lock(machine_.scheduler, file_.get_inode().lock, true);
    machine_.scheduler.wait_until("appends", [&] { return are_appends_complete; });
  });
  cluster_.run_for(100ms);
  start_thread([&] { ASSERT_OK(truncate_file(file_, 2)); }).system_call = "426 0 0 0 0 0 0 0 0";
  cluster_.run_for(100ms);
  for (const uint64_t offset : {1, 2}) {
    EXPECT_TRUE(remote_.write_file("/d/file", offset, "b"));
  }
  are_appends_complete = true;
  machine_.scheduler.wake_threads();
  join_thread();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "ab");
}

// d_invalidate unhashes a dentry whose revalidation fails, and detaches the mounts beneath it.
TEST_P(RemoteChange, AnUpdateBeneathTwoRotationsInvalidatesNoDentry) {
  for (const std::string path : {"d/current", "d/next", "d/next/current", "d/next/next"}) {
    ASSERT_OK(remote_.create_directory('/' + path));
    start_thread(
        [&] { dentries_.push_back(walk_path(machine_, path, /*is_forced=*/false).value()); });
    join_thread();
  }
  const auto list_names = [&] {
    std::vector<std::string> names(dentries_.size());
    std::ranges::transform(dentries_, names.begin(), &Dentry::name);
    return names;
  };
  bool are_renames_complete = false;
  start_thread([&] {
    machine_.scheduler.wait_until("unhashed dentry", [&] {
      return are_renames_complete || !std::ranges::all_of(dentries_, is_hashed);
    });
    EXPECT_TRUE(are_renames_complete) << "a dentry was invalidated";
  });
  for (const std::string parent_path : {"/d", "/d/current"}) {
    EXPECT_TRUE(remote_.rename_path(parent_path + "/current", parent_path + "/previous"));
    EXPECT_TRUE(remote_.rename_path(parent_path + "/next", parent_path + "/current"));
  }
  // A new session updates all directories at once. Here the update of the lowest one comes first.
  EXPECT_TRUE(remote_.run_attempt([&](client::Operation& operation) {
    return operation.update_watchers(std::vector{dentries_.back()->inode->id});
  }));
  are_renames_complete = true;
  machine_.scheduler.wake_threads();
  join_thread();
  EXPECT_THAT(list_names(), testing::ElementsAre("previous", "current", "previous", "current"));
}

INSTANTIATE_TEST_SUITE_P(KernelVersions, RemoteChange,
                         testing::Values(kExpireOnlyVersion, kPruneVersion));

}  // namespace
}  // namespace epochfs::kernel_model
