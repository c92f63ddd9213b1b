// Two mounts append to one log through the page cache, beside mapped stores and reads.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "client/client_fixture.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/simulated_mount.h"

namespace epochfs::kernel_model {
namespace {

using namespace std::chrono_literals;

// A record repeats one unit. A store changes only the last byte of a unit, which is its flag.
constexpr uint64_t kUnitBytes = 16;
constexpr char kClearFlag = '-';
constexpr char kSetFlag = '+';
constexpr int kAppendCount = 12;  // Of each mount.

std::string clear_flags(std::string content) {
  std::ranges::replace(content, kSetFlag, kClearFlag);
  return content;
}

class SharedLogSimulation {
 public:
  explicit SharedLogSimulation(uint64_t seed)
      : random_(~seed),
        cluster_(
            {.seed = seed, .wan_link = {.latency = draw_one_of<Duration>(random_, {100us, 1ms})}}) {
    for (uint32_t index = 0; index < 2; ++index) {
      mounts_.emplace_back(cluster_, index, draw_mount_options(), history_);
    }
  }

  void run_programs() {
    ASSERT_OK(remote_.create_file("/d/log", std::string(kUnitBytes, kClearFlag)));
    for (SimulatedMount& mount : mounts_) {
      start_program(mount, O_RDWR, [this](File& file, Thread& thread) { set_flags(file, thread); });
      ++appender_count_;
      start_program(mount, O_RDWR, [this](File& file, Thread& thread) {
        append_records(file, thread);
        --appender_count_;
      });
      start_program(mount, O_RDONLY,
                    [this](File& file, Thread& thread) { follow_log(file, thread); });
    }
    for (SimulatedMount& mount : mounts_) {
      Machine& machine = mount.get_machine();
      ASSERT_TRUE(cluster_.get_world().run_until([&] { return program_count_ == 0; }, 3600s))
          << machine.scheduler.describe_threads();
      ASSERT_TRUE(cluster_.get_world().run_until(
          [&] {
            mount.drop_dentries();
            return !machine.scheduler.has_threads() && !machine.connection.has_requests();
          },
          60s));
      EXPECT_THAT(mount.check_losses(/*may_end_session=*/false), Succeeds());
    }
  }

  void check_log() {
    const std::string content = clear_flags(remote_.read_file("/d/log").value());
    uint64_t size_bytes = kUnitBytes;
    for (const std::string& record : records_) {
      EXPECT_TRUE(content.find(record) != std::string::npos)
          << "lost record " << record.substr(0, kUnitBytes);
      size_bytes += record.size();
    }
    EXPECT_EQ(content.size(), size_bytes);
    EXPECT_FALSE(records_.empty());
    for (const std::string& read_content : read_contents_) {
      EXPECT_TRUE(content.starts_with(clear_flags(read_content))) << "wrong read";
    }
  }

 private:
  MountOptions draw_mount_options() {
    return {
        .kernel_version = draw_one_of(random_, {kOldestVersion, kFastCreateVersion, kPruneVersion}),
        .scheduler = {.preemption_percent = 30,
                      .starvation_percent = draw_one_of(random_, {2U, 10U, 30U}),
                      .max_starvation = draw_one_of<Duration>(random_, {20ms, 700ms, 2s})},
        .coherence = {.page_bytes = kPageBytes},
        .reclaim_interval = draw_one_of<Duration>(random_, {20ms, 1s})};
  }

  void start_program(SimulatedMount& mount, int flags,
                     const std::function<void(File&, Thread&)>& body) {
    ++program_count_;
    Machine& machine = mount.get_machine();
    machine.scheduler.start_thread("program", [=, this, &machine] {
      {
        machine.scheduler.sleep_for(random_.draw_duration(1us, 20ms));
        File file = open_file(machine, "d/log", flags).value();
        body(file, machine.scheduler.get_current_thread());
        EXPECT_THAT(flush_file(file), Succeeds());
      }
      --program_count_;
    });
  }

  void sleep_briefly(const File& file) {
    file.get_inode().machine.scheduler.sleep_for(random_.draw_duration(1us, 20ms));
  }

  static void set_call(Thread& thread, int number) {
    thread.system_call = fmt::format("{} 0 0 0 0 0", number);
  }

  void append_records(File& file, Thread& thread) {
    thread.interface = draw_one_of(
        random_, {CallInterface::kNative, CallInterface::k32Bit, CallInterface::kIoUring});
    // This lets a store and its write-back precede the WRITE.
    thread.after_copy = [&] { sleep_briefly(file); };
    file.handle->info.flags |= O_APPEND;
    for (int index = 0; index < kAppendCount; ++index) {
      const std::string unit = fmt::format("{:010}:{:04}{}", thread.id, index, kClearFlag);
      std::string record;
      for (int count = draw_one_of(random_, {2, 8, 256, 313}); count != 0; --count) {
        record += unit;
      }
      set_call(thread, SYS_pwrite64);
      uint64_t written_bytes = 0;
      const Result<void> result = write_file(file, 0, record, written_bytes);
      EXPECT_TRUE(result || result.error().code == std::errc::interrupted)
          << result.error().message;
      if (written_bytes != 0) {
        records_.push_back(record.substr(0, written_bytes));
      }
      set_call(thread, SYS_fsync);
      EXPECT_THAT(sync_file(file), Succeeds());
      sleep_briefly(file);
    }
  }

  void set_flags(File& file, Thread& thread) {
    while (appender_count_ != 0) {
      set_call(thread, SYS_fstat);
      const uint64_t page_index = (stat_file(file).value().st_size - 1) / kPageBytes;
      ASSERT_OK(map_file(file));
      for (int count = 0; count < 4; ++count) {
        thread.system_call = "-1 1 1";  // A page fault.
        const Result<PagePointer> page = access_mapping(file, page_index, /*is_store=*/true);
        EXPECT_THAT(page, Succeeds());
        if (page) {
          (*page)->data[kUnitBytes - 1] = kSetFlag;
        }
        sleep_briefly(file);
      }
      set_call(thread, SYS_munmap);
      unmap_file(file);
    }
  }

  void follow_log(const File& file, Thread& thread) {
    std::string content;
    std::set<pid_t>& padding_reader_ids = file.get_inode().padding_reader_ids;
    while (appender_count_ != 0) {
      set_call(thread, SYS_pread64);
      const Result<std::string> data = read_file(file, content.size(), kMiB);
      EXPECT_THAT(data, Succeeds());
      if (padding_reader_ids.erase(thread.id) == 0) {  // Bug 410.
        content += data.value_or("");
      }
      sleep_briefly(file);
    }
    read_contents_.push_back(content);
  }

  SeededRandom random_;
  SimulatedCluster cluster_;
  TestClient& remote_ = add_writer(cluster_, "/d");
  History history_;
  std::deque<SimulatedMount> mounts_;
  int program_count_ = 0;
  int appender_count_ = 0;
  std::vector<std::string> records_;
  std::vector<std::string> read_contents_;
};

class SharedLog : public testing::TestWithParam<uint64_t> {};

TEST_P(SharedLog, KeepsEachRecordBesideMappedStores) {
  SharedLogSimulation simulation(GetParam());
  ASSERT_NO_FATAL_FAILURE(simulation.run_programs());
  simulation.check_log();
}

INSTANTIATE_TEST_SUITE_P(Seed, SharedLog, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace epochfs::kernel_model
