#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "client/client.h"
#include "fuse/coherence/attribute_refresher.h"
#include "fuse/coherence/cache_invalidator.h"
#include "fuse/coherence/inode_fences.h"
#include "fuse/coherence/kernel_cache.h"
#include "fuse/coherence/outdated_sizes.h"
#include "fuse/coherence/recent_replies.h"
#include "fuse/handlers/process_checks.h"
#include "fuse/handlers/recent_usage.h"
#include "fuse/handlers/request_runner.h"
#include "fuse/handlers/save_replier.h"
#include "fuse/transport/fuse_channel.h"
#include "fuse/transport/libfuse.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

struct FuseAdapterOptions {
  bool is_close_durable = true;
  bool may_poll = false;        // See SaveReplier.
  Duration entry_timeout{};     // See MountOptions.
  uint64_t max_name_count = 0;  // See KernelCache.
};

struct OpenFile {
  uint64_t discard_count = 0;       // Client::get_discard_count() when it was opened.
  uint64_t saved_change_count = 0;  // KernelInode::change_count when it was opened or saved.
  bool is_writable = false;
  bool is_read_write = false;
  bool is_direct = false;  // Its writes bypass the page cache.
};

// The state that the request handlers share, and the steps that they have in common. Follows the
// threading rule of its Runtime.
class FuseAdapter {
 public:
  FuseAdapter(net::ThreadedRuntime& runtime, const FuseChannel& channel, Notifier& notifier,
              const FuseAdapterOptions& options);

  // Must precede the first request. `client` must use get_invalidator() as its UpperCache.
  void attach_client(client::Client& client);

  // Returns the handlers, which expect this object in the FuseChannel of their session.
  [[nodiscard]] static fuse_lowlevel_ops make_operations();

  [[nodiscard]] const FuseAdapterOptions& get_options() const { return options_; }
  [[nodiscard]] Runtime& get_runtime() { return runtime_; }
  [[nodiscard]] SaveReplier& get_save_replier() { return save_replier_; }
  [[nodiscard]] const FuseChannel& get_channel() const { return channel_; }
  [[nodiscard]] Notifier& get_notifier() { return notifier_; }
  [[nodiscard]] client::Client& get_client() { return *client_; }
  [[nodiscard]] KernelCache& get_cache() { return cache_; }
  [[nodiscard]] InodeFences& get_fences() { return fences_; }
  [[nodiscard]] CacheInvalidator& get_invalidator() { return invalidator_; }
  [[nodiscard]] AttributeRefresher& get_attribute_refresher() { return attribute_refresher_; }
  [[nodiscard]] OutdatedSizes& get_outdated_sizes() { return outdated_sizes_; }
  [[nodiscard]] RecentUsage& get_recent_usage() { return recent_usage_; }
  [[nodiscard]] ProcessChecks& get_process_checks() { return *process_checks_; }
  [[nodiscard]] RequestRunner& get_runner() { return *runner_; }

  [[nodiscard]] FuseRequestPointer make_request(fuse_req_t handle, FuseRequest::Body body);
  // For the last request of a system call that InodeFences may have restarted.
  [[nodiscard]] FuseRequestPointer make_mutation_request(fuse_req_t handle, FuseRequest::Body body);
  void run_request(fuse_req_t handle, FuseRequest::Body body);
  void run_mutation(fuse_req_t handle, FuseRequest::Body body);
  // Runs `task` once the dirty mapped pages of the files in `range`, except `excluded_id`, have
  // been passed to the client: at once if there can be none.
  void run_after_write_back(const KeyRange& range, InodeId excluded_id, Task task);
  void run_after_write_back(const KeyRange& range, InodeId excluded_id,
                            const FuseRequestPointer& request);
  // Returns a range with every object to which the permissions of `inode_id` can deny access.
  [[nodiscard]] KeyRange get_protected_range(InodeId inode_id);

  // Returns the reply for a name, which is absent if `child` is nullptr, and records that the
  // kernel caches it. The reply must be sent.
  [[nodiscard]] fuse_entry_param make_entry(const FuseRequest& request, InodeId parent_id,
                                            std::string_view name, const client::InodeView* child);
  void reply_with_attributes(const FuseRequest& request, const client::InodeView& inode);
  // Makes an invalidation of the inode wait until the kernel has applied the reply.
  void record_data_reply(const FuseRequest& request, InodeId inode_id);
  // Whether an INVAL_INODE may have followed the start of `request`. See KernelInode.
  [[nodiscard]] bool may_be_overtaken(const FuseRequest& request, InodeId inode_id);
  // Whether `request` has waited, and may have begun before a recall of the inode was complete.
  [[nodiscard]] bool may_span_recall(const FuseRequest& request, InodeId inode_id);
  [[nodiscard]] bool has_uncertain_access(InodeId inode_id);
  // Whether the kernel may check the caller against another mode or owner than those of `inode`,
  // although `request` returns them.
  [[nodiscard]] bool may_use_old_permissions(const FuseRequest& request,
                                             const client::InodeView& inode);
  void record_listing(const FuseRequest& request, InodeId directory_id);
  void forget_inode(InodeId inode_id, uint64_t lookup_count);

  // Fills `info` for the reply to an OPEN or CREATE.
  void open_file(fuse_req_t handle, InodeId inode_id, fuse_file_info& info);
  void close_file(InodeId inode_id, uint64_t file_handle);
  [[nodiscard]] bool has_open_files() const { return !open_files_.empty(); }
  // Fails with EIO if epochs were discarded since the file was opened, or if its lock was lost.
  [[nodiscard]] Result<OpenFile*> find_open_file(uint64_t file_handle);
  // Makes the next close of each writable descriptor of the inode save.
  void record_change(InodeId inode_id);

 private:
  // Returns how long the kernel may rely on the lease for a reply that is made now.
  [[nodiscard]] Duration begin_lease_timeout();
  // Shortens `timeout` so that the kernel does not keep a hot directory's snapshot too long.
  [[nodiscard]] Duration limit_timeout(const client::InodeView& inode, Duration timeout) const;
  void check_lease();
  [[nodiscard]] Duration choose_attribute_timeout(const FuseRequest& request,
                                                  const struct stat& attributes,
                                                  Duration lease_timeout);

  Runtime& runtime_;
  SaveReplier save_replier_;
  const FuseChannel& channel_;
  Notifier& notifier_;
  FuseAdapterOptions options_;
  KernelCache cache_;
  InodeFences fences_;
  RecentReplies recent_replies_;
  CacheInvalidator invalidator_;
  AttributeRefresher attribute_refresher_;
  OutdatedSizes outdated_sizes_;
  RecentUsage recent_usage_{runtime_};
  client::Client* client_ = nullptr;
  std::unique_ptr<ProcessChecks> process_checks_;
  std::unique_ptr<RequestRunner> runner_;
  absl::flat_hash_map<uint64_t, OpenFile> open_files_;
  uint64_t last_file_handle_ = 0;
  Timer lease_timer_;
};

}  // namespace epochfs::fuse
