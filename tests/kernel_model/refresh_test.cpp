// Fixed orders of events around a page job or a refresh of the kernel's attributes.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <chrono>

#include "client/client_fixture.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kCallerThreadId = 1;
constexpr pid_t kDaemonThreadId = 2;
constexpr pid_t kWriterThreadId = 3;

// Completes no effect by itself.
class RecordingKernel final : public Kernel {
 public:
  struct Refresh {
    KernelAttributes expected;
    AttributeCallback on_done;
    Task on_returned;
  };

  void refresh_attributes(InodeId, pid_t, const KernelAttributes& expected,
                          AttributeCallback on_done, Task on_returned) override {
    refreshes.push_back({expected, std::move(on_done), std::move(on_returned)});
  }
  void raise_size(InodeId, uint64_t, Task) override {}
  void invalidate_inode(InodeId) override {}
  void invalidate_inodes(std::vector<InodeId>, std::vector<pid_t>, InodeListCallback) override {}
  void invalidate_pages(InodeId, std::vector<ByteRange> ranges, bool, std::vector<pid_t>,
                        Task on_done) override {
    last_page_range = ranges.empty() ? last_page_range : ranges.back();
    page_jobs.push_back(std::move(on_done));
  }
  void write_back_pages(InodeId, std::function<void(bool)>) override {}
  void read_cached_data(InodeId /*inode_id*/, ByteRange /*range*/,
                        std::vector<pid_t> /*thread_ids*/, DataCallback /*on_done*/) override {}
  void expire_names(InodeId, std::vector<std::string>, Task) override {}
  void drop_names(uint64_t, std::vector<std::string>, Task) override {}
  std::function<bool()> pass_inode_lock(InodeId, Task) override {
    return [] { return true; };
  }
  void release_inodes(std::vector<UnusedInode>) override {}
  void look_up_path(std::string, PathCallback) override {}
  void read_arguments(const SystemCall&, PathListCallback) override {}
  void run_inspection(Task work, Task) override { inspections.push_back(std::move(work)); }
  void look_up_arguments(const SystemCall&, std::function<void(bool)>) override {}
  [[nodiscard]] std::set<std::filesystem::path> list_mount_point_paths() const override {
    return {};
  }
  [[nodiscard]] uint64_t get_node_id(InodeId inode_id) const override { return inode_id; }
  [[nodiscard]] bool has_direct_mappings() const override { return false; }
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override {
    return thread_id == kDaemonThreadId;
  }
  [[nodiscard]] bool is_opening_file(pid_t) const override { return false; }
  [[nodiscard]] bool is_checking_permission(pid_t) const override { return false; }
  [[nodiscard]] SystemCall read_system_call(pid_t thread_id) const override {
    inspected_thread_ids.push_back(thread_id);
    return {};
  }

  mutable std::vector<pid_t> inspected_thread_ids;
  std::vector<Refresh> refreshes;
  std::vector<Task> page_jobs;
  ByteRange last_page_range;
  std::vector<Task> inspections;
};

class EventOrder : public testing::Test {
 protected:
  void SetUp() override {
    coherence_.attach_client(writer_.get_client(), [](const RequestPointer&, std::errc) {});
    const InodeId directory_id = writer_.get_attributes("/d").value().inode_id;
    ASSERT_TRUE(writer_.run_attempt([&](client::Operation& operation) {
      return coherence_.get_names().look_up_entry(*start_request(kCallerThreadId), operation,
                                                  directory_id, "file");
    }));
  }

  RequestPointer start_request(pid_t thread_id, const RequestArguments& arguments = {}) {
    auto request = std::make_shared<Request>();
    static_cast<RequestArguments&>(*request) = arguments;
    request->thread_id = thread_id;
    coherence_.get_requests().start_request(*request);
    return request;
  }

