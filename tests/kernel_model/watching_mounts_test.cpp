// Two mounts whose calls wait for watchers. The expected failures are open bugs that real mounts
// show only in some runs.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "client/client_fixture.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/linux/page_cache.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"
#include "proto/message.pb.h"

namespace epochfs::kernel_model {
namespace {

// What getcwd returns. It sends no request.
std::string get_kernel_path(const Dentry& dentry) {
  return dentry.parent == nullptr ? "" : get_kernel_path(*dentry.parent) + '/' + dentry.name;
}

class WatchingMounts : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* path :
         {"/d/old", "/d/old/build", "/d/new", "/e", "/e/old", "/e/old/build", "/e/new"}) {
      ASSERT_OK(remote_.create_directory(path));
    }
  }

  void TearDown() override {
    cluster_.heal_all_cuts();
    is_stopping_ = true;
    for (SimulatedMount* mount : {&first_mount_, &second_mount_}) {
      Machine& machine = mount->get_machine();
      run_until([&] {
        mount->drop_dentries();
        return !machine.scheduler.has_threads() && !machine.connection.has_requests();
      });
    }
  }

  void run_until(const std::function<bool()>& is_done) {
    CHECK(cluster_.get_world().run_until(is_done, 120s));
  }

  void run_thread(Machine& machine, const std::function<void()>& body) {
    bool is_done = false;
    machine.scheduler.start_thread("program", [&] {
      body();
      is_done = true;
    });
    run_until([&] { return is_done; });
  }

  // A thread references the dentry until the end of the test.
  const Dentry& open_directory(Machine& machine, const std::string& path) {
    const Dentry* result = nullptr;
    machine.scheduler.start_thread("shell", [&, &scheduler = machine.scheduler] {
      const DentryPointer directory = walk_path(machine, path, /*is_forced=*/false).value();
      result = directory.get();
      while (!is_stopping_) {
        scheduler.sleep_for(1s);
      }
    });
    run_until([&] { return result != nullptr; });
    return *result;
  }

  // Each mount moves a directory that the other has open, the second after `delay`. Returns the
  // paths in the other kernel at the return of each rename.
  std::vector<std::string> move_watched_directories(
      Duration delay, const std::string& second_target = "e/new/build") {
    const Dentry& first_watched = open_directory(first_, "e/old/build");
    const Dentry& second_watched = open_directory(second_, "d/old/build");
    std::vector<std::string> paths;
    first_.scheduler.start_thread("mv", [&] {
      EXPECT_THAT(rename_entry(first_, "d/old/build", "d/new/build", 0), Succeeds());
      paths.push_back(get_kernel_path(second_watched));
    });
    cluster_.run_for(delay);
    second_.scheduler.start_thread("mv", [&] {
      EXPECT_THAT(rename_entry(second_, "e/old/build", second_target, 0), Succeeds());
      paths.push_back(get_kernel_path(first_watched));
    });
    run_until([&] { return paths.size() == 2; });
    return paths;
  }

  // The other mount moves "d/old/build" while a rename that waits for a cut office holds the lock
  // of "d/new", and so delays the expiry of its names.
  void check_move_to_locked_directory() {
    TestClient& isolated = add_writer(cluster_, "/inbox", {.site_index = 1});
    ASSERT_OK(remote_.create_file("/d/new/file"));
    const Dentry& directory = open_directory(first_, "d/old/build");
    const Dentry& parent = open_directory(first_, "d/new");
    run_thread(first_, [&] {
      for (const char* path : {"d/new/file", "d/new/build"}) {
        std::ignore = stat_path(first_, path);
      }
    });
    ASSERT_OK(isolated.create_file("/inbox/file"));
    run_thread(first_, [&] { ASSERT_OK(stat_path(first_, "inbox")); });
    cluster_.cut_site(1);
    bool has_returned = false;
    first_.scheduler.start_thread("mv", [&] {
      EXPECT_THAT(rename_entry(first_, "d/new/file", "inbox/file", 0), Succeeds());
      has_returned = true;
    });
    cluster_.run_for(100ms);
    EXPECT_TRUE(parent.inode->lock.has_writer());
    run_thread(second_, [&] { ASSERT_OK(rename_entry(second_, "d/old/build", "d/new/build", 0)); });
    cluster_.heal_all_cuts();
    run_until([&] { return has_returned; });
    cluster_.run_for(1s);
    EXPECT_EQ(get_kernel_path(directory), "/d/new/build");
    EXPECT_EQ(find_dentry({directory.parent, "build"}).get(), &directory);
  }

  // The other mount renames a working directory with `flags` while a preempted thread walks its old
  // path. Each round starts the rename later.
  void check_move_beside_revalidation(unsigned flags) {
    const Dentry& directory = open_directory(first_, "d/old/build");
    std::string path = "d/old/build";
    std::string other_path = "d/new/build";
    for (Duration delay = 0ms; delay < 400ms; delay += 20ms) {
      bool has_returned = false;
      first_.scheduler.start_thread("stat", [&] {
        first_.scheduler.get_current_thread().scheduling_delay = 100ms;
        std::ignore = stat_path(first_, path);
        has_returned = true;
      });
      cluster_.run_for(delay);
      run_thread(second_, [&] { ASSERT_OK(rename_entry(second_, path, other_path, flags)); });
      run_until([&] { return has_returned; });
      std::swap(path, other_path);
      EXPECT_EQ(get_kernel_path(directory), '/' + path);
      EXPECT_EQ(find_dentry({directory.parent, "build"}).get(), &directory) << delay.count();
      run_thread(first_, [&] { ASSERT_OK(stat_path(first_, path)); });
    }
  }

  uint64_t append_with_unreadable_size(int flags, const std::string& data);

  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  MountOptions options_{.kernel_version = kPruneVersion, .reclaim_interval = 50s};
  SimulatedMount first_mount_{cluster_, 0, options_, history_};
  SimulatedMount second_mount_{cluster_, 1, options_, history_};
  Machine& first_ = first_mount_.get_machine();
  Machine& second_ = second_mount_.get_machine();
  bool is_stopping_ = false;
};

