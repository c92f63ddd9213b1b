// Directed workloads, in which one thread is preempted for a fixed duration inside a system call.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <functional>
#include <string>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "fuse/transport/kernel_protocol.h"
#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/linux/page_cache.h"
#include "kernel_model/linux/path_calls.h"
#include "kernel_model/simulated_mount.h"
#include "model/session_timing.h"
#include "proto/message.pb.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSchedulingDelay = 40ms;

// The parameter is the kernel version. `file_` is mapped, has two pages, and none is cached.
class PageCacheRace : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    // The kernel gets no update, as during a cut or beside a writer before 0.3.0.
    cluster_.get_network().set_message_filter(
        [](const auto&, const auto&, proto::Message& message) {
          if (message.shard_request().has_release()) {
            message.mutable_shard_request()->mutable_release()->clear_watched_inode_ids();
          }
          return true;
        });
    ASSERT_OK(remote_.create_file("/d/file", std::string(2 * kPageBytes, 'a')));
    start_thread(0ms, [&](Thread&) {
      file_ = open_file(mount_.get_machine(), "d/file", O_RDWR).value();
      ASSERT_OK(map_file(file_));
      ASSERT_OK(stat_file(file_));
    });
    join_threads();
  }

  void TearDown() override {
    start_thread(0ms, [&](Thread&) {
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

  void start_thread(Duration start_delay, const std::function<void(Thread&)>& body) {
    ++thread_count_;
    get_scheduler().start_thread("program", [=, this] {
      get_scheduler().sleep_for(start_delay);
      body(get_scheduler().get_current_thread());
      --thread_count_;
    });
  }

  void join_threads() {
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 5s));
  }

  char load_byte(uint64_t offset) {
    return access_mapping(file_, offset / kPageBytes, /*is_store=*/false)
        .value()
        ->data[offset % kPageBytes];
  }

  void store_byte(uint64_t offset, char value) {
    access_mapping(file_, offset / kPageBytes, /*is_store=*/true)
        .value()
        ->data[offset % kPageBytes] = value;
  }

  // The file then contains "abb", and the kernel's size is 1.
  void extend_on_other_mount() {
    start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 1)); });
    join_threads();
    ASSERT_OK(remote_.write_file("/d/file", 1, "bb"));
  }

  void fill_first_page() {
    start_thread(0ms, [&](Thread&) { EXPECT_EQ(load_byte(0), 'a'); });
    join_threads();
  }

  // One thread holds the lock of the inode until another has loaded `offset`.
  void lock_inode_until_load(Duration load_delay, uint64_t offset) {
    const auto is_finished = std::make_shared<bool>(false);
    start_thread(0ms, [=, this](Thread&) {
      const Semaphore::Guard lock(get_scheduler(), file_.get_inode().lock, /*is_exclusive=*/true);
      get_scheduler().wait_until("load", [&] { return *is_finished; });
    });
    start_thread(load_delay, [=, this](Thread&) {
      EXPECT_TRUE(read_page(file_.handle, offset / kPageBytes));
      *is_finished = true;
    });
  }

  // Drops and fills the first page while a preempted write has yet to send its request.
  void start_refill() {
    start_thread(kSchedulingDelay / 4, [&](Thread&) {
      invalidate_pages(file_.get_inode(), kAllPageIndexes);
      EXPECT_EQ(load_byte(0), 'a');
    });
  }

  // An expected failure: a fault beside a stalled refresh should succeed, but raises SIGBUS.
  void check_fault_as_expected_failure() {
    const Result<PagePointer> page = access_mapping(file_, 0, /*is_store=*/true);
    const int error_number = page ? 0 : static_cast<int>(page.error().code);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_number, 0), fmt::format("Which is: {}", EIO));
  }

  // Another call takes the lock of the inode after a truncation, and waits for the fill.
  Result<PagePointer> fault_after_unobserved_truncation() {
    start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 1)); });
    std::optional<Result<PagePointer>> page;
    start_thread(0ms, [&](Thread&) {
      Semaphore& inode_lock = file_.get_inode().lock;
      get_scheduler().wait_until("truncation", [&] { return inode_lock.has_writer(); });
      const Semaphore::Guard lock(get_scheduler(), inode_lock, true);
      get_scheduler().wait_until("fault", [&] { return page.has_value(); });
    });
    cluster_.run_for(kSchedulingDelay);
    mount_.set_paused(true);
    cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
    EXPECT_TRUE(remote_.write_file("/d/file", 1, "bb"));
    mount_.set_paused(false);
    start_thread(1s, [&](Thread&) {
      const File file = open_file(mount_.get_machine(), "d/file", O_RDONLY).value();
      page = read_page(file.handle, 0);
    });
    EXPECT_TRUE(cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 30s));
    return page.value();
  }

  // The write has changed the first byte of a mapped page, and the daemon receives none of its
  // requests.
  void kill_cached_write() {
    fill_first_page();
    mount_.set_paused(true);
    start_thread(0ms, [&](Thread& thread) {
      thread.signal = Signal::kFatal;
      EXPECT_FALSE(write_file(file_, 0, "b"));
    });
    join_threads();
    mount_.set_paused(false);
  }

  // Returns the start of a page on whose fill a killed write has slept.
  std::string load_beside_killed_write(bool is_hidden = false) {
    extend_on_other_mount();
    mount_.set_paused(true);
    start_thread(0ms, [&](Thread&) { std::ignore = access_mapping(file_, 0, /*is_store=*/false); });
    start_thread(1ms, [&](Thread& thread) {
      thread.signal = Signal::kFatal;
      thread.is_hidden = is_hidden;
      EXPECT_FALSE(write_file(file_, kPageBytes, "d"));
    });
    cluster_.run_for(5ms);
    mount_.set_paused(false);
    join_threads();
    std::string data;
    start_thread(0ms, [&](Thread&) { data = {load_byte(0), load_byte(1), load_byte(2)}; });
    join_threads();
    return data;
  }

  void pause_before_setattr() {
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] { return file_.get_inode().is_write_back_blocked; }, 5s));
    mount_.set_paused(true);
  }

  void check_load_beside_truncations(CallInterface interface);
  void check_preempted_extension(CallInterface interface);
  bool is_misplaced_append_visible(bool has_faulted, bool has_own_handle);
  void check_store_during_misplaced_append(const Task& after_store);
  std::string store_during_append(Task Thread::* pause_hook, const Task& extend_file,
                                  const Task& before_store);
  void append_on_other_mount();
  Result<void> store_before_stalled_copy(Task Thread::* pause_hook);

  // Reads while the truncating thread has received its reply and has not applied it.
  void check_read_during_truncation() {
    start_thread(0ms, [&](Thread& thread) {
      thread.scheduling_delay = kSchedulingDelay;
      ASSERT_OK(truncate_file(file_, 0));
    });
    start_thread(kSchedulingDelay * 3 / 2, [&](Thread&) {
      EXPECT_THAT(read_file(file_, 0, 4).value(), testing::AnyOf("", "aaaa"));
    });
    join_threads();
  }

  void check_read_after_two_truncations(uint64_t size_bytes, bool is_valid_size) {
    start_thread(0ms, [&](Thread& thread) {
      thread.scheduling_delay = kSchedulingDelay;
      EXPECT_THAT(read_file(file_, 0, 4).value(), testing::AnyOf("a", "aa", "aaaa"));
    });
    cluster_.run_for(1ms);
    ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 2}));
    // The READ and the SETATTR then wait for the same lease.
    mount_.set_paused(true);
    cluster_.run_for(3 * kSchedulingDelay);
    start_thread(0ms, [&](Thread& thread) {
      thread.scheduling_delay = 4 * kSchedulingDelay;
      EXPECT_EQ(truncate_file(file_, size_bytes).has_value(), is_valid_size);
    });
    cluster_.run_for(5 * kSchedulingDelay);
    mount_.set_paused(false);
    join_threads();
  }

  void check_append_during_refresh(uint64_t size_bytes) {
    // The fault locks the last page, and sends its READ only after the refresh and the recall.
    start_thread(0ms, [&](Thread& thread) {
      thread.scheduling_delay = kSchedulingDelay;
      EXPECT_EQ(load_byte(size_bytes - 1), 'a');
    });
    cluster_.run_for(kSchedulingDelay / 2);
    ASSERT_OK(remote_.write_file("/d/file", size_bytes, "b"));
    start_thread(0ms, [&](Thread&) {
      for (int index = 0; index < 200; ++index) {
        ASSERT_EQ(load_byte(size_bytes), 'b');
        get_scheduler().sleep_for(500us);
      }
    });
    join_threads();
  }

  // Runs `change` and evicts the inode while a LOOKUP reply is not applied. Returns the attributes
  // that a later stat of that name sees.
  struct stat stat_after_late_lookup(const Task& change) {
    EXPECT_TRUE(remote_.create_file("/d/new", "a"));
    Machine& machine = mount_.get_machine();
    DentryPointer dentry;
    start_thread(0ms, [&](Thread&) {
      ASSERT_OK(link_file(machine, "d/new", "d/link"));
      dentry = walk_path(machine, "d/new", /*is_forced=*/false).value();
      drop_dentry(machine, walk_path(machine, "d/link", /*is_forced=*/false).value());
    });
    join_threads();
    struct stat attributes{};
    start_thread(0ms, [&](Thread& thread) {
      ASSERT_OK(stat_path(machine, "d"));
      thread.scheduling_delay = 4 * kSchedulingDelay;
      ASSERT_OK(stat_path(machine, "d/link"));
    });
    start_thread(0ms, [&](Thread&) {
      get_scheduler().wait_until("lookup", [&] { return !machine.names_in_lookup.empty(); });
      get_scheduler().sleep_for(5 * kSchedulingDelay);
      change();
      dentry = nullptr;
      get_scheduler().sleep_for(1ms);
      mount_.drop_dentries();
      get_scheduler().sleep_for(1ms);
      if (Thread* invalidation = find_thread("invalidate_inodes")) {
        invalidation->scheduling_delay = kSchedulingDelay;
      }
      attributes = stat_path(machine, "d/link").value();
    });
    join_threads();
    return attributes;
  }

  Scheduler& get_scheduler() { return mount_.get_machine().scheduler; }

  SimulatedCluster cluster_{{.wan_link = {.latency = 100us}}};  // Far below kSchedulingDelay.
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{cluster_,
                        0,
                        {.kernel_version = GetParam(),
                         .scheduler = {.refresh_stall_percent = 100},
                         .reclaim_interval = 10s},
                        history_};
  File file_;
  uint64_t thread_count_ = 0;
};