  // A fill needs the system call of `thread_id`, which may be in execve and wait for a FLUSH. So
  // only an inspection may read it, outside the lock of the handlers.
  void check_fill_defers_inspection(const OpenMode& mode, pid_t thread_id) {
    kernel_.inspected_thread_ids.clear();
    const RequestPointer fill =
        start_request(kCallerThreadId, {RequestKind::kPageFill, file_id_, {0, 4 * kKiB}});
    const auto read_page = [&](client::Operation& operation) {
      return coherence_.get_pages().read_data(*fill, operation, mode);
    };
    EXPECT_THAT(writer_.run_attempt(read_page), FailsWith(kPostponed));
    ASSERT_THAT(kernel_.inspected_thread_ids, testing::IsEmpty());
    ASSERT_EQ(kernel_.inspections.size(), 1);
    kernel_.inspections.back()();
    EXPECT_EQ(kernel_.inspected_thread_ids, std::vector{thread_id});
  }

  SimulatedCluster cluster_;
  TestClient& writer_ = add_writer(cluster_, "/d");
  InodeId file_id_ = writer_.create_file("/d/file").value();
  RecordingKernel kernel_;
  Coherence coherence_{writer_.get_process(), kernel_, {}};
};

// The second thread can apply its reply first. It then sleeps on a page, and would start the
// timeout after the expiry of the name.
TEST_F(EventOrder, NeitherOfTwoLookupsOfAChangedOpenFileGetsATimeout) {
  const InodeId directory_id = writer_.get_attributes("/d").value().inode_id;
  coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDONLY);
  ASSERT_OK(writer_.set_attributes("/d/file", {.modification_time_ns = 1}));
  for (const pid_t thread_id : {kCallerThreadId, kCallerThreadId + kDaemonThreadId}) {
    const Result<EntryReply> reply = writer_.run_attempt([&](client::Operation& operation) {
      return coherence_.get_names().look_up_entry(*start_request(thread_id), operation,
                                                  directory_id, "file");
    });
    EXPECT_EQ(reply.value().entry_timeout, Duration::zero());
  }
}

// Reading the system call of a thread in execve waits for the daemon's reply to its FLUSH.
TEST_F(EventOrder, ARestartInspectsOnlyItsOwnThread) {
  for (pid_t thread_id = 1; thread_id < 3000; ++thread_id) {
    kernel_.inspected_thread_ids.clear();
    ASSERT_FALSE(
        coherence_.get_names().restart_truncating_open(*start_request(thread_id), file_id_));
    ASSERT_EQ(kernel_.inspected_thread_ids, std::vector{thread_id});
  }
}

TEST_F(EventOrder, AFillOnAFullFileSystemDefersItsInspection) {
  const OpenMode mode = coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDWR);
  coherence_.get_inodes().find_inode(file_id_)->has_refused_pages = true;
  check_fill_defers_inspection(mode, kCallerThreadId);
}

TEST_F(EventOrder, AFillBesideAHolePunchDefersItsInspection) {
  const OpenMode mode = coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDWR);
  const RequestPointer punch =
      start_request(kWriterThreadId, {.kind = RequestKind::kMutation, .file_id = file_id_});
  ASSERT_OK(writer_.run_attempt([&](client::Operation& operation) {
    return coherence_.get_writes().allocate_range(*punch, operation, 0, 4 * kKiB,
                                                  {.is_zeroing = true});
  }));
  check_fill_defers_inspection(mode, kWriterThreadId);
}

TEST_F(EventOrder, AFillBesideACachedWriteDefersItsInspection) {
  const OpenMode mode = coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDWR);
  const RequestPointer announcement = start_request(kWriterThreadId);
  ASSERT_OK(writer_.run_attempt([&](client::Operation& operation) {
    return coherence_.get_writes().announce_write(*announcement, operation, file_id_);
  }));
  ASSERT_OK(writer_.write_file("/d/file", 0, "data"));
  check_fill_defers_inspection(mode, kWriterThreadId);
}

