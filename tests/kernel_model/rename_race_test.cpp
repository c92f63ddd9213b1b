// Another client renames an object while a system call on this mount is preempted.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <string>
#include <tuple>

#include "client/client_fixture.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSchedulingDelay = 40ms;
constexpr int kRoundCount = 24;  // Each starts the remote rename half a kSchedulingDelay later.

// The parameters are the kernel version and whether names are cached.
class RenameRace : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  void SetUp() override { ASSERT_OK(remote_.create_directory("/d/other")); }

  void TearDown() override {
    machine_.scheduler.start_thread("close", [this] { open_directory_ = nullptr; });
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine_.scheduler.has_threads() && !machine_.connection.has_requests();
        },
        60s));
  }

  // All calls of the thread have the same registers.
  void start_thread(int call_number, Duration scheduling_delay, const std::function<void()>& body) {
    is_thread_running_ = true;
    machine_.scheduler.start_thread("program", [=, this] {
      Thread& thread = machine_.scheduler.get_current_thread();
      thread.scheduling_delay = scheduling_delay;
      thread.system_call = fmt::format("{} 0 0 0 0 0", call_number);
      body();
      is_thread_running_ = false;
    });
  }

  void join_thread() {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return !is_thread_running_; }, 60s));
  }

  // Returns 0 for an absent name.
  nlink_t read_link_count(const std::string& path) {
    nlink_t link_count = 0;
    start_thread(SYS_statx, 0ms, [&] {
      const Result<struct stat> status = stat_path(machine_, path);
      EXPECT_TRUE(status || status.error().code == std::errc::no_such_file_or_directory) << path;
      link_count = status ? status->st_nlink : 0;
    });
    join_thread();
    return link_count;
  }

  // Runs `local_call` against a remote rename, and returns whether that rename has succeeded.
  bool run_race(int round, const std::string& source_path, const std::string& target_path,
                int call_number, const std::function<void()>& local_call) {
    if (std::get<bool>(GetParam())) {
      cluster_.run_for(11s);  // The fence of the previous round has disabled the caching of names.
    }
    EXPECT_NE(read_link_count(source_path), 0);
    read_link_count(target_path);
    start_thread(call_number, kSchedulingDelay, local_call);
    cluster_.run_for(kSchedulingDelay * round / 2);
    const bool has_succeeded =
        remote_.rename_path('/' + source_path, '/' + target_path).has_value();
    join_thread();
    return has_succeeded;
  }

  void check_equal_renames(
      const std::string& target_prefix,
      const std::function<void(const std::string&, const std::string&)>& create_objects,
      int call_number = SYS_renameat2) {
    for (int round = 0; round < kRoundCount; ++round) {
      SCOPED_TRACE(fmt::format("round={}", round));
      const std::string source_path = fmt::format("d/source{}", round);
      const std::string target_path = fmt::format("{}{}", target_prefix, round);
      create_objects('/' + source_path, '/' + target_path);
      Result<void> result;
      const bool has_remote_succeeded = run_race(round, source_path, target_path, call_number, [&] {
        result = rename_entry(machine_, source_path, target_path, 0);
      });
      EXPECT_EQ(result ? std::errc{} : result.error().code,
                has_remote_succeeded ? std::errc::no_such_file_or_directory : std::errc{});
      EXPECT_EQ(read_link_count(source_path), 0);
      EXPECT_NE(read_link_count(target_path), 0);
    }
  }

  // Moves d/other/source to d/target, while a thread holds the lock of d/other for 1 s.
  void move_from_locked_directory() {
    read_link_count("d/other/source");
    ASSERT_OK(remote_.set_attributes("/d/other/source", {.mode = S_IRWXU}));
    read_link_count("d/other/source");
    machine_.scheduler.start_thread("lock holder", [this] {
      const DentryPointer directory = walk_path(machine_, "d/other", /*is_forced=*/false).value();
      const Semaphore::Guard lock(machine_.scheduler, directory->inode->lock, true);
      machine_.scheduler.sleep_for(1s);
    });
    cluster_.run_for(kSchedulingDelay);
    ASSERT_OK(remote_.rename_path("/d/other/source", "/d/target"));
  }

  // Leaves the directory at d/moving, and its dentry at d/other/moving.
  void move_away_and_back() {
    ASSERT_OK(remote_.rename_path("/d/moving", "/d/other/moving"));
    machine_.scheduler
        .start_thread("visitor",
                      [this] {
                        const Result<DentryPointer> directory =
                            walk_path(machine_, "d/other/moving", /*is_forced=*/false);
                        ASSERT_TRUE(directory);
                        open_directory_ = *directory;
                      })
        .is_daemon = true;  // It then waits at no fence.
    cluster_.run_for(100ms);
    ASSERT_OK(remote_.rename_path("/d/other/moving", "/d/moving"));
  }

  void create_moved_directory() {
    ASSERT_OK(remote_.create_directory("/d/moving"));
    ASSERT_OK(remote_.create_file("/d/moving/file", "data"));
    move_away_and_back();
  }

  // Runs both attempts of a call. d/moving has moved before each, and the first must fail.
  void check_second_move(int call_number, const std::function<Result<void>(bool)>& attempt) {
    create_moved_directory();
    bool has_failed = false;
    bool has_moved_again = false;
    start_thread(call_number, 0ms, [&] {
      const Result<void> first = attempt(/*is_forced=*/false);
      EXPECT_EQ(first ? std::errc{} : first.error().code, std::errc{ESTALE});
      has_failed = true;
      while (!has_moved_again) {
        machine_.scheduler.sleep_for(1ms);
      }
      ASSERT_OK(attempt(/*is_forced=*/true));
    });
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return has_failed; }, 60s));
    cluster_.run_for(200ms);
    move_away_and_back();
    has_moved_again = true;
    join_thread();
  }

  // Makes __d_unalias fail for 100 ms. Must be called from a thread of the model.
  void hold_rename_lock() {
    machine_.scheduler.start_thread("lock holder", [this] {
      const Semaphore::Guard lock(machine_.scheduler, machine_.rename_lock, true);
      machine_.scheduler.sleep_for(100ms);
    });
    machine_.scheduler.sleep_for(1ms);
  }

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};  // Far below kSchedulingDelay.
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{cluster_,
                        0,
                        {.kernel_version = std::get<int>(GetParam()), .reclaim_interval = 10s},
                        history_};
  Machine& machine_ = mount_.get_machine();
  DentryPointer open_directory_;
  bool is_thread_running_ = false;
};

