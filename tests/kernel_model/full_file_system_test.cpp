// Cached writes and stores to holes while the file system is full, or cached pages hold its space.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/syscall.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <string>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/simulated_mount.h"
#include "model/limits.h"

namespace epochfs::kernel_model {
namespace {

constexpr uint64_t kCapacityBlockCount = 64;
constexpr uint64_t kHeldBlockCount = kCapacityBlockCount - 4;

// The parameter is the kernel version.
class FullFileSystem : public testing::TestWithParam<int> {
 protected:
  explicit FullFileSystem(uint64_t capacity_bytes = kCapacityBlockCount * kBlockBytes)
      : capacity_bytes_(capacity_bytes) {}

  void TearDown() override {
    run_thread([&] {
      std::ranges::for_each(files_, unmap_file);
      files_.clear();
    });
    EXPECT_THAT(mount_.check_losses(/*may_end_session=*/false), Succeeds());
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] {
          mount_.drop_dentries();
          return !machine_.scheduler.has_threads() && !machine_.connection.has_requests();
        },
        600s));
  }

  void start_thread(const Task& body) {
    ++thread_count_;
    machine_.scheduler.start_thread("program", [this, body] {
      body();
      --thread_count_;
    });
  }

  void run_thread(const Task& body = [] {}) {
    start_thread(body);
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return thread_count_ == 0; }, 600s));
  }

  // Returns a mapped file with `content` at `offset`. The rest of its `size_bytes` is not stored.
  File& add_sparse_file(uint64_t size_bytes, uint64_t offset = 0, const std::string& content = {}) {
    const std::string path = get_path(files_.size());
    EXPECT_THAT(remote_.create_file(path), Succeeds());
    EXPECT_THAT(remote_.write_file(path, offset, content), Succeeds());
    EXPECT_THAT(remote_.set_attributes(path, {.size_bytes = size_bytes}), Succeeds());
    run_thread([&] {
      ASSERT_OK(map_file(files_.emplace_back(open_file(machine_, path.substr(1), O_RDWR).value())));
    });
    return files_.back();
  }

  static std::string get_path(size_t file_index) { return fmt::format("/d/{}", file_index); }

  void fill_file_system(uint64_t free_bytes = 0) {
    ASSERT_OK(remote_.create_file("/d/filler"));
    uint64_t size_bytes = 0;
    for (uint64_t step_bytes = 2 * kMiB; step_bytes >= 256; step_bytes /= 2) {
      const std::string data(step_bytes, 'f');
      size_bytes += remote_.write_file("/d/filler", size_bytes, data) ? step_bytes : 0;
    }
    ASSERT_OK(remote_.set_attributes("/d/filler", {.size_bytes = size_bytes - free_bytes}));
  }

  // Returns a file whose cached holes hold all but three blocks of the capacity.
  File& hold_space() {
    File& file = add_sparse_file(4 * kCapacityBlockCount * kBlockBytes);
    run_thread([&] {
      // The first pass recalls the grant of `remote_`, and with it the pages of the mount.
      for (uint64_t index = 0; index < 2 * kHeldBlockCount; ++index) {
        ASSERT_OK(read_file(file, index % kHeldBlockCount * kBlockBytes, 1));
      }
      ASSERT_GE(file.get_inode().pages.size(), kHeldBlockCount);
    });
    return file;
  }

  // The second WRITE of this call needs the held space, and keeps its last page locked meanwhile.
  static void extend_file(const File& file) {
    ASSERT_OK(write_file(file, file.get_inode().get_size_bytes() + 1, std::string(kMiB, 'w')));
  }

  // Returns false for SIGBUS.
  bool store_byte(const File& file, uint64_t offset) {
    machine_.scheduler.get_current_thread().system_call = "-1 1 1";  // A page fault.
    const Result<PagePointer> page = access_mapping(file, offset / kPageBytes, /*is_store=*/true);
    if (page) {
      (*page)->data[offset % kPageBytes] = 's';
    }
    return page.has_value();
  }

  // Each file gets a write of 1 MiB, and a store to each block of it as soon as that write has
  // changed the pages or returned. Only a write with an unknown range may use the overdraft.
  void check_stores_to_refused_writes(int call_number) {
    constexpr size_t kFileCount = 12;  // The stores exceed the overdraft and the session's credit.
    while (files_.size() < kFileCount) {
      add_sparse_file(kMiB);
    }
    fill_file_system();
    int64_t store_count = 0;
    std::deque<std::optional<bool>> success_flags;
    for (const File& file : files_) {
      std::optional<bool>* has_succeeded = &success_flags.emplace_back();
      start_thread([=, this, &file] {
        machine_.scheduler.get_current_thread().write_call_number = call_number;
        const Result<void> result = write_file(file, 0, std::string(kMiB, 'w'));
        if (!result || call_number == SYS_pwrite64) {
          EXPECT_THAT(result, FailsWith(std::errc::no_space_on_device));
        }
        *has_succeeded = result.has_value();
      });
      start_thread([=, this, &file, &store_count] {
        machine_.scheduler.wait_until(
            "copy", [&] { return has_succeeded->has_value() || !file.get_inode().pages.empty(); });
        for (uint64_t offset = kBlockBytes - 1; offset < kMiB; offset += kBlockBytes) {
          store_count += store_byte(file, offset) ? 1 : 0;
        }
        EXPECT_THAT(sync_file(file), Succeeds());
      });
    }
    run_thread();
    for (size_t index = 0; index < kFileCount; ++index) {
      const std::string content = remote_.read_file(get_path(index)).value();
      store_count -= std::ranges::count(content, 's');
      EXPECT_EQ(std::ranges::count(content, success_flags[index].value() ? '\0' : 'w'), 0);
    }
    EXPECT_EQ(store_count, 0);
  }

  // The page at `page_offset` is the only stored one, and is dirty during a write of the file.
  void check_refused_overwrite(int call_number, uint64_t page_offset) {
    const uint64_t size_bytes = page_offset + kBlockBytes;
    const File& file = add_sparse_file(size_bytes, page_offset, std::string(kPageBytes, 'o'));
    fill_file_system();
    std::string expected = remote_.read_file(get_path(0)).value();
    expected[page_offset] = 's';
    run_thread([&] {
      machine_.scheduler.get_current_thread().write_call_number = call_number;
      ASSERT_TRUE(store_byte(file, page_offset));
      EXPECT_THAT(write_file(file, 0, std::string(size_bytes, 'w')),
                  FailsWith(std::errc::no_space_on_device));
      ASSERT_OK(sync_file(file));
    });
    EXPECT_TRUE(remote_.read_file(get_path(0)) == expected);
  }

  // Writes `size_bytes` at offset 0 of a file whose only stored page is at `kBlockBytes`, and
  // stores to that page after the copy. Exactly the returned count must have the data of the write.
  void check_store_during_write(int call_number, uint64_t size_bytes) {
    const File& file = add_sparse_file(kMiB, kBlockBytes, std::string(kPageBytes, 'o'));
    fill_file_system();
    std::string expected = remote_.read_file(get_path(0)).value();
    uint64_t written_bytes = 0;
    start_thread([&] {
      machine_.scheduler.get_current_thread().write_call_number = call_number;
      std::ignore = write_file(file, 0, std::string(size_bytes, 'w'), written_bytes);
    });
    run_thread([&] {
      machine_.scheduler.wait_until("copy", [&] { return !file.get_inode().pages.empty(); });
      ASSERT_TRUE(store_byte(file, kBlockBytes));
    });
    run_thread([&] { ASSERT_OK(sync_file(file)); });
    expected.replace(0, written_bytes, written_bytes, 'w')[kBlockBytes] = 's';
    const std::string actual = remote_.read_file(get_path(0)).value();
    EXPECT_EQ(std::ranges::count(actual, 'w'), std::ranges::count(expected, 'w'));
    EXPECT_TRUE(actual == expected);
  }

  // An asynchronous write has `part_count` requests, and a store follows the copy of each last
  // page. Exactly the returned count must have the data of the write.
  void check_store_to_each_part(uint64_t part_count, const Task& during_write = [] {}) {
    const File& file = add_sparse_file(part_count * kMiB);
    for (uint64_t end_offset = kMiB; end_offset <= part_count * kMiB; end_offset += kMiB) {
      ASSERT_OK(remote_.write_file(get_path(0), end_offset - 1, "o"));
    }
    fill_file_system();
    uint64_t written_bytes = 0;
    bool has_returned = false;
    start_thread([&] {
      machine_.scheduler.get_current_thread().write_call_number = SYS_io_uring_enter;
      std::ignore = write_file(file, 0, std::string(part_count * kMiB, 'w'), written_bytes);
      has_returned = true;
    });
    start_thread([&] {
      // With free space, the call can return before the stores to its last parts.
      for (uint64_t offset = kMiB - 1; !has_returned || offset < written_bytes; offset += kMiB) {
        machine_.scheduler.wait_until("copy", [&] {
          return has_returned || file.get_inode().pages.contains(offset / kPageBytes);
        });
        ASSERT_TRUE((has_returned && offset >= written_bytes) || store_byte(file, offset));
      }
      ASSERT_OK(sync_file(file));
    });
    during_write();
    run_thread();
    EXPECT_GE(written_bytes, 3 * kMiB);
    EXPECT_EQ(std::ranges::count(remote_.read_file(get_path(0)).value(), 'w'),
              written_bytes - (written_bytes / kMiB));
  }

  uint64_t capacity_bytes_;
  SimulatedCluster cluster_{{.server_count = 1,
                             .shard_count = 1,
                             .edge_count = 0,
                             .capacity_bytes = capacity_bytes_,
                             .wan_link = {.latency = 100us}}};
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  SimulatedMount mount_{
      cluster_, 0, {.kernel_version = GetParam(), .reclaim_interval = 100s}, history_};
  Machine& machine_ = mount_.get_machine();
  std::deque<File> files_;
  uint64_t thread_count_ = 0;
};