TEST_P(PageCacheRace, AReadReturnsNoZerosDuringAPreemptedTruncation) {
  check_read_during_truncation();
}

TEST_P(PageCacheRace, AReadReturnsNoZerosWhenATruncationFollowsThatOfAnotherMount) {
  check_read_after_two_truncations(1, /*is_valid_size=*/true);
}

TEST_P(PageCacheRace, AReadReturnsNoZerosWhenAFailedTruncationFollowsThatOfAnotherMount) {
  check_read_after_two_truncations(UINT64_MAX, /*is_valid_size=*/false);
}

TEST_P(PageCacheRace, AnExtensionZeroesNoDataWhileItsPageJobWaitsForAStarvedThread) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 1)); });
  join_threads();
  ASSERT_OK(remote_.rename_path("/d/file", "/d/new"));
  start_thread(
      0ms, [&](Thread&) { EXPECT_FALSE(open_file(mount_.get_machine(), "d/absent", O_RDONLY)); });
  join_threads();
  ASSERT_OK(remote_.write_file("/d/new", 1, "bb"));
  // The SETATTR, the READ and the LOOKUP wait for the same lease.
  mount_.set_paused(true);
  start_thread(
      0ms, [&](Thread&) { access_mapping(file_, 0, /*is_store=*/true).value()->data[0] = 'c'; });
  start_thread(1ms, [&](Thread& thread) {
    // An unknown call gets EINTR if the READ is answered before its GETXATTR.
    thread.system_call = fmt::format("{} 0 0 0 0 0", SYS_ftruncate);
    ASSERT_OK(truncate_file(file_, 2));
  });
  Thread* opener = nullptr;
  start_thread(2ms, [&](Thread& thread) {
    opener = &thread;
    ASSERT_OK(open_file(mount_.get_machine(), "d/new", O_RDONLY));
  });
  cluster_.run_for(5ms);
  opener->scheduling_delay = 10 * kSchedulingDelay;
  mount_.set_paused(false);
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/new").value(), "cb");
}

void PageCacheRace::check_preempted_extension(CallInterface interface) {
  extend_on_other_mount();
  start_thread(0ms, [&](Thread& thread) {
    thread.interface = interface;
    thread.system_call = fmt::format("{} 0 0 0 0 0", SYS_ftruncate);
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(truncate_file(file_, 3));
  });
  start_thread(1ms, [&](Thread&) { store_byte(0, 'c'); });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "cbb");
}

TEST_P(PageCacheRace, APreemptedExtensionZeroesNoDataOfAnotherMount) {
  check_preempted_extension(CallInterface::kNative);
}

TEST_P(PageCacheRace, APreemptedExtensionThroughIoUringZeroesNoDataOfAnotherMount) {
  check_preempted_extension(CallInterface::kIoUring);
}

// It is refused if it could be an append at the outdated size.
TEST_P(PageCacheRace, AnUnidentifiedExtensionZeroesNoDataOfAnotherMount) {
  extend_on_other_mount();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    EXPECT_THAT(truncate_file(file_, 3),
                testing::AnyOf(Succeeds(), FailsWith(std::errc::interrupted)));
  });
  start_thread(1ms, [&](Thread&) { store_byte(0, 'c'); });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "cbb");
}

// Returns whether a mapping has shown an append at the old end of the file. Its thread has earlier
// filled a page for a read.
bool PageCacheRace::is_misplaced_append_visible(bool has_faulted, bool has_own_handle) {
  const std::string read_text = fmt::format("{} 0 0 0 0 0", SYS_read);
  bool is_prepared = false;
  bool is_admitted = false;
  bool is_appended = false;
  bool is_visible = false;
  start_thread(0ms, [&](Thread& thread) {
    ASSERT_OK(write_file(file_, 2 * kPageBytes, "a"));
    const File own_file =
        has_own_handle ? open_file(mount_.get_machine(), "d/file", O_RDWR).value() : file_;
    thread.system_call = read_text;
    ASSERT_OK(read_file(file_, 0, 1));
    thread.system_call = "-1 1 1";  // A page fault.
    if (has_faulted) {
      invalidate_pages(file_.get_inode(), kAllPageIndexes);
      EXPECT_EQ(load_byte(2 * kPageBytes), 'a');
    }
    is_prepared = true;
    get_scheduler().wait_until("admission", [&] { return is_appended || is_admitted; });
    const PagePointer page = access_mapping(file_, 2, /*is_store=*/false).value();
    get_scheduler().wait_until("copy", [&] {
      is_visible |= page->data[1] == 'c' && page->reader_ids.contains(file_.mapping_id);
      return is_appended;
    });
  });
  EXPECT_TRUE(cluster_.get_world().run_until([&] { return is_prepared; }, 5s));
  // The append takes its offset before the other mount's write, and its GETXATTR follows that.
  bool is_extended = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.before_announcement = [&] {
      get_scheduler().wait_until("extension", [&] { return is_extended; });
    };
    thread.before_copy = [&] {
      is_admitted = true;
      get_scheduler().sleep_for(kSchedulingDelay);
    };
    file_.handle->info.flags |= O_APPEND;
    std::ignore = write_file(file_, 0, "c");
    is_appended = true;
  });
  cluster_.run_for(1ms);
  EXPECT_THAT(remote_.write_file("/d/file", (2 * kPageBytes) + 1, "b"), Succeeds());
  is_extended = true;
  start_thread(0ms, [](Thread&) {});  // Makes the scheduler check its conditions.
  join_threads();
  return is_visible;
}

TEST_P(PageCacheRace, AMappingOfAThreadThatHasAlsoReadDoesNotShowAMisplacedAppend) {
  EXPECT_FALSE(is_misplaced_append_visible(/*has_faulted=*/true, /*has_own_handle=*/false));
}

TEST_P(PageCacheRace, TheFirstPageFaultBesideAnotherHandleDoesNotShowAMisplacedAppend) {
  EXPECT_FALSE(is_misplaced_append_visible(/*has_faulted=*/false, /*has_own_handle=*/true));
}

