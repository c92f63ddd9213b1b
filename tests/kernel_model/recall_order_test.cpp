// Fixed orders of events in the drain and the invalidation of a recall.

#include <fcntl.h>
#include <gmock/gmock.h>

#include <chrono>

#include "client/client_fixture.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

constexpr pid_t kOtherThreadId = 2;
constexpr pid_t kCallerThreadId = 1;

// Every lock stays held, and the test completes each invalidate_inodes.
class BlockedKernel final : public Kernel {
 public:
  void invalidate_inode(InodeId) override {}
  void invalidate_inodes(std::vector<InodeId>, std::vector<pid_t>,
                         InodeListCallback on_done) override {
    inode_jobs.push_back(std::move(on_done));
  }
  void invalidate_pages(InodeId, std::vector<ByteRange>, bool, std::vector<pid_t>, Task) override {}
  void write_back_pages(InodeId, std::function<void(bool)>) override {}
  void read_cached_data(InodeId, ByteRange, std::vector<pid_t>, DataCallback) override {}
  void expire_names(InodeId, std::vector<std::string>, Task) override {}
  void drop_names(uint64_t, std::vector<std::string>, Task) override {}
  std::function<bool()> pass_inode_lock(InodeId, Task) override {
    return [] { return true; };
  }
  void release_inodes(std::vector<UnusedInode>) override {}
  void raise_size(InodeId, uint64_t, Task) override {}
  void refresh_attributes(InodeId, pid_t, const KernelAttributes&, AttributeCallback,
                          Task) override {}
  void look_up_path(std::string, PathCallback) override {}
  void read_arguments(const SystemCall&, PathListCallback) override {}
  void look_up_arguments(const SystemCall&, std::function<void(bool)>) override {}
  void run_inspection(Task, Task) override {}
  [[nodiscard]] std::set<std::filesystem::path> list_mount_point_paths() const override {
    return {};
  }
  [[nodiscard]] uint64_t get_node_id(InodeId inode_id) const override { return inode_id; }
  [[nodiscard]] bool has_direct_mappings() const override { return false; }
  [[nodiscard]] bool is_own_thread(pid_t) const override { return false; }
  [[nodiscard]] bool is_opening_file(pid_t) const override { return false; }
  [[nodiscard]] bool is_checking_permission(pid_t) const override { return false; }
  [[nodiscard]] SystemCall read_system_call(pid_t) const override { return {}; }

  std::vector<InodeListCallback> inode_jobs;
};

class RecallOrder : public testing::Test {
 protected:
  void SetUp() override {
    coherence_.attach_client(writer_.get_client(), [](const RequestPointer&, std::errc) {});
    look_up_entry(kCallerThreadId, kRootInodeId, "d");
  }

  RequestPointer start_request(pid_t thread_id, const RequestArguments& arguments = {}) {
    auto request = std::make_shared<Request>();
    static_cast<RequestArguments&>(*request) = arguments;
    request->thread_id = thread_id;
    coherence_.get_requests().start_request(*request);
    return request;
  }

  void look_up_entry(pid_t thread_id, InodeId parent_id, std::string_view name) {
    ASSERT_TRUE(writer_.run_attempt([&](client::Operation& operation) {
      return coherence_.get_names().look_up_entry(*start_request(thread_id), operation, parent_id,
                                                  name);
    }));
  }

  // Recalls one key of the file for each of `positions`, while the holder of the directory's lock
  // waits for a lease. The kernel does not have the inode at the first notification.
  void recall_missing_file(const std::vector<uint64_t>& positions) {
    const RequestPointer lock_holder = start_request(kOtherThreadId);
    coherence_.get_requests().hold_request(*lock_holder);
    for (const uint64_t position : positions) {
      coherence_.invalidate_ranges({make_key_range(file_id_, position)},
                                   [this] { ++release_count_; });
    }
    std::exchange(kernel_.inode_jobs, {}).at(0)({file_id_});
    cluster_.run_for(100ms);
    ASSERT_EQ(release_count_, 1);
    coherence_.get_requests().finish_request(*lock_holder, {});
  }