TEST_P(FullFileSystem, NoStoreBesideARefusedWriteIsLost) {
  check_stores_to_refused_writes(SYS_pwrite64);
}

TEST_P(FullFileSystem, NoStoreBesideARefusedAsynchronousWriteIsLost) {
  check_stores_to_refused_writes(SYS_io_uring_enter);
}

// After a failed WRITE, its pages stay mapped until the daemon has dropped them.
TEST_P(FullFileSystem, ARefusedWriteLeavesNoPageForALaterStore) {
  const File& file = add_sparse_file(kMiB);
  fill_file_system();
  run_thread([&] {
    EXPECT_THAT(write_file(file, 0, std::string(kMiB, 'w')),
                FailsWith(std::errc::no_space_on_device));
    EXPECT_EQ(file.get_inode().pages.size(), 0);
    EXPECT_FALSE(store_byte(file, 0));
  });
}

TEST_P(FullFileSystem, AWriteThatIsRefusedForTheTailOfABlockChangesNoDirtyPage) {
  check_refused_overwrite(SYS_pwrite64, /*page_offset=*/0);
}

TEST_P(FullFileSystem, ASplicedWriteThatIsRefusedForAHoleChangesNoDirtyPage) {
  check_refused_overwrite(SYS_splice, /*page_offset=*/kBlockBytes);
}