TEST_P(PageCacheRace, TheFirstPageFaultDoesNotShowAMisplacedAppend) {
  const bool is_visible =
      is_misplaced_append_visible(/*has_faulted=*/false, /*has_own_handle=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_visible) << "bug 3222", "bug 3222");
}

// The append takes its offset before the other mount's write. A first store to the last page
// follows its admission, and `after_store` runs before the append has sent its WRITE.
void PageCacheRace::check_store_during_misplaced_append(const Task& after_store) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 4)); });
  join_threads();
  bool is_extended = false;
  bool is_admitted = false;
  bool is_copied = false;
  bool is_stored = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.before_announcement = [&] {
      get_scheduler().wait_until("extension", [&] { return is_extended; });
    };
    thread.before_copy = [&] {
      is_admitted = true;
      get_scheduler().sleep_for(kSchedulingDelay);
    };
    thread.after_copy = [&] {
      is_copied = true;
      get_scheduler().wait_until("store", [&] { return is_stored; });
    };
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
  });
  start_thread(0ms, [&](Thread& thread) {
    get_scheduler().wait_until("admission", [&] { return is_admitted; });
    thread.system_call = "-1 1 1";  // A page fault.
    EXPECT_EQ(load_byte(0), 'a');
    get_scheduler().wait_until("copy", [&] { return is_copied; });
    store_byte(0, 's');
    write_back_pages(file_.get_inode(), kAllPageIndexes);
    after_store();
    is_stored = true;
  });
  cluster_.run_for(1ms);
  EXPECT_THAT(remote_.write_file("/d/file", 4, "b"), Succeeds());
  start_thread(0ms, [&](Thread&) {
    EXPECT_THAT(stat_file(file_), Succeeds());  // Raises the kernel's size.
    is_extended = true;
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "saaabc");
}

// The append sleeps in `pause_hook` during `extend_file`, which must append "b" and raise the
// kernel's size. `before_store` follows its copy. Returns the final content.
std::string PageCacheRace::store_during_append(Task Thread::* pause_hook, const Task& extend_file,
                                               const Task& before_store) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 4)); });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file"), "aaaa");  // Ends the reservation of the pages.
  bool is_extended = false;
  bool is_filled = false;
  const auto wait_for_fill = [&] { get_scheduler().wait_until("fill", [&] { return is_filled; }); };
  bool is_admitted = false;
  bool is_copied = false;
  bool is_stored = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = fmt::format("{} 0 0 1 0 0", SYS_write);
    thread.before_copy = [&] {
      is_admitted = thread.is_faulting_in_buffer = true;
      wait_for_fill();
      thread.is_faulting_in_buffer = false;
    };
    thread.*pause_hook = [&, next = thread.*pause_hook] {
      get_scheduler().wait_until("extension", [&] { return is_extended; });
      if (next) {
        next();
      }
    };
    thread.after_copy = [&] {
      is_copied = true;
      get_scheduler().wait_until("store", [&] { return is_stored; });
    };
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
  });
  start_thread(0ms, [&](Thread& thread) {
    get_scheduler().wait_until("admission", [&] { return is_admitted; });
    thread.system_call = "-1 1 1";  // A page fault.
    EXPECT_EQ(load_byte(0), 'a');
    is_filled = true;
    get_scheduler().wait_until("copy", [&] { return is_copied; });
    before_store();
    store_byte(0, 's');
    write_back_pages(file_.get_inode(), kAllPageIndexes);
    is_stored = true;
  });
  cluster_.run_for(kSchedulingDelay);
  extend_file();
  is_extended = true;
  start_thread(0ms, [](Thread&) {});  // Makes the scheduler check its conditions.
  join_threads();
  return remote_.read_file("/d/file").value();
}

void PageCacheRace::append_on_other_mount() {
  ASSERT_OK(remote_.write_file("/d/file", 4, "b"));
  start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  EXPECT_TRUE(
      cluster_.get_world().run_until([&] { return file_.get_inode().get_size_bytes() == 5; }, 5s));
  cluster_.run_for(kSchedulingDelay);
}

TEST_P(PageCacheRace, AnAppendThatSleepsThroughARecallOverwritesNoRecord) {
  EXPECT_EQ(
      store_during_append(&Thread::before_copy, [&] { append_on_other_mount(); }, [] {}), "saaabc");
}

TEST_P(PageCacheRace, AMappingDoesNotShowAnAppendThatHasSleptThroughARecall) {
  char value = 0;
  store_during_append(
      &Thread::before_copy, [&] { append_on_other_mount(); }, [&] { value = load_byte(4); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, 'b') << "bug 3222", "Which is: 'c'");
}

TEST_P(PageCacheRace, AReadDoesNotShowAnAppendThatHasSleptThroughARecall) {
  std::string data;
  const auto start_read = [&] {
    start_thread(0ms, [&](Thread&) { data = read_file(file_, 4, 1).value(); });
    get_scheduler().sleep_for(1s);
  };
  store_during_append(&Thread::before_copy, [&] { append_on_other_mount(); }, start_read);
  EXPECT_EQ(data, "b");
}

// The append sleeps on its buffer during a store to the other mount's record. Returns the result of
// a later fsync.
Result<void> PageCacheRace::store_before_stalled_copy(Task Thread::* pause_hook) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 4)); });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file"), "aaaa");  // Ends the reservation of the pages.
  bool is_extended = false;
  bool is_stalled = false;
  bool is_stored = false;
  Result<void> result;
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = fmt::format("{} 0 0 1 0 0", SYS_write);
    thread.before_copy = [&] {
      is_stalled = thread.is_faulting_in_buffer = true;
      get_scheduler().wait_until("store", [&] { return is_stored; });
      thread.is_faulting_in_buffer = false;
    };
    thread.*pause_hook = [&, next = thread.*pause_hook] {
      get_scheduler().wait_until("extension", [&] { return is_extended; });
      if (next) {
        next();
      }
    };
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
    result = sync_file(file_);
  });
  start_thread(0ms, [&](Thread& thread) {
    get_scheduler().wait_until("stall", [&] { return is_stalled; });
    thread.system_call = "-1 1 1";  // A page fault.
    store_byte(4, 's');
    is_stored = true;
  });
  cluster_.run_for(kSchedulingDelay);
  append_on_other_mount();
  is_extended = true;
  start_thread(0ms, [](Thread&) {});  // Makes the scheduler check its conditions.
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file"), "aaaabc");
  return result;
}

TEST_P(PageCacheRace, FsyncReportsAStoreThatAnAppendErasesAfterARecall) {
  EXPECT_THAT(store_before_stalled_copy(&Thread::before_copy), FailsWith(std::errc::io_error));
}

TEST_P(PageCacheRace, FsyncReportsAStoreThatAStalledAppendAtAnOutdatedSizeErases) {
  const bool is_saved = store_before_stalled_copy(&Thread::before_announcement).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_saved) << "bug 3222", "bug 3222");
}

// The job that drops the pages of the relocated append is still running at the write-back.
TEST_P(PageCacheRace, AStoreThatEqualsAByteOfARelocatedAppendIsKept) {
  extend_on_other_mount();
  start_thread(0ms, [&](Thread& thread) {
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
    thread.system_call = "-1 1 1";  // A page fault.
    store_byte(1, 'c');
    write_back_pages(file_.get_inode(), kAllPageIndexes);
  });
  const auto delay_page_jobs = [&] {
    for (const pid_t thread_id : list_thread_ids()) {
      if (Thread& thread = *find_thread(thread_id); thread.name.starts_with("invalidate_pages")) {
        thread.scheduling_delay = kSchedulingDelay;
      }
    }
    return thread_count_ == 0;
  };
  ASSERT_TRUE(cluster_.get_world().run_until(delay_page_jobs, 5s));
  EXPECT_EQ(remote_.read_file("/d/file").value(), "acbc");
}

// The mount has no lease when the second part arrives.
TEST_P(PageCacheRace, AnAppendThatSleepsThroughARecallReturnsAShortCount) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, kPageBytes - 1)); });
  join_threads();
  bool is_extended = false;
  uint64_t written_bytes = 0;
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = fmt::format("{} 0 0 2 0 0", SYS_write);
    thread.after_copy = [&] {
      get_scheduler().wait_until("extension", [&] { return written_bytes == 0 || is_extended; });
    };
    file_.handle->info.flags |= O_APPEND;
    invalidate_pages(file_.get_inode(), kAllPageIndexes);
    std::ignore = write_file(file_, 0, std::string(1 + kPageBytes, 'c'), written_bytes);
  });
  cluster_.run_for(kSchedulingDelay);
  ASSERT_OK(remote_.write_file("/d/file", kPageBytes, "b"));
  EXPECT_EQ(remote_.read_file("/d/file").value().size(), kPageBytes + 1);
  is_extended = true;
  start_thread(0ms, [](Thread&) {});  // Makes the scheduler check its conditions.
  join_threads();
  EXPECT_EQ(written_bytes, 1);
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(kPageBytes - 1), "cb");
}

// The lseek takes the lock of the inode between the two appends, and hides the return of the first.
TEST_P(PageCacheRace, ASeekDoesNotWaitForTheThreadOfARelocatedAppend) {
  extend_on_other_mount();
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = fmt::format("{} 0 0 1 0 0", SYS_write);
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
    EXPECT_THAT(write_file(file_, 0, "d"), Succeeds());
  });
  start_thread(0ms, [&](Thread& thread) {
    thread.interface = CallInterface::k32Bit;
    thread.system_call = fmt::format("{} 0 0 0 0 0", SYS_lseek);
    get_scheduler().wait_until("append", [&] { return file_.get_inode().lock.has_writer(); });
    EXPECT_EQ(seek_to_end(file_), 4);
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file"), "abbcd");
}

TEST_P(PageCacheRace, TheFirstPageFaultSucceedsIfItBlocksAMisplacedAppend) {
  extend_on_other_mount();
  bool is_admitted = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.before_copy = [&] {
      is_admitted = true;
      get_scheduler().sleep_for(kSchedulingDelay);
    };
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
  });
  bool is_filled = false;
  start_thread(0ms, [&](Thread& thread) {
    get_scheduler().wait_until("admission", [&] { return is_admitted; });
    grab_page(file_.get_inode(), 0)->is_locked = false;  // Excludes a read-ahead.
    thread.system_call = "-1 1 1";                       // A page fault.
    is_filled = access_mapping(file_, 0, /*is_store=*/false).has_value();
  });
  join_threads();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_filled) << "bug 3222", "bug 3222");
}

// fuse_do_setattr sends the queued write-backs before it truncates the pages.
TEST_P(PageCacheRace, AWriteBackWithTheIdOfATruncatingThreadDoesNotEndItsResize) {
  fill_first_page();
  Inode& inode = file_.get_inode();
  const fuse::ResizeTracker& resizes = mount_.get_coherence().get_resizes();
  const Thread* truncating_thread = nullptr;
  start_thread(0ms, [&](Thread& thread) {
    truncating_thread = &thread;
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(truncate_file(file_, 1));
  });
  start_thread(0ms, [&](Thread&) {
    get_scheduler().wait_until("truncation", [&] { return inode.get_size_bytes() == 1; });
    fuse_file_info info{.fh = file_.handle->info.fh};
    info.writepage = 1;
    bool is_answered = false;
    inode.machine.connection.send_background_request(
        "WRITE", truncating_thread, make_write(inode.id, info, 0, "s"),
        [&](const Result<FuseReply>&) { is_answered = true; });
    get_scheduler().wait_until("reply", [&] { return is_answered; });
    EXPECT_TRUE(inode.lock.has_writer());
    EXPECT_NE(resizes.find_locked_resize(inode.id), nullptr);
  });
  join_threads();
}