TEST_F(WatchingMounts, ConsecutiveMovesReachTheOtherKernelBeforeTheyReturn) {
  EXPECT_THAT(move_watched_directories(5s), testing::Each(testing::EndsWith("/new/build")));
}

TEST_F(WatchingMounts, AMoveReachesAKernelWithAnOutdatedAbsentTarget) {
  check_move_to_locked_directory();
}

TEST_F(WatchingMounts, AMoveReachesAKernelWithAnOutdatedReplacedTarget) {
  ASSERT_OK(remote_.create_directory("/d/new/build"));
  check_move_to_locked_directory();
}

TEST_F(WatchingMounts, AFailedRevalidationLeavesAMovedDentryHashed) {
  check_move_beside_revalidation(0);
}

TEST_F(WatchingMounts, AFailedRevalidationLeavesAnExchangedDentryHashed) {
  ASSERT_OK(remote_.create_directory("/d/new/build"));
  check_move_beside_revalidation(RENAME_EXCHANGE);
}

// Each round starts the local rename later. In some, its reply precedes the end of the update.
TEST_F(WatchingMounts, APathWalkAfterRacingRenamesFindsTheNewParent) {
  int race_count = 0;
  for (Duration delay = 0ms; delay < 400ms; delay += 10ms) {
    const std::string root = fmt::format("d/{}", delay.count());
    for (const char* path : {"", "/a", "/a/a", "/b"}) {
      ASSERT_OK(remote_.create_directory('/' + root + path));
    }
    const Dentry& directory = open_directory(first_, root + "/b");
    run_thread(first_, [&] { ASSERT_OK(stat_path(first_, root + "/a/a")); });
    std::optional<bool> is_exchanged;
    second_.scheduler.start_thread("mv", [&] {
      is_exchanged = rename_entry(second_, root + "/b", root + "/a/a", RENAME_EXCHANGE).has_value();
    });
    cluster_.run_for(delay);
    run_thread(first_, [&] {
      const bool is_renamed = rename_entry(first_, root + "/a", root + "/b", 0).has_value();
      while (!is_exchanged.has_value()) {
        first_.scheduler.sleep_for(100us);
      }
      if (is_renamed && is_exchanged == true) {
        ++race_count;
        Thread& thread = first_.scheduler.get_current_thread();
        thread.system_call = fmt::format("{} 1 0 0 0 0 0", SYS_newfstatat);
        thread.is_in_path_walk = true;
        ASSERT_OK(check_permission(*directory.inode, X_OK));  // Precedes the use of "..".
        EXPECT_EQ(get_kernel_path(directory), '/' + root + "/b/a");
      }
    });
  }
  EXPECT_GT(race_count, 0);
}