TEST_P(FullFileSystem, TheRefusedSecondPartOfAnAsynchronousWriteChangesNoDirtyPage) {
  constexpr uint64_t kPageOffset = (2 * kMiB) - kBlockBytes;
  const File& file = add_sparse_file(2 * kMiB, kPageOffset, std::string(kPageBytes, 'o'));
  fill_file_system(/*free_bytes=*/3 * kMiB / 2);
  run_thread([&] {
    machine_.scheduler.get_current_thread().write_call_number = SYS_io_uring_enter;
    ASSERT_OK(write_file(file, kPageOffset, "o"));  // Its recall of a grant would drop the page.
    ASSERT_TRUE(store_byte(file, kPageOffset));
    EXPECT_THAT(write_file(file, 0, std::string(2 * kMiB, 'w')),
                FailsWith(std::errc::no_space_on_device));
    ASSERT_OK(sync_file(file));
  });
  EXPECT_EQ(std::ranges::count(remote_.read_file(get_path(0)).value(), 'w'), kMiB);
}

TEST_P(FullFileSystem, ASplicedWriteBesideAStoreChangesOnlyItsCount) {
  check_store_during_write(SYS_splice, 2 * kBlockBytes);
}

TEST_P(FullFileSystem, AnAsynchronousWriteWithALockedPageBesideAStoreChangesOnlyItsCount) {
  check_store_during_write(SYS_io_uring_enter, (2 * kBlockBytes) + 1);
}