TEST_P(PageCacheRace, AnAppendBesideARefreshOfTheModeOverwritesNoRecord) {
  const auto extend_during_refresh = [&] {
    ASSERT_OK(remote_.set_attributes("/d/file", {.mode = 0600}));
    start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
    const std::string name = fmt::format("refresh_attributes({:x})", file_.get_inode().id);
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return find_thread(name) != nullptr; }, 5s));
    find_thread(name)->scheduling_delay = 5 * kSchedulingDelay;
    ASSERT_OK(remote_.write_file("/d/file", 4, "b"));
    EXPECT_TRUE(cluster_.get_world().run_until([&] { return find_thread(name) == nullptr; }, 5s));
    cluster_.run_for(kSchedulingDelay);
    EXPECT_EQ(file_.get_inode().get_size_bytes(), 5);
  };
  EXPECT_EQ(store_during_append(&Thread::before_announcement, extend_during_refresh, [] {}),
            "saaabc");
}

TEST_P(PageCacheRace, AMisplacedAppendBesideAGetxattrOverwritesNoRecord) {
  const auto call_getxattr = [&] {
    get_scheduler().get_current_thread().system_call = fmt::format("{} 0 0 0 0 0", SYS_fgetxattr);
    EXPECT_FALSE(request_capabilities(file_.get_inode()));
  };
  EXPECT_EQ(store_during_append(
                &Thread::before_announcement, [&] { append_on_other_mount(); }, call_getxattr),
            "saaabc");
}

// The first page fault locks the page of the append, and its fill follows a read's GETATTR.
TEST_P(PageCacheRace, AReadBesideTheFirstPageFaultDoesNotShowAMisplacedAppend) {
  extend_on_other_mount();
  bool is_admitted = false;
  const auto wait_for_admission = [&] {
    get_scheduler().wait_until("admission", [&] { return is_admitted; });
  };
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = fmt::format("{} 0 0 1 0 0", SYS_write);
    thread.before_announcement = [&] { get_scheduler().sleep_for(kSchedulingDelay); };
    thread.before_copy = [&] {
      is_admitted = true;
      get_scheduler().sleep_for(kSchedulingDelay);
    };
    thread.after_copy = [&] { get_scheduler().sleep_for(kSchedulingDelay); };
    file_.handle->info.flags |= O_APPEND;
    EXPECT_THAT(write_file(file_, 0, "c"), Succeeds());
  });
  start_thread(1ms, [&](Thread& thread) {
    ASSERT_OK(stat_file(file_));  // Raises the kernel's size.
    ASSERT_OK(stat_file(file_));  // Stores the time, whose change would drop the page.
    wait_for_admission();
    get_scheduler().sleep_for(kSchedulingDelay / 2);
    thread.system_call = "-1 1 1";  // A page fault.
    EXPECT_EQ(load_byte(0), 'a');
  });
  start_thread(0ms, [&](Thread& thread) {
    wait_for_admission();
    thread.scheduling_delay = 2ms;  // After the fill, the append runs first.
    for (int index = 0; index < 20; ++index) {
      ASSERT_EQ(read_file(file_, 1, 1), "b");
      get_scheduler().sleep_for(1ms);
    }
  });
  join_threads();
}

TEST_P(PageCacheRace, TheRefusalOfAKilledAppendDoesNotFailALaterThreadWithItsId) {
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = "-1 1 1";  // A page fault.
    EXPECT_EQ(load_byte(0), 'a');
  });
  join_threads();
  extend_on_other_mount();
  const uint64_t refusal_count = get_probe_counter("fuse.append_refused");
  Thread* appender = nullptr;
  start_thread(0ms, [&](Thread& thread) {
    appender = &thread;
    file_.handle->info.flags |= O_APPEND;
    EXPECT_FALSE(write_file(file_, 0, "c"));
    thread.signal = Signal::kNone;
    ++thread.start_ticks;
    get_scheduler().sleep_for(kSchedulingDelay);
    EXPECT_THAT(write_file(file_, 0, "d"), Succeeds());
  });
  ASSERT_TRUE(cluster_.get_world().run_until(
      [&] { return get_probe_counter("fuse.append_refused") > refusal_count; }, 5s));
  appender->signal = Signal::kFatal;
  join_threads();
}

// The write has locked its last page. A job drops its first one, and sleeps on that lock.
TEST_P(PageCacheRace, AStoreToARefilledPageDoesNotZeroAWriteThatBlocksAnEarlierJob) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 1)); });
  join_threads();
  fill_first_page();
  const std::string data(kPageBytes, 'b');
  bool is_copied = false;
  bool is_stored = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.after_copy = [&] {
      is_copied = true;
      get_scheduler().wait_until("store", [&] { return is_stored; });
    };
    ASSERT_OK(write_file(file_, 1, data));
    ASSERT_OK(sync_file(file_));
  });
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return is_copied; }, 5s));
  mount_.get_coherence().get_pages().drop_pages(file_.get_inode().id, fuse::kAllPages, nullptr);
  start_thread(kSchedulingDelay, [&](Thread&) {
    store_byte(0, 's');
    is_stored = true;
  });
  join_threads();
  EXPECT_TRUE(remote_.read_file("/d/file").value() == 's' + data);
}

TEST_P(PageCacheRace, AWriteBackThatOvertakesAMisplacedAppendOmitsItsBytes) {
  check_store_during_misplaced_append([] {});
}

TEST_P(PageCacheRace, RepeatedWriteBacksOfAPageAreDeferredOnce) {
  check_store_during_misplaced_append([&] {
    for (const char value : {'x', 's'}) {
      store_byte(0, value);
      write_back_pages(file_.get_inode(), kAllPageIndexes);
      wait_for_write_back(file_.get_inode(), kAllPageIndexes);
    }
    EXPECT_THAT(mount_.get_coherence().get_requests().get_held_requests(file_.get_inode().id),
                testing::SizeIs(1));
  });
}

TEST_P(PageCacheRace, AFillHasTheStoresOfADeferredWriteBack) {
  check_store_during_misplaced_append([&] {
    invalidate_pages(file_.get_inode(), kAllPageIndexes);
    EXPECT_EQ(load_byte(0), 's');
  });
}

TEST_P(PageCacheRace, AWriteBackDuringAnExtendingWriteIsNotCroppedAtAnOutdatedSize) {
  extend_on_other_mount();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, kPageBytes, "d"));
  });
  start_thread(1ms, [&](Thread&) {
    store_byte(1, 'c');
    write_back_pages(file_.get_inode(), kAllPageIndexes);
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(0, 3), "acb");
}

TEST_P(PageCacheRace, AWriteBackIsNotCroppedAtTheSizeOfARefreshThatHasNotReturned) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  // The refresh sleeps on this page, as on that of a preempted reader, and outlasts its session.
  bool has_faulted = false;
  start_thread(0ms, [&](Thread&) {
    const PagePointer page = grab_page(file_.get_inode(), 1);
    get_scheduler().wait_until("fault", [&] { return has_faulted; });
    page->is_locked = false;
  });
  start_thread(1ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  cluster_.run_for(kSchedulingDelay);
  mount_.set_paused(true);
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  ASSERT_OK(remote_.write_file("/d/file", 1, "bb"));
  mount_.set_paused(false);
  // The daemon cannot know that the refresh has passed the first page.
  start_thread(1s, [&](Thread&) {
    check_fault_as_expected_failure();
    has_faulted = true;
    get_scheduler().sleep_for(kSchedulingDelay);
    store_byte(1, 'c');
    write_back_pages(file_.get_inode(), kAllPageIndexes);
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "acb");
}

TEST_P(PageCacheRace, ARefreshThatSleepsOnAWriteDoesNotHideItsData) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  start_thread(0ms, [&](Thread&) {
    EXPECT_EQ(load_byte(0), 'a');
    invalidate_pages(file_.get_inode(), {1, 1});
    // The refresh has stored the size. It will zero the first page, and then sleep on the second.
    ASSERT_OK(write_file(file_, kPageBytes - 1, "bb"));
    EXPECT_EQ(load_byte(kPageBytes - 1), 'b');
  });
  // Without this delay, the invalidation after the reply could precede the load.
  ASSERT_TRUE(cluster_.get_world().run_until(
      [&] {
        for (const std::string& name :
             {std::string("force_sync"),
              fmt::format("invalidate_pages({:x})", file_.get_inode().id)}) {
          if (Thread* thread = find_thread(name)) {
            thread->scheduling_delay = kSchedulingDelay;
          }
        }
        return thread_count_ == 0;
      },
      5s));
}