// Each round removes the source later. The target is not empty, so no rename succeeds.
TEST_F(WatchingMounts, ARenameThatLosesItsSourceLeavesItsTargetHashed) {
  const Dentry& directory = open_directory(first_, "e/old");
  for (Duration delay = 0ms; delay < 30ms; delay += 1ms) {
    ASSERT_OK(remote_.create_directory("/d/new/job"));
    run_thread(first_, [&] { ASSERT_OK(stat_path(first_, "d/new/job")); });
    bool has_returned = false;
    first_.scheduler.start_thread("mv", [&] {
      first_.scheduler.sleep_for(delay);
      EXPECT_FALSE(rename_entry(first_, "d/new/job", "e/old", 0));
      EXPECT_EQ(find_dentry({directory.parent, "old"}).get(), &directory) << delay.count();
      has_returned = true;
    });
    ASSERT_OK(remote_.rename_path("/d/new/job", fmt::format("/d/old/{}", delay.count())));
    run_until([&] { return has_returned; });
  }
}

// The local rename makes the names of "d/old" uncached, so each walk revalidates the old name.
TEST_F(WatchingMounts, AMoveBeneathTheFormerNameWaitsForNoTimeout) {
  ASSERT_OK(remote_.create_directory("/d/old/other"));
  const Dentry& directory = open_directory(first_, "d/old/build");
  open_directory(second_, "d/old/other");
  run_thread(first_, [&] { ASSERT_OK(rename_entry(first_, "d/old/other", "d/old/moved", 0)); });
  run_thread(second_, [&] { ASSERT_OK(rename_entry(second_, "d/old/build", "d/old/next", 0)); });
  ASSERT_OK(remote_.create_directory("/d/old/build"));
  const Duration start_time = cluster_.get_world().get_elapsed_time();
  run_thread(second_, [&] { ASSERT_OK(rename_entry(second_, "d/old/next", "d/old/build/a", 0)); });
  EXPECT_LT(cluster_.get_world().get_elapsed_time() - start_time, 1s);
  EXPECT_EQ(get_kernel_path(directory), "/d/old/build/a");
}

// Returns the kernel's size of a file of one byte that is open with `flags`, after the other mount
// has appended `data`. sendfile stops at that size without a request.
uint64_t WatchingMounts::append_with_unreadable_size(int flags, const std::string& data) {
  EXPECT_THAT(remote_.create_file("/d/log", "a"), Succeeds());
  File file;
  run_thread(first_, [&] { file = open_file(first_, "d/log", flags).value(); });
  // The read of the size then waits for the writer, as it would for the shard of an ancestor.
  cluster_.get_network().set_message_filter([](const auto&, const auto&, proto::Message& message) {
    for (const InodeId inode_id : message.shard_request().acquire().committed_status_ids()) {
      *message.mutable_shard_request()->mutable_acquire()->add_required() =
          make_lease(make_attribute_range(inode_id), proto::LEASE_MODE_SHARED);
    }
    return true;
  });
  run_thread(second_, [&] {
    ASSERT_OK(write_file(open_file(second_, "d/log", O_WRONLY | O_APPEND).value(), 0, data));
  });
  const uint64_t size_bytes = file.get_inode().get_size_bytes();
  run_thread(first_, [&] {
    EXPECT_EQ(read_page(file.handle, 0).value()->data.substr(0, 2), "ab");
    EXPECT_EQ(file.get_inode().get_size_bytes(), 1 + data.size());
    file = {};
  });
  return size_bytes;
}

TEST_F(WatchingMounts, AnAppendWhoseSizeIsUnreadableLeavesNoFalseEndOfFile) {
  EXPECT_GT(append_with_unreadable_size(O_RDONLY, "b"), kGiB);
}