// The store dirties the partial last page between the announcement and the copy.
TEST_P(FullFileSystem, AnAsynchronousWriteIntoAFilledLastPageChangesOnlyItsCount) {
  const File& file = add_sparse_file(kMiB, kBlockBytes, std::string(kBlockBytes, 'o'));
  fill_file_system();
  std::string expected = remote_.read_file(get_path(0)).value();
  const uint64_t admission_count = get_probe_counter("fuse.unreserved_write_admitted");
  uint64_t written_bytes = 0;
  Thread* writer = nullptr;
  start_thread([&] {
    writer = &machine_.scheduler.get_current_thread();
    writer->write_call_number = SYS_io_uring_enter;
    std::ignore = write_file(file, 0, std::string(kBlockBytes + 8, 'w'), written_bytes);
  });
  run_thread([&] {
    machine_.scheduler.wait_until("admission", [&] {
      const bool is_admitted =
          get_probe_counter("fuse.unreserved_write_admitted") != admission_count;
      if (is_admitted) {
        writer->scheduling_delay = 300ms;  // The reply to its GETXATTR has not woken it yet.
      }
      return is_admitted;
    });
    ASSERT_TRUE(store_byte(file, kBlockBytes + 8));
    EXPECT_FALSE(file.get_inode().pages.contains(0));
  });
  run_thread([&] { ASSERT_OK(sync_file(file)); });
  expected.replace(0, written_bytes, written_bytes, 'w')[kBlockBytes + 8] = 's';
  EXPECT_TRUE(remote_.read_file(get_path(0)) == expected);
}

TEST_P(FullFileSystem, AnAsynchronousWriteOfThreePartsBesideStoresChangesOnlyItsCount) {
  check_store_to_each_part(3);
}

// The deletion of "/d/spare" frees more than the overdraft.
class FullFileSystemWithSpareFile : public FullFileSystem {
 protected:
  static constexpr uint64_t kSpareBytes = 16 * kMiB;

  FullFileSystemWithSpareFile() : FullFileSystem(kSpareBytes + (4 * kMiB)) {}
};
INSTANTIATE_TEST_SUITE_P(KernelVersion, FullFileSystemWithSpareFile,
                         testing::Values(kOldestVersion, kPruneVersion));

// The write waits for space. Meanwhile a recall of its file must neither wait nor end the session.
TEST_P(FullFileSystemWithSpareFile, AnAsynchronousWriteBeyondTheOverdraftChangesOnlyItsCount) {
  ASSERT_OK(remote_.create_file("/d/spare", std::string(kSpareBytes, 's')));
  check_store_to_each_part(12, [&] {
    cluster_.run_for(60s);
    EXPECT_LT(std::ranges::count(remote_.read_file(get_path(0)).value(), 'w'), 8 * kMiB);
    cluster_.run_for(60s);
    EXPECT_GT(get_probe_counter("fuse.exposed_write_waits_for_space"), 0);
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(files_[0].get_inode().lock.has_writer()) << "bug 651",
                            "bug 651");
    ASSERT_OK(remote_.set_attributes("/d/spare", {.size_bytes = 0}));
  });
}