TEST_P(PageCacheRace, AStoreDoesNotSaveTheZerosOfARefreshThatSleptOnAWrite) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  // The write and then the fault lock the page before the preempted refresh does.
  start_thread(0ms, [&](Thread&) {
    get_scheduler().wait_until("refresh", [&] { return file_.get_inode().get_size_bytes() == 1; });
    ASSERT_OK(write_file(file_, 1, "bb"));
    store_byte(0, 'c');
  });
  ASSERT_TRUE(
      cluster_.get_world().run_until([&] { return find_thread("force_sync") != nullptr; }, 5s));
  find_thread("force_sync")->scheduling_delay = kSchedulingDelay;
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "cbb");
}

TEST_P(PageCacheRace, AStatDuringALocalExtensionReturnsASizeThatTheKernelHasStored) {
  bool is_finished = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    EXPECT_TRUE(write_file(file_, (2 * kPageBytes) + 1, std::string(2 * kPageBytes, 'b')));
    EXPECT_TRUE(truncate_file(file_, 8 * kPageBytes));
    is_finished = true;
  });
  start_thread(0ms, [&](Thread&) {
    Inode& inode = file_.get_inode();
    while (!is_finished) {
      inode.invalid_mask = kAllFields;
      const uint64_t size_bytes = stat_file(file_).value().st_size;
      EXPECT_LE(size_bytes, inode.get_size_bytes());
      get_scheduler().sleep_for(kSchedulingDelay / 4);
    }
  });
  join_threads();
}

TEST_P(PageCacheRace, AStatDuringADirectWriteTruncatesNoLaterData) {
  File direct_file;
  start_thread(0ms, [&](Thread&) {
    direct_file = open_file(mount_.get_machine(), "d/file", O_WRONLY | O_TRUNC).value();
  });
  join_threads();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(direct_file, 0, "a"));
    direct_file = {};
  });
  // It receives the new size before the writer stores that, and is then preempted.
  Thread* reader = nullptr;
  start_thread(kSchedulingDelay, [&](Thread& thread) {
    reader = &thread;
    thread.scheduling_delay = kSchedulingDelay / 3;
    ASSERT_OK(stat_file(file_));
  });
  cluster_.run_for(kSchedulingDelay);
  file_.get_inode().invalid_mask = kAllFields;
  cluster_.run_for(kSchedulingDelay / 2);
  reader->scheduling_delay = 10 * kSchedulingDelay;
  ASSERT_OK(remote_.write_file("/d/file", 1, "b"));
  start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  start_thread(kSchedulingDelay, [&](Thread&) { store_byte(0, 'c'); });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value(), "cb");
}

TEST_P(PageCacheRace, ALateChmodDoesNotRestoreAnOldSize) {
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    const Semaphore::Guard lock(get_scheduler(), file_.get_inode().lock, /*is_exclusive=*/true);
    struct stat values{};
    values.st_mode = S_IRWXU;
    ASSERT_OK(set_attributes(file_.get_inode(), values, FUSE_SET_ATTR_MODE, nullptr));
  });
  cluster_.run_for(kSchedulingDelay * 5 / 4);
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  start_thread(kSchedulingDelay / 2, [&](Thread& thread) {
    EXPECT_EQ(read_file(file_, 0, 4), "a");
    thread.scheduling_delay = kSchedulingDelay;
    EXPECT_EQ(read_file(file_, 0, 4), "a");
  });
  join_threads();
}

TEST_P(PageCacheRace, ALateChmodDoesNotRestoreAnOldMode) {
  Inode& directory = *file_.dentry->parent->inode;
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = 4 * kSchedulingDelay;
    const Semaphore::Guard lock(get_scheduler(), directory.lock, /*is_exclusive=*/true);
    struct stat values{};
    values.st_mode = ACCESSPERMS;
    ASSERT_OK(set_attributes(directory, values, FUSE_SET_ATTR_MODE, nullptr));
  });
  cluster_.run_for(5 * kSchedulingDelay);
  ASSERT_OK(remote_.set_attributes("/d", {.mode = S_IRWXU}));
  // Its GETATTR starts before the chmod applies its reply, so the kernel ignores the new mode.
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = 2 * kSchedulingDelay;
    thread.user_id = 1000;
    EXPECT_THAT(check_permission(directory, X_OK), FailsWith(std::errc::permission_denied));
  });
  join_threads();
}

TEST_P(PageCacheRace, ALateLookupDoesNotUndoAChmodOfAnEvictedInode) {
  const struct stat attributes = stat_after_late_lookup(
      [&] { ASSERT_OK(change_mode(mount_.get_machine(), "d/new", S_IRWXU)); });
  EXPECT_EQ(attributes.st_mode & ALLPERMS, S_IRWXU);
}

TEST_P(PageCacheRace, ALateLookupDoesNotUndoALinkToAnEvictedInode) {
  const struct stat attributes =
      stat_after_late_lookup([&] { ASSERT_OK(link_file(mount_.get_machine(), "d/new", "third")); });
  EXPECT_EQ(attributes.st_nlink, 3);
}

TEST_P(PageCacheRace, ALateLookupDoesNotUndoAWriteToAnEvictedInode) {
  const struct stat attributes = stat_after_late_lookup([&] {
    ASSERT_OK(write_file(open_file(mount_.get_machine(), "d/new", O_WRONLY).value(), 1, "b"));
  });
  EXPECT_EQ(attributes.st_size, 2);
}

TEST_P(PageCacheRace, ARecallWaitsForTheSecondPartOfASplitAppend) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, kPageBytes - 1)); });
  join_threads();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = 15 * kSchedulingDelay;  // Two of these exceed kProbeInterval.
    file_.handle->info.flags |= O_APPEND;
    ASSERT_OK(write_file(file_, 0, "bb"));
  });
  cluster_.run_for(16 * kSchedulingDelay);
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(kPageBytes - 1), "bb");
  join_threads();
}

TEST_P(PageCacheRace, AFillThatHasFollowedAMisplacedAppendDoesNotShowTheNextOne) {
  // This acquires a space grant, because a wait for space would end the announcement of an append.
  start_thread(0ms, [&](Thread&) { ASSERT_OK(write_file(file_, 2 * kPageBytes, "a")); });
  join_threads();
  ASSERT_OK(remote_.write_file("/d/file", 3 * kPageBytes, "b"));
  Inode& inode = file_.get_inode();
  Thread* appender = nullptr;
  // The second append takes the offset at which the file has the first.
  start_thread(0ms, [&](Thread& thread) {
    appender = &thread;
    thread.write_call_number = SYS_io_uring_enter;
    thread.scheduling_delay = kSchedulingDelay;
    file_.handle->info.flags |= O_APPEND;
    ASSERT_OK(write_file(file_, 0, "c"));
    ASSERT_OK(write_file(file_, 0, "d"));
  });
  start_thread(0ms, [&](Thread& thread) {
    get_scheduler().wait_until("copy", [&] { return inode.pages.contains(2); });
    appender->scheduling_delay = {};
    thread.scheduling_delay = kSchedulingDelay / 8;
    thread.system_call = fmt::format("{} 0 0 0 0 0", SYS_read);
    EXPECT_THAT(read_page(file_.handle, 3).value()->data[1], testing::AnyOf('\0', 'c'));
  });
  join_threads();
}

// Another process's close takes the kernel's error.
TEST_P(PageCacheRace, EachSaveOfAMappableDescriptorReportsLostStores) {
  start_thread(0ms, [&](Thread&) { store_byte(0, 'b'); });
  join_threads();
  mount_.set_paused(true);
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  mount_.set_paused(false);
  cluster_.run_for(5s);
  start_thread(0ms, [&](Thread&) {
    EXPECT_THAT(take_write_back_error(file_.get_inode()), FailsWith(std::errc::io_error));
    EXPECT_THAT(flush_file(file_), FailsWith(std::errc::io_error));
    EXPECT_THAT(sync_file(file_), FailsWith(std::errc::io_error));
    EXPECT_THAT(flush_file(file_), FailsWith(std::errc::io_error));
  });
  join_threads();
}

TEST_P(PageCacheRace, AnUntraceableAppendThatOutlastsItsSessionIsNotSplit) {
  const std::string part(2 * kPageBytes, 'b');
  bool is_extended = false;
  start_thread(0ms, [&](Thread&) {
    Machine& machine = mount_.get_machine();
    const File file = open_file(machine, "d/file", O_WRONLY | O_APPEND).value();
    fuse_file_info info = file.handle->info;
    info.lock_owner = info.fh;
    const Semaphore::Guard lock(get_scheduler(), file.get_inode().lock, true);
    const auto send_part = [&](uint64_t offset) {
      return machine.connection.send_request("WRITE",
                                             make_write(file.get_inode().id, info, offset, part));
    };
    ASSERT_OK(send_part(2 * kPageBytes));
    get_scheduler().wait_until("buffer", [&] { return is_extended; });
    EXPECT_FALSE(send_part(4 * kPageBytes));
  });
  cluster_.run_for(kSchedulingDelay);
  mount_.set_paused(true);
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  ASSERT_OK(remote_.write_file("/d/file", 4 * kPageBytes, "c"));
  mount_.set_paused(false);
  start_thread(1s, [&](Thread&) { is_extended = true; });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(2 * kPageBytes), part + "c");
}