// A recall would wait for that job, and the truncation for the recall.
TEST_F(EventOrder, APageJobStopsWaitingForATruncationWhenTheReservationEnds) {
  const OpenMode mode = coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDWR);
  const RequestPointer fill =
      start_request(kCallerThreadId, {RequestKind::kPageFill, file_id_, {0, 4 * kKiB}});
  ASSERT_OK(writer_.run_attempt([&](client::Operation& operation) {
    return coherence_.get_pages().read_data(*fill, operation, mode);
  }));
  coherence_.get_requests().hold_request(
      *start_request(kCallerThreadId,
                     {.kind = RequestKind::kMutation, .file_id = file_id_, .is_truncation = true}));
  bool is_job_finished = false;
  coherence_.get_pages().drop_pages(file_id_, kAllPages, [&] { is_job_finished = true; });
  for (const size_t job_count : {1, 2}) {  // The invalidation, and the wait for queued requests.
    ASSERT_EQ(kernel_.page_jobs.size(), job_count);
    const Task finish_job = kernel_.page_jobs.back();
    finish_job();
  }
  cluster_.run_for(std::chrono::milliseconds(1));
  ASSERT_FALSE(is_job_finished);
  coherence_.get_writes().close_file(file_id_, mode);
  cluster_.run_for(std::chrono::milliseconds(1));
  EXPECT_TRUE(is_job_finished);
}

// The kernel would pad the short reply with zeros up to its outdated size.
TEST_F(EventOrder, AFillAfterATruncationWaitsForTheNewSizeWhileAnEarlierRefreshHasNotReturned) {
  const auto send_getattr = [&](pid_t thread_id) {
    return writer_.run_attempt([&](client::Operation& operation) {
      return coherence_.get_attributes().get_attributes(*start_request(thread_id), operation,
                                                        file_id_,
                                                        /*has_file_handle=*/true);
    });
  };
  const auto answer_refresh = [&] {
    ASSERT_TRUE(send_getattr(kDaemonThreadId));
    kernel_.refreshes.back().on_done(kernel_.refreshes.back().expected);
  };
  // The kernel does not learn of these changes, as if another mount had made them.
  ASSERT_OK(writer_.write_file("/d/file", 0, "data"));
  ASSERT_FALSE(send_getattr(kCallerThreadId));
  ASSERT_EQ(kernel_.refreshes.size(), 1);
  answer_refresh();
  ASSERT_OK(writer_.set_attributes("/d/file", {.size_bytes = 0}));

  const RequestPointer fill =
      start_request(kCallerThreadId, {RequestKind::kPageFill, file_id_, {0, 4 * kKiB}});
  const auto read_page = [&](client::Operation& operation) {
    return coherence_.get_pages().read_data(*fill, operation, {});
  };
  ASSERT_THAT(writer_.run_attempt(read_page), FailsWith(kPostponed));
  ASSERT_EQ(kernel_.refreshes.size(), 2);
  EXPECT_EQ(kernel_.refreshes.back().expected.size_bytes, 0);
  answer_refresh();
  EXPECT_EQ(writer_.run_attempt(read_page), "");
}