TEST_P(FullFileSystem, AnAsynchronousWriteWithoutStoresUsesNoOverdraft) {
  const File& file = add_sparse_file(kMiB);
  fill_file_system();
  run_thread([&] {
    machine_.scheduler.get_current_thread().write_call_number = SYS_io_uring_enter;
    for (const uint64_t size_bytes : {kBlockBytes, kBlockBytes + 1, kBlockBytes + 2}) {
      ASSERT_OK(read_file(file, kBlockBytes, 1));
      EXPECT_THAT(write_file(file, 0, std::string(size_bytes, 'w')),
                  FailsWith(std::errc::no_space_on_device));
    }
  });
  EXPECT_EQ(std::ranges::count(remote_.read_file(get_path(0)).value(), 'w'), 0);
}

TEST_P(FullFileSystem, AnOverwriteInASparseFileNeedsNoSpace) {
  const File& file = add_sparse_file(kMiB, 0, std::string(kBlockBytes, 'o'));
  fill_file_system();
  for (const int call_number : {SYS_pwrite64, SYS_io_uring_enter}) {
    const std::string data = make_content(kBlockBytes, call_number);
    run_thread([&] {
      machine_.scheduler.get_current_thread().write_call_number = call_number;
      ASSERT_OK(write_file(file, 0, data));
    });
    EXPECT_TRUE(remote_.read_file(get_path(0)).value().starts_with(data));
  }
}

TEST_P(FullFileSystem, AWriteGetsTheSpaceOfItsFilesPagesWithoutAProbe) {
  const File& file = hold_space();
  const uint64_t probe_count = get_probe_counter("fuse.lock_holder_probed");
  run_thread([&] { extend_file(file); });
  EXPECT_EQ(get_probe_counter("fuse.lock_holder_probed"), probe_count);
}

// The write reserves the rest of the previous last block, and then its own. Only one of them fits.
TEST_P(FullFileSystem, AWriteThatReservesTwiceIsRefusedInsteadOfRepeated) {
  const File& file = add_sparse_file(1, 0, "o");
  fill_file_system(/*free_bytes=*/3 * kBlockBytes / 2);
  run_thread([&] {
    EXPECT_THAT(write_file(file, kBlockBytes, std::string(kBlockBytes, 'w')),
                FailsWith(std::errc::no_space_on_device));
  });
}

TEST_P(FullFileSystem, AStoreBesideAWaitingWriteGetsTheSpaceOfCachedHoles) {
  const File& file = hold_space();
  start_thread([&] { extend_file(file); });
  run_thread([&] {
    for (uint64_t index = kHeldBlockCount; index < kHeldBlockCount + 16; ++index) {
      machine_.scheduler.sleep_for(2ms);
      EXPECT_TRUE(store_byte(file, ((index + 1) * kBlockBytes) - 1));
    }
  });
}

TEST_P(FullFileSystem, AMountThatWaitsForSpaceReleasesItsCachedHolesForAnother) {
  const File& file = hold_space();
  start_thread([&] {
    // A release waits until this thread has used its page.
    machine_.scheduler.get_current_thread().scheduling_delay = 300ms;
    ASSERT_TRUE(store_byte(file, kHeldBlockCount * kBlockBytes));
  });
  ASSERT_TRUE(cluster_.get_world().run_until(
      [&] {
        const auto& pages = file.get_inode().pages;
        const auto page = pages.find(kHeldBlockCount * kBlockBytes / kPageBytes);
        return page != pages.end() && page->second->is_valid;
      },
      5s));
  bool is_written = false;
  start_thread([&] {
    while (!is_written) {  // The mount always has a request at the shard.
      mount_.get_client().get_client().run_operation([&](client::Operation& operation) {
        std::ignore = operation.allocate_range(file.get_inode().id, 0, kGiB, {.keeps_size = true});
      });
      machine_.scheduler.sleep_for(500us);
    }
  });
  cluster_.run_for(1ms);
  EXPECT_THAT(remote_.create_file("/d/remote", std::string(kMiB, 'r')), Succeeds());
  is_written = true;
  cluster_.run_for(30s);
}