TEST_P(PageCacheRace, TheSecondPartOfAWriteAndAFillOfItsPageCompleteDuringARecall) {
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, kPageBytes - 1, std::string(kPageBytes + 1, 'b')));
  });
  // The first fill makes the second WRITE drop its page, and the next fill arrives meanwhile.
  Inode& inode = file_.get_inode();
  bool is_refilled = false;
  start_thread(0ms, [&](Thread&) {
    get_scheduler().wait_until("copy", [&] { return inode.pages.contains(1); });
    invalidate_pages(inode, {1, 1});
    EXPECT_EQ(load_byte(kPageBytes), 'a');
    is_refilled = true;
    get_scheduler().wait_until("WRITE", [&] { return inode.has_sent_write; });
    invalidate_pages(inode, {1, 1});
    EXPECT_EQ(load_byte(kPageBytes), 'b');
  });
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return is_refilled; }, 5s));
  const Duration start_time = cluster_.get_world().get_elapsed_time();
  EXPECT_EQ(remote_.read_file("/d/file").value().back(), 'b');
  EXPECT_LT(cluster_.get_world().get_elapsed_time() - start_time, 1s);  // Below kProbeInterval.
  join_threads();
}

TEST_P(PageCacheRace, ARemoteTruncationWaitsUntilADirectWriteHasRaisedTheKernelSize) {
  File direct_file;
  start_thread(0ms, [&](Thread&) {
    direct_file = open_file(mount_.get_machine(), "d/file", O_WRONLY).value();
    ASSERT_OK(write_file(direct_file, 0, "a"));
  });
  join_threads();
  // The READ locks its page during the recall, and Linux 6.12 waits for it after the WRITE.
  mount_.set_paused(true);
  bool has_write_returned = false;
  Thread* writer = nullptr;
  start_thread(0ms, [&](Thread& thread) {
    writer = &thread;
    ASSERT_OK(write_file(direct_file, kPageBytes, std::string(2 * kPageBytes, 'b')));
    has_write_returned = true;
    direct_file = {};
  });
  start_thread(kSchedulingDelay / 2, [&](Thread&) {
    EXPECT_THAT(read_file(file_, kPageBytes, 1).value(), testing::AnyOf("", "b"));
  });
  cluster_.run_for(2ms);
  writer->scheduling_delay = kSchedulingDelay;
  mount_.set_paused(false);
  const Duration start_time = cluster_.get_world().get_elapsed_time();
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 0}));
  EXPECT_TRUE(has_write_returned);
  EXPECT_LT(cluster_.get_world().get_elapsed_time() - start_time,
            1s);  // Below kProbeInterval.
  join_threads();
}

TEST_P(PageCacheRace, AReadReturnsNoZerosAfterADirectWriteHasOutlastedItsSession) {
  start_thread(0ms, [&](Thread& thread) {
    const File direct_file = open_file(mount_.get_machine(), "d/file", O_WRONLY | O_DSYNC).value();
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(direct_file, kPageBytes, "bbbb"));
  });
  // The writer then has its reply, and has yet to drop the page that this READ locks.
  cluster_.run_for(kSchedulingDelay * 7 / 4);
  mount_.set_paused(true);
  Thread* reader = nullptr;
  start_thread(0ms, [&](Thread& thread) {
    reader = &thread;
    EXPECT_THAT(read_file(file_, kPageBytes, 4).value(), testing::AnyOf("", "bbbb"));
  });
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 0}));
  reader->scheduling_delay = kSchedulingDelay / 3;
  mount_.set_paused(false);
  join_threads();
}

TEST_P(PageCacheRace, AShortFillRefreshesTheSizeWhileAnEarlierRefreshHasNoReply) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = kPageBytes}));
  start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  ASSERT_TRUE(
      cluster_.get_world().run_until([&] { return find_thread("force_sync") != nullptr; }, 5s));
  find_thread("force_sync")->scheduling_delay = 20 * kSchedulingDelay;
  // As an earlier short READ does, this ends the refresh before its GETATTR is sent.
  start_thread(0ms, [&](Thread&) { file_.get_inode().attributes.st_size = kPageBytes; });
  join_threads();
  start_thread(0ms, [&](Thread& thread) {
    ASSERT_OK(stat_file(file_));
    thread.scheduling_delay = kSchedulingDelay;
    EXPECT_THAT(read_file(file_, 0, 4).value(), testing::AnyOf("", "aaaa"));
  });
  cluster_.run_for(1ms);
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 0}));
  mount_.set_paused(true);
  cluster_.run_for(3 * kSchedulingDelay);
  advance_version(file_.get_inode());  // As INVAL_INODE does. The short READ then lowers no size.
  mount_.set_paused(false);
  join_threads();
}

// With that capability, the kernel sets the size to 0 without the lock of the inode, and once more
// without a request. The model omits that path.
TEST(TruncatingOpen, IsNotNegotiatedAsAtomic) {
  fuse_conn_info connection{.capable = ~0U};
  fuse::negotiate_capabilities(nullptr, &connection);
  EXPECT_EQ(connection.want & FUSE_CAP_ATOMIC_O_TRUNC, 0);
}

TEST_P(PageCacheRace, AWriteBackBehindAPreemptedTruncationDoesNotUndoATruncatingOpen) {
  start_thread(
      0ms, [&](Thread&) { access_mapping(file_, 0, /*is_store=*/true).value()->data[0] = 'b'; });
  join_threads();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(truncate_file(file_, 2 * kPageBytes));
  });
  start_thread(1ms, [&](Thread&) {
    write_back_pages(file_.get_inode(), kAllPageIndexes);
    ASSERT_OK(open_file(mount_.get_machine(), "d/file", O_WRONLY | O_TRUNC));
  });
  join_threads();
  start_thread(kSchedulingDelay, [&](Thread&) { EXPECT_NE(read_file(file_, 0, 1).value(), "b"); });
  join_threads();
}

TEST_P(PageCacheRace, ACreateThatFindsAnOpenFileTruncatesItWithASetattr) {
  const uint64_t restart_count = get_probe_counter("fuse.truncating_open_restarted");
  start_thread(0ms, [&](Thread& thread) {
    EXPECT_FALSE(open_file(mount_.get_machine(), "d/new", O_RDONLY));
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(open_file(mount_.get_machine(), "d/new", O_WRONLY | O_CREAT | O_TRUNC));
    EXPECT_EQ(read_file(file_, 0, 4), "");
  });
  ASSERT_TRUE(cluster_.get_world().run_until(
      [&] { return file_.dentry->parent->inode->lock.has_writer(); }, 5s));
  ASSERT_OK(remote_.rename_path("/d/file", "/d/new"));
  join_threads();
  EXPECT_EQ(get_probe_counter("fuse.truncating_open_restarted"), restart_count + 1);
}

TEST_P(PageCacheRace, ARefreshZeroesNoAppendedData) {
  constexpr uint64_t kSizeBytes = kPageBytes * 3 / 2;
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = kSizeBytes}));
  start_thread(1ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  check_append_during_refresh(kSizeBytes);
}

TEST_P(PageCacheRace, ARefreshThatADowngradeHasOvertakenZeroesNoAppendedData) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  bool is_appended = false;
  start_thread(0ms, [&](Thread&) {
    EXPECT_EQ(load_byte(0), 'a');
    get_scheduler().wait_until("append", [&] { return is_appended; });
    for (int index = 0; index < 20; ++index) {
      ASSERT_EQ(load_byte(1), 'b');
      get_scheduler().sleep_for(kSchedulingDelay);
    }
  });
  SimulatedWorld& world = cluster_.get_world();
  ASSERT_TRUE(world.run_until([&] { return find_thread("force_sync") != nullptr; }, 5s));
  find_thread("force_sync")->scheduling_delay = 5 * kSchedulingDelay;  // Above kRefreshTimeout.
  EXPECT_EQ(remote_.read_file("/d/file"), "a");
  cluster_.run_for(8 * kSchedulingDelay);  // The GETATTR then has a reply that is not applied.
  ASSERT_OK(remote_.write_file("/d/file", 1, "b"));
  start_thread(0ms, [&](Thread&) { is_appended = true; });
  join_threads();
}

TEST_P(PageCacheRace, AWriteOfAWholePageDropsItsRefilledPageBeforeItReturns) {
  fill_first_page();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, 0, std::string(kPageBytes, 'b')));
    EXPECT_EQ(load_byte(0), 'b');
  });
  start_refill();
  // The write-back of this store must not undo the write.
  start_thread(kSchedulingDelay * 3 / 4, [&](Thread&) {
    access_mapping(file_, 0, /*is_store=*/true).value()->data[1] = 'c';
  });
  join_threads();
}

TEST_P(PageCacheRace, AStoreToARefilledPageDoesNotUndoAWriteOfAPartialPage) {
  fill_first_page();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, 0, "b"));
  });
  start_refill();
  start_thread(kSchedulingDelay * 3 / 4, [&](Thread&) {
    access_mapping(file_, 0, /*is_store=*/true).value()->data[1] = 'c';
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(0, 3), "bca");
}

TEST_P(PageCacheRace, AWriteOfAPartialPageDropsItsRefilledPage) {
  fill_first_page();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, 0, "b"));
    EXPECT_EQ(load_byte(0), 'b');
  });
  start_refill();
  join_threads();
}