// The append may have locked its last page, so its own job omits that. But the page may be dirty.
TEST_F(EventOrder, AnEarlierDropWaitsForTheLastPageOfAStalledAppend) {
  coherence_.get_writes().open_file(kWriterThreadId, file_id_, O_RDWR);
  ASSERT_OK(writer_.run_attempt([&](client::Operation& operation) {
    return coherence_.get_pages().reserve_pages(operation, file_id_, {0, 8 * kKiB});
  }));
  bool is_dropped = false;
  coherence_.get_pages().drop_pages(file_id_, {0, 8 * kKiB}, [&] { is_dropped = true; });
  const RequestPointer append =
      start_request(kWriterThreadId, {RequestKind::kCachedWrite, file_id_, {100, 5 * kKiB}});
  coherence_.get_pages().drop_unlocked_pages(*append);
  EXPECT_EQ(kernel_.last_page_range.end, 4 * kKiB);
  ByteRange dropped_range;
  while (!is_dropped) {
    ASSERT_THAT(kernel_.page_jobs, testing::Not(testing::IsEmpty()));
    dropped_range = kernel_.last_page_range;
    std::exchange(kernel_.page_jobs, {}).back()();
    cluster_.run_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(dropped_range.end, 8 * kKiB);
}

// linkat of a descriptor uses the kernel's mode without a request.
TEST_F(EventOrder, ADirectWriteRepeatsAnIgnoredRefreshOfItsClearedSetIdBit) {
  ASSERT_OK(writer_.set_attributes("/d/file", {.mode = S_ISUID | 0777U, .size_bytes = 4}));
  const KernelAttributes old_attributes = [&] {
    KernelAttributes& reported = coherence_.get_inodes().find_inode(file_id_)->reported;
    reported.mode = S_ISUID | 0777U;
    reported.size_bytes = 4;
    return reported;
  }();
  coherence_.get_writes().open_file(kWriterThreadId, file_id_, O_WRONLY);
  const RequestPointer write =
      start_request(kWriterThreadId, {RequestKind::kDirectWrite, file_id_, {0, 4}});
  ASSERT_OK(writer_.run_attempt([&](client::Operation& operation) {
    return coherence_.get_writes().write_data(*write, operation, "data",
                                              {.mode_bits_to_clear = S_ISUID});
  }));
  ASSERT_THAT(coherence_.get_writes().prepare_write_reply(*write), FailsWith(kPostponed));
  kernel_.refreshes.at(0).on_done(old_attributes);
  ASSERT_THAT(coherence_.get_writes().prepare_write_reply(*write), FailsWith(kPostponed));
  ASSERT_EQ(kernel_.refreshes.size(), 2);
  EXPECT_EQ(kernel_.refreshes[1].expected.mode, 0777);
  kernel_.refreshes[1].on_done(kernel_.refreshes[1].expected);
  EXPECT_TRUE(coherence_.get_writes().prepare_write_reply(*write));
}

TEST_F(EventOrder, ADirectWriteReturnsOnlyAfterTheKernelHasClearedItsSetIdBit) {
  ASSERT_OK(writer_.set_attributes("/d/file", {.mode = S_ISUID | 0777U, .size_bytes = 4}));
  KernelAttributes& reported = coherence_.get_inodes().find_inode(file_id_)->reported;
  reported.mode = S_ISUID | 0777U;
  reported.size_bytes = 4;
  const KernelAttributes old_attributes = reported;
  coherence_.get_writes().open_file(kWriterThreadId, file_id_, O_WRONLY);
  const RequestPointer write =
      start_request(kWriterThreadId, {RequestKind::kDirectWrite, file_id_, {0, 4}});
  ASSERT_OK(writer_.run_attempt([&](client::Operation& operation) {
    return coherence_.get_writes().write_data(*write, operation, "data",
                                              {.mode_bits_to_clear = S_ISUID});
  }));
  size_t ignored_count = 0;
  while (ignored_count < 20 && !coherence_.get_writes().prepare_write_reply(*write)) {
    kernel_.refreshes.at(ignored_count++).on_done(old_attributes);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ignored_count, 20) << "bug 84", "bug 84");
}

// The caller would truncate the pages at an unknown time, possibly after the next extension.
TEST_F(EventOrder, NoReaderReceivesTheSmallerSizeOfAnUnreachableFile) {
  const auto send_getattr = [&](Request& request) {
    return writer_.run_attempt([&](client::Operation& operation) {
      return coherence_.get_attributes().get_attributes(request, operation, file_id_,
                                                        /*has_file_handle=*/true);
    });
  };
  coherence_.get_inodes().find_inode(file_id_)->reported.size_bytes = 4 * kKiB;
  coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDWR);
  const RequestPointer request = start_request(kCallerThreadId);
  Result<AttributeReply> reply = send_getattr(*request);
  size_t refresh_index = 0;
  while (refresh_index < kernel_.refreshes.size()) {
    ASSERT_LT(refresh_index, 100);
    const RecordingKernel::Refresh refresh = kernel_.refreshes[refresh_index++];
    refresh.on_done(std::nullopt);
    refresh.on_returned();
    cluster_.run_for(std::chrono::seconds(2));
    reply = send_getattr(*request);
  }
  EXPECT_THAT(reply, FailsWith(std::errc{ESTALE}));
}

}  // namespace
}  // namespace epochfs::fuse
