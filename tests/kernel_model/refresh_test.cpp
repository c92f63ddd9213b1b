// Fixed orders of events around a refresh of the kernel's attributes.

#include <gmock/gmock.h>

#include "client/client_fixture.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kCallerThreadId = 1;
constexpr pid_t kDaemonThreadId = 2;

// Completes no effect by itself.
class RecordingKernel final : public Kernel {
 public:
  struct Refresh {
    KernelAttributes expected;
    AttributeCallback on_done;
  };

  void refresh_attributes(InodeId, pid_t, const KernelAttributes& expected,
                          AttributeCallback on_done, Task) override {
    refreshes.push_back({expected, std::move(on_done)});
  }
  void invalidate_inode(const InodeNotification&) override {}
  void invalidate_inodes(std::vector<InodeNotification>, std::vector<pid_t>,
                         InodeListCallback) override {}
  void invalidate_pages(InodeId, std::vector<ByteRange>, bool, std::vector<pid_t>, Task) override {}
  void expire_names(InodeId, std::vector<std::string>, Task) override {}
  void release_inodes(std::vector<UnusedInode>) override {}
  void look_up_path(std::string, PathCallback) override {}
  void look_up_arguments(const SystemCall&, std::function<void(bool)>) override {}
  [[nodiscard]] bool has_direct_mappings() const override { return false; }
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override {
    return thread_id == kDaemonThreadId;
  }
  [[nodiscard]] bool is_checking_permission(pid_t) const override { return false; }
  [[nodiscard]] SystemCall read_system_call(pid_t) const override { return {}; }

  std::vector<Refresh> refreshes;
};

// The kernel would pad the short reply with zeros up to its outdated size.
TEST(Refresh, AFillAfterATruncationWaitsForTheNewSizeWhileAnEarlierRefreshHasNotReturned) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const InodeId directory_id = writer.get_attributes("/d").value().inode_id;
  const InodeId file_id = writer.create_file("/d/file").value();
  RecordingKernel kernel;
  Coherence coherence(writer.get_process(), kernel, {});
  coherence.attach_client(writer.get_client(), [](const RequestPointer&, std::errc) {});
  const auto start_request = [&](pid_t thread_id) {
    auto request = std::make_shared<Request>();
    request->thread_id = thread_id;
    coherence.start_request(*request);
    return request;
  };
  const auto send_getattr = [&](pid_t thread_id) {
    return writer.run_attempt([&](client::Operation& operation) {
      return coherence.get_attributes(*start_request(thread_id), operation, file_id,
                                      /*has_file_handle=*/true);
    });
  };
  const auto answer_refresh = [&] {
    ASSERT_TRUE(send_getattr(kDaemonThreadId));
    kernel.refreshes.back().on_done(kernel.refreshes.back().expected);
  };
  ASSERT_TRUE(writer.run_attempt([&](client::Operation& operation) {
    return coherence.look_up_entry(*start_request(kCallerThreadId), operation, directory_id,
                                   "file");
  }));
  // The kernel does not learn of these changes, as if another mount had made them.
  ASSERT_OK(writer.write_file("/d/file", 0, "data"));
  ASSERT_FALSE(send_getattr(kCallerThreadId));
  ASSERT_EQ(kernel.refreshes.size(), 1);
  answer_refresh();
  ASSERT_OK(writer.set_attributes("/d/file", {.size_bytes = 0}));

  const RequestPointer fill = start_request(kCallerThreadId);
  fill->kind = RequestKind::kPageFill;
  fill->file_id = file_id;
  fill->range = {0, 4 * kKiB};
  const auto read_page = [&](client::Operation& operation) {
    return coherence.read_data(*fill, operation, {});
  };
  ASSERT_THAT(writer.run_attempt(read_page), FailsWith(kPostponed));
  ASSERT_EQ(kernel.refreshes.size(), 2);
  EXPECT_EQ(kernel.refreshes.back().expected.size_bytes, 0);
  answer_refresh();
  EXPECT_EQ(writer.run_attempt(read_page), "");
}

}  // namespace
}  // namespace epochfs::fuse