  // Returns whether the GETATTR of the directory is answered within 3 s.
  bool can_pass_fence() {
    const RequestPointer request = start_request(kOtherThreadId);
    for (Duration duration{}; duration < 3s; duration += 2ms) {
      if (writer_.run_attempt([&](client::Operation& operation) {
            return coherence_.get_attributes().get_attributes(*request, operation, directory_id_,
                                                              /*has_file_handle=*/false);
          })) {
        return true;
      }
      cluster_.run_for(2ms);
    }
    return false;
  }

  SimulatedCluster cluster_;
  TestClient& writer_ = add_writer(cluster_, "/d");
  InodeId directory_id_ = writer_.get_attributes("/d").value().inode_id;
  InodeId file_id_ = writer_.create_file("/d/file").value();
  BlockedKernel kernel_;
  Coherence coherence_{writer_.get_process(), kernel_, {}};
  int release_count_ = 0;
};

// The grant for a fill without a lease can depend on the recall.
TEST_F(RecallOrder, ADrainWaitsForAStarvedFillOnlyIfThatHasItsLease) {
  const RequestPointer fill =
      start_request(kCallerThreadId, {RequestKind::kPageFill, file_id_, {0, 4 * kKiB}});
  coherence_.get_requests().hold_request(*fill);
  fill->missed_lease_count = 2;
  fill->waits_for_client = true;
  for (const bool has_lease : {false, true}) {
    fill->is_loading = has_lease;
    release_count_ = 0;
    ASSERT_TRUE(
        coherence_.write_back_ranges({make_object_range(file_id_)}, [this] { ++release_count_; }));
    cluster_.run_for(100ms);
    for (const Kernel::InodeListCallback& on_done : std::exchange(kernel_.inode_jobs, {})) {
      on_done({});
    }
    EXPECT_EQ(release_count_, has_lease ? 0 : 1);
  }
}

// Such a fill is not loading, because it downloads its blocks before it reserves its pages.
TEST_F(RecallOrder, ADrainWaitsForAStarvedFillOfAMappableFileWithoutAReservation) {
  look_up_entry(kCallerThreadId, directory_id_, "file");
  ASSERT_TRUE(coherence_.get_writes().open_file(kCallerThreadId, file_id_, O_RDWR).is_mappable);
  const RequestPointer fill =
      start_request(kCallerThreadId, {RequestKind::kPageFill, file_id_, {0, 4 * kKiB}});
  coherence_.get_requests().hold_request(*fill);
  fill->missed_lease_count = 2;
  fill->waits_for_client = true;
  ASSERT_TRUE(
      coherence_.write_back_ranges({make_object_range(file_id_)}, [this] { ++release_count_; }));
  for (const int expected_release_count : {0, 1}) {  // The timeout of the wait is 1 s.
    cluster_.run_for(600ms);
    for (const Kernel::InodeListCallback& on_done : std::exchange(kernel_.inode_jobs, {})) {
      on_done({});
    }
    EXPECT_EQ(release_count_, expected_release_count);
  }
}

TEST_F(RecallOrder, ADrainWaitsForTheThreadScanOfAStarvedFill) {
  const RequestPointer fill =
      start_request(kCallerThreadId, {RequestKind::kPageFill, file_id_, {0, 4 * kKiB}});
  coherence_.get_requests().hold_request(*fill);
  fill->missed_lease_count = 2;
  ASSERT_TRUE(
      coherence_.write_back_ranges({make_object_range(file_id_)}, [this] { ++release_count_; }));
  for (const bool is_scanning_threads : {true, false}) {
    fill->is_scanning_threads = is_scanning_threads;
    cluster_.run_for(3s);
    for (const Kernel::InodeListCallback& on_done : std::exchange(kernel_.inode_jobs, {})) {
      on_done({});
    }
    EXPECT_EQ(release_count_, is_scanning_threads ? 0 : 1);
  }
}

TEST_F(RecallOrder, APathWalkWaitsIfTheNameOfAMissingInodeHasATimeout) {
  look_up_entry(kCallerThreadId, directory_id_, "file");
  recall_missing_file({kStatusPosition});
  EXPECT_FALSE(can_pass_fence());
}

TEST_F(RecallOrder, APathWalkWaitsIfALaterRecallHasYetToExpireThatName) {
  look_up_entry(kCallerThreadId, directory_id_, "file");
  recall_missing_file({kStatusPosition, kAccessPosition});
  EXPECT_FALSE(can_pass_fence());
}

}  // namespace
}  // namespace epochfs::fuse
