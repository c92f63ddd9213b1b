#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "client/client.h"
#include "fuse/coherence/coherence.h"
#include "fuse/handlers/listing_offsets.h"
#include "fuse/handlers/process_checks.h"
#include "fuse/handlers/request_runner.h"
#include "fuse/handlers/save_replier.h"
#include "fuse/handlers/write_back_queue.h"
#include "fuse/transport/fuse_channel.h"
#include "fuse/transport/libfuse.h"
#include "fuse/transport/page_expiry.h"
#include "fuse/transport/retained_mount.h"
#include "model/range_map.h"

namespace epochfs::fuse {

struct FuseAdapterOptions {
  bool is_close_durable = true;
  bool is_unmount_durable = true;  // Otherwise an unmount waits only for the write-backs.
  bool may_poll = false;           // See SaveReplier.
  std::string state_path;          // A private directory; see WriteBackQueue.
  uint64_t max_open_file_count = UINT64_MAX;
  PageExpiry* page_expiry = nullptr;  // Optional. Must outlive the adapter.
  CoherenceOptions coherence;
  std::function<Result<void>(pid_t, uid_t, int socket)> adopt_control_socket{};  // Thread-safe.
  // See mount::UnmountHookGate.
  std::function<void(const std::function<void(Task on_replied)>&)> handle_hook_flush =
      [](const auto& serve_flush) { serve_flush(nullptr); };
  std::function<bool(Task)> defer_change = [](const Task&) { return false; };
};

struct OpenFile {
  InodeId inode_id = 0;
  uint64_t discard_count = 0;          // Client::get_discard_count() when it was opened.
  uint64_t change_count = 0;           // KernelInode::change_count when it was opened.
  uint64_t lost_write_back_count = 0;  // WriteCoherence::get_lost_write_back_count() at that time.
  OpenMode mode;
  uint64_t node_id = 0;
  pid_t opener_thread_id = 0;
  bool may_change_file = false;  // Otherwise its close saves nothing.
  bool may_unlock_soon = false;  // It has had a FLUSH, so a RELEASE that unlocks may be in transit.
  // It may be only in the file table of an io_uring, whose close sends no FLUSH.
  bool may_lack_flush = false;
  pid_t user_thread_id = 0;  // The last of its callers that is known to be no io_uring worker.
  // The offset of its descriptor after its last append, if that had an outdated size.
  std::optional<uint64_t> wrong_offset;
  RangeMap<bool> io_uring_ranges;                 // By inode and offset; see record_io_uring_write.
  std::shared_ptr<RetainedMount> retained_mount;  // Optional.
};

// The state that the request handlers share, and the steps that they have in common. Follows the
// threading rule of its Runtime.
class FuseAdapter {
 public:
  FuseAdapter(net::ThreadedRuntime& runtime, const FuseChannel& channel, Kernel& kernel,
              const FuseAdapterOptions& options);

  // Must precede the first request. `client` must use get_coherence() as its UpperCache.
  void attach_client(client::Client& client);

  // Returns the handlers, which expect this object in the FuseChannel of their session.
  [[nodiscard]] static fuse_lowlevel_ops make_operations(const CoherenceOptions& options);

  [[nodiscard]] const FuseAdapterOptions& get_options() const { return options_; }
  [[nodiscard]] Runtime& get_runtime() { return runtime_; }
  [[nodiscard]] SaveReplier& get_save_replier() { return save_replier_; }
  [[nodiscard]] const FuseChannel& get_channel() const { return channel_; }
  [[nodiscard]] const Kernel& get_kernel() const { return kernel_; }
  [[nodiscard]] client::Client& get_client() { return *client_; }
  [[nodiscard]] Coherence& get_coherence() { return coherence_; }
  [[nodiscard]] WriteBackQueue& get_write_back_queue() { return *write_back_queue_; }
  [[nodiscard]] ProcessChecks& get_process_checks() { return *process_checks_; }
  [[nodiscard]] ListingOffsets& get_listing_offsets() { return listing_offsets_; }
  [[nodiscard]] RequestRunner& get_runner() { return *runner_; }