TEST_P(RenameRace, OneOfTwoEqualRenamesOfAFileSucceeds) {
  for (const char* target_prefix : {"d/target", "d/other/target"}) {
    check_equal_renames(target_prefix, [&](const std::string& source_path, const std::string&) {
      ASSERT_OK(remote_.create_file(source_path));
    });
  }
}

TEST_P(RenameRace, OneOfTwoEqualRenamesOfADirectorySucceeds) {
  for (const char* target_prefix : {"d/target", "d/other/target"}) {
    check_equal_renames(target_prefix, [&](const std::string& source_path, const std::string&) {
      ASSERT_OK(remote_.create_directory(source_path));
    });
  }
}

TEST_P(RenameRace, OneOfTwoEqualReplacementsSucceeds) {
  check_equal_renames("d/target",
                      [&](const std::string& source_path, const std::string& target_path) {
                        ASSERT_OK(remote_.create_file(source_path, "a"));
                        ASSERT_OK(remote_.create_file(target_path, "b"));
                      });
}

TEST_P(RenameRace, OneOfTwoEqualRenamesOfAHardLinkSucceeds) {
  check_equal_renames("d/target", [&](const std::string& source_path, const std::string&) {
    ASSERT_OK(remote_.create_file(source_path));
    ASSERT_OK(remote_.link_file(source_path, source_path + ".link"));
  });
}

TEST_P(RenameRace, OneOfTwoEqualRenamesSucceedsForA32BitProgram) {
  constexpr int kI386RenameNumber = 38;
  check_equal_renames(
      "d/target",
      [&](const std::string& source_path, const std::string&) {
        ASSERT_OK(remote_.create_file(source_path));
      },
      kI386RenameNumber);
}

// A lookup that waits for the lock of the target directory uses that dentry as soon as it has
// moved.
TEST_P(RenameRace, ARenameLeavesNoValidDentryOfAReplacedSource) {
  for (int round = 0; round < kRoundCount; ++round) {
    SCOPED_TRACE(fmt::format("round={}", round));
    const std::string name = fmt::format("file{}", round);
    ASSERT_OK(remote_.create_file("/d/" + name));
    ASSERT_OK(remote_.create_file("/d/new-" + name));
    InodeId cached_id = 0;
    run_race(round, "d/new-" + name, "d/" + name, SYS_renameat2, [&] {
      const DentryPointer parent = walk_path(machine_, "d/other", /*is_forced=*/false).value();
      ASSERT_OK(rename_entry(machine_, "d/" + name, "d/other/" + name, 0));
      const DentryPointer target = find_dentry({parent, name});
      cached_id = target->expiry_tick >= machine_.scheduler.get_tick() ? target->inode->id : 0;
    });
    const InodeId expected_id = remote_.get_attributes("/d/other/" + name).value().inode_id;
    EXPECT_THAT(cached_id, testing::AnyOf(0, expected_id));
  }
}