TEST_P(PageCacheRace, AnExtendingWriteDoesNotExposeThePaddingOfItsRefilledPage) {
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 1)); });
  join_threads();
  fill_first_page();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, 1, "b"));
    EXPECT_EQ(load_byte(1), 'b');
  });
  start_refill();
  // This lock delays the invalidation until a writer with an immediate reply has returned.
  start_thread(kSchedulingDelay / 2, [&](Thread&) {
    const PagePointer page = grab_page(file_.get_inode(), 0);
    get_scheduler().sleep_for(2 * kSchedulingDelay);
    page->is_locked = false;
  });
  join_threads();
}

TEST_P(PageCacheRace, AnExtendingWriteDoesNotExposeAPageThatWasFilledBeyondTheEnd) {
  const auto fill_page = [&] { return read_page(file_.handle, 0).value(); };
  start_thread(0ms, [&](Thread& thread) {
    ASSERT_OK(truncate_file(file_, 0));
    fill_page();  // As a reader does that has checked the previous size.
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, 0, "b"));
    EXPECT_EQ(fill_page()->data[0], 'b');
  });
  start_thread(kSchedulingDelay * 3 / 4, [&](Thread&) {
    invalidate_pages(file_.get_inode(), kAllPageIndexes);
    // This lock delays the invalidation until a writer with an immediate reply has returned.
    const PagePointer page = fill_page();
    page->is_locked = true;
    get_scheduler().sleep_for(2 * kSchedulingDelay);
    page->is_locked = false;
  });
  join_threads();
}

TEST_P(PageCacheRace, ARecallStopsWaitingForTheInodeLockAfterTheLastMappableHandleIsClosed) {
  fill_first_page();
  bool is_written = false;
  start_thread(0ms, [&](Thread&) {
    const InodePointer inode = file_.handle->inode;
    const Semaphore::Guard lock(get_scheduler(), inode->lock, /*is_exclusive=*/true);
    get_scheduler().sleep_for(kSchedulingDelay);
    unmap_file(file_);
    file_ = {};
    get_scheduler().sleep_for(10 * kSchedulingDelay);
    EXPECT_TRUE(is_written);
  });
  cluster_.run_for(1ms);
  ASSERT_OK(remote_.write_file("/d/file", 0, "b"));
  is_written = true;
  join_threads();
}

TEST_P(PageCacheRace, AWriteBackBehindATruncationDoesNotReachTheNextSession) {
  start_thread(0ms, [&](Thread&) {
    access_mapping(file_, 0, /*is_store=*/true).value()->data[0] = 'b';
    invalidate_pages(file_.get_inode(), {1, 1});
  });
  join_threads();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = kSchedulingDelay;
    std::ignore = truncate_file(file_, 3 * kPageBytes);
  });
  pause_before_setattr();
  start_thread(1ms, [&](Thread&) { write_back_pages(file_.get_inode(), kAllPageIndexes); });
  // This fill reserves the file in the next session.
  start_thread(1ms, [&](Thread&) { std::ignore = access_mapping(file_, 1, /*is_store=*/false); });
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  ASSERT_OK(remote_.write_file("/d/file", 0, "c"));
  mount_.set_paused(false);
  join_threads();
  cluster_.run_for(1s);
  EXPECT_THAT(remote_.read_file("/d/file").value(), testing::StartsWith("c"));
}

TEST_P(PageCacheRace, AStoreToThePageOfAHeldWriteDoesNotReachTheNextSession) {
  start_thread(0ms, [&](Thread&) { store_byte(0, 'b'); });
  join_threads();
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = 100us;
    std::ignore = write_file(file_, 1, "w");
  });
  ASSERT_TRUE(cluster_.get_world().run_until(
      [&] { return file_.get_inode().pages.at(0)->data[1] == 'w'; }, 5s));
  mount_.set_paused(true);
  // This lock keeps the background write-back from cleaning the page.
  bool is_resumed = false;
  start_thread(1ms, [&](Thread&) {
    const PagePointer page = grab_page(file_.get_inode(), 0);
    get_scheduler().wait_until("reply",
                               [&] { return is_resumed && !file_.get_inode().has_sent_write; });
    page->is_locked = false;
  });
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  ASSERT_OK(remote_.write_file("/d/file", 0, "c"));
  mount_.set_paused(false);
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return file_.get_inode().has_sent_write; }, 5s));
  is_resumed = true;
  join_threads();
  cluster_.run_for(1s);
  EXPECT_THAT(remote_.read_file("/d/file").value(), testing::StartsWith("c"));
}

TEST_P(PageCacheRace, ATruncationInTheNextSessionDoesNotHideALostStore) {
  start_thread(
      0ms, [&](Thread&) { access_mapping(file_, 1, /*is_store=*/true).value()->data[0] = 'b'; });
  join_threads();
  start_thread(0ms, [&](Thread&) { std::ignore = truncate_file(file_, kPageBytes); });
  pause_before_setattr();
  start_thread(1ms, [&](Thread&) { write_back_pages(file_.get_inode(), kAllPageIndexes); });
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  EXPECT_EQ(remote_.read_file("/d/file").value().at(kPageBytes), 'a');
  mount_.set_paused(false);
  join_threads();
  cluster_.run_for(1s);
  EXPECT_THAT(take_write_back_error(file_.get_inode()), FailsWith(std::errc::io_error));
}

// Each truncation sleeps on a fill that the drain has postponed, and so restarts the drain.
void PageCacheRace::check_load_beside_truncations(CallInterface interface) {
  fill_first_page();
  bool is_finished = false;
  start_thread(0ms, [&](Thread& thread) {
    thread.interface = interface;
    thread.system_call = fmt::format("{} 0 0 0 0 0", SYS_ftruncate);
    for (uint64_t index = 0; !is_finished; ++index) {
      ASSERT_OK(truncate_file(file_, 100 + (index % 2)));
    }
  });
  start_thread(0ms, [&](Thread&) {
    while (!is_finished) {
      ASSERT_OK(access_mapping(file_, 0, /*is_store=*/false));
      get_scheduler().sleep_for(2us);
    }
  });
  const uint64_t refusal_count = get_probe_counter("fuse.drain_restart_refused");
  for (const uint64_t size_bytes : {1, 200, 1, 200, 1, 200}) {
    EXPECT_TRUE(remote_.set_attributes("/d/file", {.size_bytes = size_bytes}));
    cluster_.run_for(10ms);
  }
  is_finished = true;
  join_threads();
  EXPECT_EQ(get_probe_counter("fuse.drain_restart_refused"), refusal_count);
}

TEST_P(PageCacheRace, ALoadSucceedsBesideASeriesOfTruncationsDuringARecall) {
  check_load_beside_truncations(CallInterface::kNative);
}

TEST_P(PageCacheRace, ALoadSucceedsBesideASeriesOfIoUringTruncationsDuringARecall) {
  check_load_beside_truncations(CallInterface::kIoUring);
}

TEST_P(PageCacheRace, ATruncationOfCleanPagesSucceedsInTheNextSession) {
  fill_first_page();
  start_thread(0ms, [&](Thread&) { ASSERT_OK(truncate_file(file_, 1)); });
  pause_before_setattr();
  cluster_.run_for(2 * get_session_timeout(cluster_.get_options().lease_duration));
  mount_.set_paused(false);
  join_threads();
  start_thread(0ms, [&](Thread&) {
    EXPECT_EQ(read_file(file_, 0, 4), "a");
    ASSERT_OK(sync_file(file_));
  });
  join_threads();
}

TEST_P(PageCacheRace, AWriteThatIsKilledWhileItWaitsForTheLeaseChangesNoPage) {
  cluster_.isolate_host(mount_.get_client().get_address());
  Thread* writer = nullptr;
  start_thread(0ms, [&](Thread& thread) {
    writer = &thread;
    EXPECT_FALSE(write_file(file_, 0, std::string(kPageBytes, 'b')));
  });
  start_thread(kSchedulingDelay, [&](Thread&) { writer->signal = Signal::kFatal; });
  join_threads();
  EXPECT_THAT(file_.get_inode().pages, testing::IsEmpty());
  cluster_.heal_all_cuts();
}

TEST_P(PageCacheRace, AReadThatIsPreemptedDuringAnExtensionReturnsNoPadding) {
  start_thread(0ms, [&](Thread&) {
    ASSERT_OK(truncate_file(file_, 1));
    ASSERT_EQ(read_file(file_, 0, 3), "a");
  });
  join_threads();
  const PagePointer page = file_.get_inode().pages.at(0);
  const auto reference_count = page.use_count();
  std::string data;
  start_thread(0ms, [&](Thread& thread) {
    thread.scheduling_delay = 500ms;
    data = read_file(file_, 0, 3).value();
  });
  ASSERT_TRUE(
      cluster_.get_world().run_until([&] { return page.use_count() > reference_count; }, 5s));
  ASSERT_OK(remote_.write_file("/d/file", 1, "bb"));
  start_thread(0ms, [&](Thread&) { ASSERT_OK(stat_file(file_)); });
  join_threads();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(data, testing::AnyOf("a", "abb")) << "bug 410", R"(a\0\0)");
}

TEST_P(PageCacheRace, AFaultSucceedsAfterATruncationWhoseReturnWasNotObserved) {
  EXPECT_TRUE(fault_after_unobserved_truncation());
}