  [[nodiscard]] FuseRequestPointer make_request(fuse_req_t handle, FuseRequest::Body body,
                                                const RequestArguments& arguments = {});
  [[nodiscard]] FuseRequestPointer make_mutation_request(fuse_req_t handle, FuseRequest::Body body,
                                                         RequestArguments arguments = {});
  void run_request(fuse_req_t handle, FuseRequest::Body body);
  void run_mutation(fuse_req_t handle, FuseRequest::Body body);
  // Runs `request` once the stores to mappings of the files in `range` have reached the client.
  // Its call must hold the lock of the addressed inode, unless that is a directory.
  void run_after_write_back(const KeyRange& range, const FuseRequestPointer& request);
  // Postpones a request that starts a change, while FuseAdapterOptions::defer_change requires it.
  [[nodiscard]] Result<void> wait_for_unmount_hook(FuseRequest& request);
  // Ends an attempt that needs the system call of a caller that is still running, and repeats it.
  [[nodiscard]] tl::unexpected<Error> wait_for_caller_sleep(FuseRequest& request);
  // Ends an attempt, and repeats it after `work` has run outside the lock of the handlers.
  [[nodiscard]] tl::unexpected<Error> repeat_after_work(FuseRequest& request, Task work);

  // Fails an OPEN or CREATE with ENFILE at `max_open_file_count`. Returns whether it has.
  [[nodiscard]] bool refuse_excess_open(fuse_req_t handle);
  // Gives a RetainedMount to each later handle that needs one.
  void start_retaining_mount(int device_descriptor) { mount_retainer_.emplace(device_descriptor); }
  // Returns nullptr if a handle with `open_flags` needs none.
  [[nodiscard]] std::shared_ptr<RetainedMount> get_retained_mount(int open_flags);
  // Fills `info` for the reply to an OPEN or CREATE.
  void open_file(fuse_req_t handle, InodeId inode_id, fuse_file_info& info);
  void close_file(InodeId inode_id, uint64_t file_handle);
  // Must precede the reply to a READ.
  void record_read(InodeId inode_id);
  // Until its FORGET, the watchdog invalidates the inode if this daemon is paused past its lease.
  // For a directory that stops each path walk, even if a thread has started a timeout late.
  void register_with_watchdog(uint64_t node_id, PageExpiry::Pass pass) const;
  void forget_inode(uint64_t node_id, uint64_t lookup_count);
  // Makes the kernel's present inodes of these objects, and of all beneath them, fail for good; see
  // ClientCallbacks::on_access_discarded. The root stays, and is checked by its present mode.
  void revoke_subtrees(const absl::btree_set<InodeId>& top_ids);
  // See ClientCallbacks::on_changes_discarded.
  void revoke_open_files(const absl::btree_set<InodeId>& changed_ids);
  // Makes the descriptors usable that the discard cannot have affected. Call it just before
  // Client::acknowledge_discarded_epochs.
  void restore_open_files();
  // Always true on a mount without OPEN requests.
  [[nodiscard]] bool has_open_files();
  // Fails with EIO if epochs were discarded since the file was opened, or if its lock was lost.
  [[nodiscard]] Result<OpenFile*> find_open_file(uint64_t file_handle);
  // Makes each close of each writable descriptor of the inode save.
  void record_change(InodeId inode_id);
  // Precedes a truncation without a file handle, which may be the O_TRUNC of a read-only open.
  void record_truncating_open(InodeId inode_id, pid_t thread_id);
  [[nodiscard]] std::vector<pid_t> list_mappable_openers(InodeId inode_id) const;
  [[nodiscard]] bool may_have_changed_file(uint64_t file_handle) const;

 private:
  void revoke_inodes(const absl::btree_set<InodeId>& inode_ids);
  uint64_t revoke_directory(InodeId directory_id);  // See RevokeCallback.
  Runtime& runtime_;
  SaveReplier save_replier_;
  const FuseChannel& channel_;
  Kernel& kernel_;
  FuseAdapterOptions options_;
  Coherence coherence_;
  client::Client* client_ = nullptr;
  std::unique_ptr<ProcessChecks> process_checks_;
  std::unique_ptr<RequestRunner> runner_;
  std::unique_ptr<WriteBackQueue> write_back_queue_;
  absl::node_hash_map<uint64_t, OpenFile> open_files_;
  std::optional<MountRetainer> mount_retainer_;
  ListingOffsets listing_offsets_;
  uint64_t last_file_handle_ = 0;
  bool has_refused_open_ = false;
};

}  // namespace epochfs::fuse