TEST_P(RenameRace, ARenameDoesNotMarkAMovedDirectoryAsRemoved) {
  for (int round = 0; round < kRoundCount; ++round) {
    SCOPED_TRACE(fmt::format("round={}", round));
    const std::string path = fmt::format("d/output{}", round);
    ASSERT_OK(remote_.create_directory('/' + path));
    ASSERT_OK(remote_.create_file('/' + path + "/file"));
    ASSERT_OK(remote_.create_directory('/' + path + ".next"));
    run_race(round, path, path + ".previous", SYS_renameat2, [&] {
      open_directory_ = walk_path(machine_, path, /*is_forced=*/false).value_or(nullptr);
      const Result<void> result = rename_entry(machine_, path + ".next", path, 0);
      EXPECT_TRUE(result || result.error().code == std::errc::directory_not_empty);
    });
    EXPECT_EQ(read_link_count(path + ".previous/file"), 1);
  }
}

TEST_P(RenameRace, OtherCallsOnTheTargetNeverFailWithEstale) {
  for (int round = 0; round < kRoundCount; ++round) {
    for (const int call_number : {SYS_mkdirat, SYS_statx}) {
      const std::string target_path = fmt::format("d/target{}-{}", round, call_number);
      ASSERT_OK(remote_.create_file('/' + target_path + ".old"));
      run_race(round, target_path + ".old", target_path, call_number, [&] {
        const Result<void> result =
            call_number == SYS_mkdirat
                ? make_directory(machine_, target_path).map([](InodeId) {})
                : stat_path(machine_, target_path).map([](const struct stat&) {});
        const std::errc expected_code = call_number == SYS_mkdirat
                                            ? std::errc::file_exists
                                            : std::errc::no_such_file_or_directory;
        EXPECT_TRUE(result || result.error().code == expected_code) << target_path;
      });
    }
  }
}

// With an unchanged modification time, only the daemon's invalidation drops the cached listing.
TEST_P(RenameRace, APreemptedListingDoesNotStayCached) {
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string path = fmt::format("d/{}", round);
    ASSERT_OK(remote_.create_directory('/' + path));
    for (const char* name : {"/a", "/b", "/c", "/d"}) {
      ASSERT_OK(remote_.create_file('/' + path + name));
    }
    ASSERT_OK(remote_.set_attributes('/' + path, {.modification_time_ns = 1}));
    start_thread(SYS_openat, kSchedulingDelay, [&] { ASSERT_OK(list_directory(machine_, path)); });
    cluster_.run_for(kSchedulingDelay * round / 2);
    ASSERT_OK(remote_.create_file('/' + path + "/new"));
    ASSERT_OK(remote_.set_attributes('/' + path, {.modification_time_ns = 1}));
    join_thread();
    start_thread(SYS_openat, 0ms, [&] {
      EXPECT_EQ(
          std::ranges::count(list_directory(machine_, path).value(), "new", &ListedEntry::name), 1)
          << path;
    });
    join_thread();
  }
}

TEST_P(RenameRace, StatFindsTheTargetWhileTheOldDirectoryIsLocked) {
  ASSERT_OK(remote_.create_file("/d/other/source"));
  move_from_locked_directory();
  EXPECT_EQ(read_link_count("d/target"), 1);
}

TEST_P(RenameRace, UnlinkLowersTheLinkCountWhileTheOldDirectoryIsLocked) {
  ASSERT_OK(remote_.create_file("/d/other/source"));
  ASSERT_OK(remote_.link_file("/d/other/source", "/d/link"));
  DentryPointer link;
  start_thread(SYS_openat, 0ms,
               [&] { link = walk_path(machine_, "d/link", /*is_forced=*/false).value(); });
  join_thread();
  move_from_locked_directory();
  start_thread(SYS_unlinkat, 0ms, [&] {
    // The mutation acquires the exclusive lease, so that the unlink causes no invalidation.
    EXPECT_TRUE(set_attributes(*link->inode, {}, FUSE_SET_ATTR_MODE));
    EXPECT_EQ(update_attributes(*link->inode, kAllFields).value().st_nlink, 2);
    EXPECT_TRUE(remove_entry(machine_, "d/target", /*is_directory=*/false));
    EXPECT_EQ(update_attributes(*link->inode, kAllFields).value().st_nlink, 1);
    link = nullptr;
  });
  join_thread();
}