// The longer last page needs space, so the SETATTR waits while the file has a dirty page. No shard
// has a leader meanwhile, so the session survives.
TEST_P(FullFileSystem, AnExtensionThatWaitsForSpaceSucceedsAfterAnOutageOfAllServers) {
  File& file = add_sparse_file(1, 0, "a");
  fill_file_system();
  run_thread([&] {
    ASSERT_OK(truncate_file(file, 1));  // Acquires the leases for the next GETXATTR.
    ASSERT_TRUE(store_byte(file, 0));
  });
  cluster_.crash_all_servers();
  start_thread([&] {
    machine_.scheduler.get_current_thread().system_call =
        fmt::format("{} 0 0 0 0 0", SYS_ftruncate);
    EXPECT_THAT(truncate_file(file, kPageBytes), Succeeds());
  });
  cluster_.run_for(3 * cluster_.get_options().lease_duration);
  EXPECT_EQ(thread_count_, 1);
  cluster_.restart_all_servers();
  run_thread();
  EXPECT_EQ(remote_.read_file(get_path(0)), "s" + std::string(kPageBytes - 1, '\0'));
}

// The grant covers each last page at its GETXATTR. The outage starts while the calls wait for the
// locks of their inodes, and together they need more than the grant and the overdraft credit.
TEST_P(FullFileSystem, ExtensionsBeyondTheGrantAndTheCreditSucceedAfterAnOutageOfAllServers) {
  constexpr uint64_t kFileCount = kCapacityBlockCount + (kStoreOverdraftBytes / kBlockBytes) + 8;
  while (files_.size() < kFileCount) {
    add_sparse_file(1, 0, "a");
  }
  run_thread([&] {
    ASSERT_OK(write_file(files_[0], 1, "b"));  // Acquires a grant.
    for (const File& file : files_) {
      ASSERT_OK(truncate_file(file, 1));  // Acquires the leases for the next GETXATTR.
      ASSERT_OK(sync_file(file));
      ASSERT_TRUE(store_byte(file, 0));
    }
  });
  int error_count = 0;
  bool has_outage_ended = false;  // Only then can the shard refuse the space.
  for (const File& file : files_) {
    start_thread([&] {
      const Semaphore::Guard lock(machine_.scheduler, file.get_inode().lock, /*is_exclusive=*/true);
      machine_.scheduler.sleep_for(1s);
    });
    start_thread([&] {
      machine_.scheduler.sleep_for(1ms);
      machine_.scheduler.get_current_thread().system_call =
          fmt::format("{} 0 0 0 0 0", SYS_ftruncate);
      const Result<void> result = truncate_file(file, kBlockBytes);
      if (!result && !(has_outage_ended && result.error().code == std::errc::no_space_on_device)) {
        ++error_count;
      }
    });
  }
  cluster_.run_for(500ms);
  cluster_.crash_all_servers();
  cluster_.run_for(3 * cluster_.get_options().lease_duration);
  has_outage_ended = true;
  cluster_.restart_all_servers();
  run_thread();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(error_count, 0) << "bug 1090", "bug 1090");
}

INSTANTIATE_TEST_SUITE_P(KernelVersion, FullFileSystem,
                         testing::Values(kOldestVersion, kPruneVersion));

}  // namespace
}  // namespace epochfs::kernel_model