TEST_F(WatchingMounts, AnAppendWhoseSizeIsUnreadableRaisesThatOfAWritableFileByOnePage) {
  EXPECT_EQ(append_with_unreadable_size(O_RDWR, "b"), 1 + kPageBytes);
}

TEST_F(WatchingMounts, ALongAppendWhoseSizeIsUnreadableLeavesNoFalseEndOfAWritableFile) {
  const uint64_t size_bytes = append_with_unreadable_size(O_RDWR, std::string(2 * kPageBytes, 'b'));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(size_bytes, 2 * kPageBytes) << "bug 3482", "bug 3482");
}

TEST_F(WatchingMounts, AnIoUringWriteAtAFormerSizeSucceedsAfterRacingTruncations) {
  for (Duration delay = 0ms; delay < 200ms; delay += 10ms) {
    const std::string path = fmt::format("d/{}", delay.count());
    ASSERT_OK(remote_.create_file("/" + path, std::string(4098, 'a')));
    File file;
    run_thread(first_, [&] { file = open_file(first_, path, O_WRONLY).value(); });
    second_.scheduler.start_thread("truncate", [&] {
      ASSERT_OK(truncate_file(open_file(second_, path, O_WRONLY).value(), 8193));
    });
    cluster_.run_for(delay);
    run_thread(first_, [&] { ASSERT_OK(truncate_file(file, 4097)); });
    cluster_.run_for(1s);
    run_thread(first_, [&] {
      first_.scheduler.get_current_thread().interface = CallInterface::kIoUring;
      EXPECT_THAT(write_file(file, 4098, "b"), Succeeds()) << "delay=" << delay.count();
      file = {};
    });
  }
}

TEST_F(WatchingMounts, AMoveReachesAKernelThatRenamesWithinAnotherDirectory) {
  EXPECT_THAT(move_watched_directories(0s, "e/old/renamed"),
              testing::UnorderedElementsAre("/d/new/build", "/e/old/renamed"));
}

TEST_F(WatchingMounts, ConcurrentMovesReachTheOtherKernelBeforeTheyReturn) {
  const std::vector<std::string> paths = move_watched_directories(0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(paths, testing::Each(testing::EndsWith("/new/build")))
                              << "bug 504",
                          "/old/build");
}

TEST_F(WatchingMounts, AMoveReachesAKernelWhoseRenameWaitsForACutOffice) {
  TestClient& isolated = add_writer(cluster_, "/inbox", {.site_index = 1});
  const Dentry& directory = open_directory(first_, "d/old/build");
  open_directory(first_, "inbox");
  ASSERT_OK(isolated.create_file("/inbox/build"));
  cluster_.cut_site(1);
  first_.scheduler.start_thread("mv", [this] {
    EXPECT_FALSE(rename_entry(first_, "e/old/build", "inbox/build", 0));
    EXPECT_TRUE(is_stopping_);
  });
  cluster_.run_for(1s);

  const Duration start_time = cluster_.get_world().get_elapsed_time();
  ASSERT_OK(remote_.rename_path("/d/old/build", "/d/new/build"));
  EXPECT_LT(cluster_.get_world().get_elapsed_time() - start_time, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_kernel_path(directory), "/d/new/build") << "bug 392",
                          "/d/old/build");
}

// getcwd fails with ENOENT only for an unhashed dentry.
TEST_F(WatchingMounts, ARemovedWorkingDirectoryIsUnhashed) {
  const Dentry& directory = open_directory(first_, "d/old/build");
  const auto is_hashed = [&] {
    return find_dentry({directory.parent, "build"}).get() == &directory;
  };
  run_thread(second_, [&] {
    ASSERT_OK(remove_entry(second_, "d/old/build", /*is_directory=*/true));
    ASSERT_OK(make_directory(second_, "d/old/build"));
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_hashed()) << "bug 664", "bug 664");

  run_thread(first_, [&] { ASSERT_OK(stat_path(first_, "d/old/build")); });
  EXPECT_FALSE(is_hashed());
}

}  // namespace
}  // namespace epochfs::kernel_model