TEST_P(RenameRace, StatOfARenamedFileNeedsNoRestart) {
  ASSERT_OK(remote_.create_file("/d/other/source", "data"));
  move_from_locked_directory();
  start_thread(SYS_statx, 0ms, [&] {
    const DentryPointer target = walk_path(machine_, "d/target", /*is_forced=*/true).value();
    const Result<struct stat> status = update_attributes(*target->inode, kAllFields);
    ASSERT_OK(status);
    EXPECT_EQ(status->st_size, 4);
    machine_.scheduler.sleep_for(2s);
    EXPECT_EQ(status->st_ino, stat_path(machine_, "d/target").value().st_ino);
  });
  join_thread();
}

TEST_P(RenameRace, OpenReturnsNoPlaceholder) {
  ASSERT_OK(remote_.create_file("/d/other/source"));
  move_from_locked_directory();
  start_thread(SYS_openat, 0ms, [&] {
    Result<File> file = open_file(machine_, "d/target", O_RDONLY);
    ASSERT_OK(file);
    EXPECT_EQ(file->get_inode().id, stat_path(machine_, "d/target").value().st_ino);
  });
  join_thread();
}

// Another client moves a directory again during the restart of a call that the daemon can inspect.
class SecondMove : public RenameRace {};

TEST_P(SecondMove, StatSucceeds) {
  check_second_move(SYS_statx, [&](bool is_forced) -> Result<void> {
    hold_rename_lock();
    ASSIGN_OR_RETURN(const DentryPointer file, walk_path(machine_, "d/moving/file", is_forced));
    ASSIGN_OR_RETURN(const struct stat status, update_attributes(*file->inode, kAllFields));
    EXPECT_EQ(status.st_size, 4);
    return {};
  });
}

TEST_P(SecondMove, RenameSucceeds) {
  const auto attempt = [&](bool is_forced) {
    return attempt_rename(machine_, "d/moving", "d/other/target", 0, is_forced);
  };
  check_second_move(SYS_renameat2, attempt);
  EXPECT_EQ(read_link_count("d/moving"), 0);
  EXPECT_EQ(read_link_count("d/other/target/file"), 1);
}

TEST_P(SecondMove, ChdirReachesTheRealDirectory) {
  check_second_move(SYS_chdir, [&](bool is_forced) -> Result<void> {
    hold_rename_lock();
    ASSIGN_OR_RETURN(const DentryPointer directory, walk_path(machine_, "d/moving", is_forced));
    EXPECT_EQ(directory, open_directory_);
    return {};
  });
}

TEST_P(SecondMove, OnlyTheRestartMissesADirectoryThatReturnsAfterItsPermissionCheck) {
  ASSERT_OK(remote_.create_directory("/d/moving"));
  move_away_and_back();
  start_thread(SYS_chdir, 0ms, [&] {
    hold_rename_lock();
    EXPECT_FALSE(walk_path(machine_, "d/moving", /*is_forced=*/false));
    machine_.scheduler.sleep_for(1s);
    const EntryPath entry = walk_to_parent(machine_, "d/moving", /*is_forced=*/true).value();
    machine_.scheduler.sleep_for(1s);  // Stands for the wait for the lock of the parent.
    hold_rename_lock();
    const Result<DentryPointer> dentry = look_up_locked(entry, /*is_forced=*/true);
    ASSERT_OK(dentry);
    EXPECT_EQ((*dentry)->inode, nullptr);
    ASSERT_OK(check_access(machine_, "d/moving", X_OK));
  });
  cluster_.run_for(500ms);
  ASSERT_OK(remote_.rename_path("/d/moving", "/d/other/moving"));
  cluster_.run_for(1s);
  ASSERT_OK(remote_.rename_path("/d/other/moving", "/d/moving"));
  move_away_and_back();
  join_thread();
}

INSTANTIATE_TEST_SUITE_P(Callers, SecondMove,
                         testing::Combine(testing::Values(kOldestVersion, kPruneVersion),

                                          testing::Values(false)));

INSTANTIATE_TEST_SUITE_P(Callers, RenameRace,
                         testing::Combine(testing::Values(kOldestVersion, kPruneVersion),

                                          testing::Bool()));

}  // namespace
}  // namespace epochfs::kernel_model