// The second part of an extending write sleeps on the fill, and the kernel ignores each smaller
// size until that write returns.
TEST_P(PageCacheRace, AReadBeyondAShrunkEndSucceedsBesideAnExtendingWrite) {
  Inode& inode = file_.get_inode();
  inode.is_size_unstable = true;
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = kPageBytes}));
  const uint64_t refusal_count = get_probe_counter("fuse.fill_at_ignored_size");
  bool is_filled = false;
  start_thread(0ms, [&](Thread&) { is_filled = read_page(file_.handle, 1).has_value(); });
  join_threads();
  inode.is_size_unstable = false;
  EXPECT_GT(get_probe_counter("fuse.fill_at_ignored_size"), refusal_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_filled) << "bug 24", "bug 24");
}

TEST_P(PageCacheRace, ALoadDoesNotShowAKilledCachedWrite) {
  kill_cached_write();
  char value = 0;
  start_thread(0ms, [&](Thread&) { value = load_byte(0); });
  join_threads();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, 'a') << "bug 25", "Which is: 'b'");
}

TEST_P(PageCacheRace, AWriteBeyondAnOutdatedSizeZeroesNoDataOfAHeldFill) {
  extend_on_other_mount();
  mount_.set_paused(true);
  start_thread(0ms, [&](Thread&) { EXPECT_EQ(load_byte(0), 'a'); });
  start_thread(1ms, [&](Thread&) {
    ASSERT_OK(write_file(file_, kPageBytes, "d"));
    store_byte(0, 'c');
  });
  cluster_.run_for(5ms);
  mount_.set_paused(false);
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(0, 3), "cbb");
}

// The holder of the lock stands for a direct append that drops the page of the fill.
TEST_P(PageCacheRace, ARecallAdmitsAFillOnWhichTheHolderOfTheInodeLockSleeps) {
  fill_first_page();
  const uint64_t probe_count = get_probe_counter("fuse.lock_holder_probed");
  lock_inode_until_load(kSchedulingDelay, kPageBytes);
  ASSERT_OK(remote_.write_file("/d/file", 0, "b"));
  join_threads();
  EXPECT_EQ(get_probe_counter("fuse.lock_holder_probed"), probe_count);
}

TEST_P(PageCacheRace, AFillOfAFileWithoutCachedWritersScansNoThreads) {
  if (GetParam() < kDirectMappingsVersion) {
    GTEST_SKIP() << "each mappable handle of this kernel writes through the page cache";
  }
  start_thread(0ms, [&](Thread&) {
    unmap_file(file_);
    file_ = open_file(mount_.get_machine(), "d/file", O_RDWR | O_APPEND).value();
  });
  join_threads();
  extend_on_other_mount();
  const uint64_t scan_count = get_probe_counter("fuse.killed_write_scan");
  lock_inode_until_load(1ms, 0);
  join_threads();
  EXPECT_EQ(get_probe_counter("fuse.killed_write_scan"), scan_count);
}

TEST_P(PageCacheRace, AKilledSubmissionForAnotherFileFailsNoFill) {
  extend_on_other_mount();
  start_thread(0ms, [&](Thread& thread) {
    thread.system_call = fmt::format("{} 0 0 0 0 0", SYS_io_submit);
    thread.signal = Signal::kFatal;
    get_scheduler().wait_until("another device", [&] { return thread_count_ == 1; });
  });
  lock_inode_until_load(1ms, 0);
  join_threads();
}

TEST_P(PageCacheRace, AKilledWriteBeyondAnOutdatedSizeZeroesNoData) {
  EXPECT_EQ(load_beside_killed_write(), "abb");
}

TEST_P(PageCacheRace, AKilledWriteOfAHiddenCallerZeroesNoData) {
  const std::string data = load_beside_killed_write(/*is_hidden=*/true);
  if (GetParam() < kStableFixesVersion) {  // Such a kernel does not zero the gap.
    EXPECT_EQ(data, "abb");
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(data, "abb") << "bug 7", R"(a\0\0)");
  }
}

TEST_P(PageCacheRace, AStoreDoesNotUndoAWriteThatRefilledItsOwnPage) {
  fill_first_page();
  Thread* writer = nullptr;
  start_thread(0ms, [&](Thread& thread) {
    ASSERT_OK(write_file(file_, 0, "a"));
    get_scheduler().sleep_for(kSchedulingDelay);
    EXPECT_EQ(load_byte(0), 'a');
    writer = &thread;
    thread.scheduling_delay = kSchedulingDelay;
    ASSERT_OK(write_file(file_, 0, "b"));
  });
  start_thread(kSchedulingDelay * 7 / 4, [&](Thread&) { store_byte(1, 'c'); });
  // The READ carries the id of the writer, as for a fault in its buffer.
  start_thread(kSchedulingDelay * 3 / 2, [&](Thread&) {
    Inode& inode = file_.get_inode();
    invalidate_pages(inode, kAllPageIndexes);
    inode.machine.connection.send_background_request(
        "READ by the writer", writer, make_read(inode.id, file_.handle->info, 0, kPageBytes),
        [page = grab_page(inode, 0)](const Result<FuseReply>& reply) {
          page->data = reply.value().data;
          page->is_valid = true;
          page->is_locked = false;
        });
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file").value().substr(0, 3), "bca");
}

TEST_P(PageCacheRace, AStoreOfZerosIsKeptBesideAStalledRefresh) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = 1}));
  start_thread(0ms, [&](Thread&) {
    const PagePointer page = grab_page(file_.get_inode(), 1);
    get_scheduler().sleep_for(2s);
    page->is_locked = false;
  });
  start_thread(1ms, [&](Thread&) {
    ASSERT_OK(stat_file(file_));
    ASSERT_OK(write_file(open_file(mount_.get_machine(), "d/file", O_WRONLY).value(), 1, "s"));
    check_fault_as_expected_failure();
    get_scheduler().sleep_for(2s);
    store_byte(1, '\0');
    write_back_pages(file_.get_inode(), kAllPageIndexes);
  });
  join_threads();
  EXPECT_EQ(remote_.read_file("/d/file"), std::string("a\0", 2));
}

TEST_P(PageCacheRace, AFaultSucceedsBesideARefreshThatStallsAfterItsTruncation) {
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = kPageBytes + 1}));
  start_thread(0ms, [&](Thread&) {
    const PagePointer page = grab_page(file_.get_inode(), 0);
    get_scheduler().sleep_for(2s);
    page->is_locked = false;
  });
  start_thread(1ms, [&](Thread&) {
    ASSERT_OK(stat_file(file_));
    ASSERT_OK(write_file(open_file(mount_.get_machine(), "d/file", O_WRONLY).value(),
                         kPageBytes + 1, "s"));
    const Result<PagePointer> page = access_mapping(file_, 1, /*is_store=*/false);
    ASSERT_TRUE(page);
    EXPECT_EQ((*page)->data.substr(0, 2), "as");
  });
  join_threads();
}

TEST_P(PageCacheRace, ARefreshForAFillZeroesNoAppendedData) {
  constexpr uint64_t kSizeBytes = kPageBytes / 2;
  start_thread(0ms, [&](Thread&) {
    unmap_file(file_);
    file_ = open_file(mount_.get_machine(), "d/file", O_RDONLY).value();
    ASSERT_OK(map_file(file_));
  });
  join_threads();
  ASSERT_OK(remote_.set_attributes("/d/file", {.size_bytes = kSizeBytes}));
  start_thread(1ms, [&](Thread&) { EXPECT_FALSE(access_mapping(file_, 1, /*is_store=*/false)); });
  check_append_during_refresh(kSizeBytes);
}

TEST_P(PageCacheRace, ARevalidationThatMeetsALockedPageCachesNoRemovedName) {
  Machine& machine = mount_.get_machine();
  for (int delay_count = 1; delay_count <= 12; ++delay_count) {
    const std::string path = fmt::format("d/changed{}", delay_count);
    ASSERT_OK(remote_.create_file('/' + path, std::string(2 * kPageBytes, 'a')));
    DentryPointer dentry;  // Keeps the kernel from forgetting the file.
    start_thread(0ms,
                 [&](Thread&) { dentry = walk_path(machine, path, /*is_forced=*/false).value(); });
    join_threads();
    ASSERT_OK(remote_.set_attributes('/' + path, {.mode = 0666, .size_bytes = kPageBytes}));
    start_thread(0ms, [&](Thread& thread) {
      thread.scheduling_delay = kSchedulingDelay;
      std::ignore = stat_path(machine, path);
    });
    // Keeps a page locked, as a read or write does while it waits for a lease.
    start_thread(kSchedulingDelay * delay_count - kSchedulingDelay / 2, [&](Thread&) {
      const File file = open_file(machine, path, O_RDONLY).value();
      const PagePointer page = grab_page(file.get_inode(), 0);
      get_scheduler().sleep_for(2s);
      page->is_locked = false;
    });
    cluster_.run_for(1s);
    ASSERT_OK(remote_.unlink_file('/' + path));
    join_threads();
    start_thread(0ms, [&](Thread&) {
      EXPECT_FALSE(stat_path(machine, path)) << path;
      dentry = nullptr;
    });
    join_threads();
  }
}

INSTANTIATE_TEST_SUITE_P(KernelVersion, PageCacheRace,
                         testing::Values(kOldestVersion, kPruneVersion));

}  // namespace
}  // namespace epochfs::kernel_model
