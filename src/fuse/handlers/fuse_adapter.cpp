#include "fuse/handlers/fuse_adapter.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <utility>

#include "fuse/handlers/handlers.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {

FuseAdapter::FuseAdapter(net::ThreadedRuntime& runtime, const FuseChannel& channel, Kernel& kernel,
                         const FuseAdapterOptions& options)
    : runtime_(runtime),
      save_replier_(runtime, options.may_poll),
      channel_(channel),
      kernel_(kernel),
      options_(options),
      coherence_(runtime, kernel, options.coherence) {
  if (!options.coherence.has_open_requests) {
    open_files_.try_emplace(0);  // The kernel uses this handle for every descriptor.
  }
}

void FuseAdapter::attach_client(client::Client& client) {
  client_ = &client;
  process_checks_ = std::make_unique<ProcessChecks>(runtime_, client, kernel_);
  runner_ = std::make_unique<RequestRunner>(runtime_, client, coherence_);
  write_back_queue_ =
      std::make_unique<WriteBackQueue>(runtime_, client, *runner_, options_.state_path);
  const auto resume_request = [this](const RequestPointer& request, std::errc code) {
    if (code == std::errc{}) {
      runner_->run_request(std::static_pointer_cast<FuseRequest>(request));
    } else {
      runner_->fail_request(std::static_pointer_cast<FuseRequest>(request), code);
    }
  };
  coherence_.attach_client(client, resume_request,
                           std::bind_front(&FuseAdapter::revoke_directory, this));
}

fuse_lowlevel_ops FuseAdapter::make_operations(const CoherenceOptions& options) {
  fuse_lowlevel_ops operations{};
  add_attribute_handlers(operations);
  add_data_handlers(operations);
  add_entry_handlers(operations);
  add_extended_attribute_handlers(operations);
  add_lock_handlers(operations);
  add_lookup_handlers(operations);
  add_open_file_handlers(operations);
  if (!options.has_open_requests) {
    disable_open_requests(operations);
  }
  return operations;
}

FuseRequestPointer FuseAdapter::make_request(fuse_req_t handle, FuseRequest::Body body,
                                             const RequestArguments& arguments) {
  const fuse_ctx& context = *fuse_req_ctx(handle);
  auto request = std::make_shared<FuseRequest>(
      handle, Caller(context.uid, context.gid, context.pid), std::move(body));
  static_cast<RequestArguments&>(*request) = arguments;
  request->addressed_inode_id = channel_.get_dispatched_inode_id();
  coherence_.get_requests().start_request(*request);
  return request;
}

FuseRequestPointer FuseAdapter::make_mutation_request(fuse_req_t handle, FuseRequest::Body body,
                                                      RequestArguments arguments) {
  arguments.kind = RequestKind::kMutation;
  return make_request(
      handle,
      [this, body = std::move(body)](FuseRequest& current, client::Operation& operation) {
        return wait_for_unmount_hook(current)
            .and_then([&] { return process_checks_->check_mutation(current); })
            .and_then([&] { return body(current, operation); });
      },
      arguments);
}

void FuseAdapter::run_mutation(fuse_req_t handle, FuseRequest::Body body) {
  runner_->run_request(make_mutation_request(handle, std::move(body)));
}

void FuseAdapter::run_request(fuse_req_t handle, FuseRequest::Body body) {
  runner_->run_request(make_request(handle, std::move(body)));
}

void FuseAdapter::run_after_write_back(const KeyRange& range, const FuseRequestPointer& request) {
  coherence_.get_pages().run_after_write_back(
      range, [this, request] { runner_->run_request(request); }, request->addressed_inode_id);
  if (request->handle != nullptr) {
    runner_->hold_request(request);
  }
}

Result<void> FuseAdapter::wait_for_unmount_hook(FuseRequest& request) {
  if (!request.is_replayed && !request.is_applied &&
      options_.defer_change([this, held = request.get_pointer()] { runner_->run_request(held); })) {
    return tl::unexpected(Error{kPostponed});
  }
  return {};
}

tl::unexpected<Error> FuseAdapter::wait_for_caller_sleep(FuseRequest& request) {
  runtime_.start_timer(kSleepPollInterval,
                       [this, held = request.get_pointer()] { runner_->run_request(held); });
  return tl::unexpected(Error{kPostponed});
}

tl::unexpected<Error> FuseAdapter::repeat_after_work(FuseRequest& request, Task work) {
  kernel_.run_inspection(std::move(work),
                         [this, held = request.get_pointer()] { runner_->run_request(held); });
  return tl::unexpected(Error{kPostponed});
}

bool FuseAdapter::refuse_excess_open(fuse_req_t handle) {
  if (open_files_.size() < options_.max_open_file_count) {
    return false;
  }
  if (!std::exchange(has_refused_open_, true)) {
    spdlog::warn("opens fail with ENFILE while {} files are open; raise memory_limit for more",
                 options_.max_open_file_count);
  }
  fuse_reply_err(handle, ENFILE);
  return true;
}

std::shared_ptr<RetainedMount> FuseAdapter::get_retained_mount(int open_flags) {
  return mount_retainer_ && (open_flags & O_ACCMODE) == O_RDWR ? mount_retainer_->get_reference()
                                                               : nullptr;
}

void FuseAdapter::open_file(fuse_req_t handle, InodeId inode_id, fuse_file_info& info) {
  const pid_t thread_id = fuse_req_ctx(handle)->pid;
  const KernelInode* inode = coherence_.get_inodes().find_inode(inode_id);
  const OpenFile file{
      .inode_id = inode_id,
      .discard_count = client_->get_discard_count(),
      .change_count = inode == nullptr ? 0 : inode->change_count,
      .lost_write_back_count = coherence_.get_writes().get_lost_write_back_count(inode_id),
      .mode = coherence_.get_writes().open_file(thread_id, inode_id, info.flags),
      .node_id = channel_.get_node_id(inode_id),
      .opener_thread_id = thread_id,
      .may_change_file = (info.flags & (O_ACCMODE | O_CREAT)) != O_RDONLY,
      .retained_mount = get_retained_mount(info.flags)};
  info.fh = ++last_file_handle_;
  info.keep_cache = 1;
  info.direct_io = file.mode.is_direct ? 1 : 0;
  open_files_.emplace(info.fh, file);
  process_checks_->add_handle(thread_id, file.inode_id, info);
  if (options_.page_expiry != nullptr) {
    options_.page_expiry->add_handle(file.node_id, file.mode.is_mappable
                                                       ? PageExpiry::Pass::kMappableFiles
                                                       : PageExpiry::Pass::kCleanFiles);
  }
}

bool FuseAdapter::has_open_files() { return !open_files_.empty(); }

void FuseAdapter::close_file(InodeId inode_id, uint64_t file_handle) {
  client_->unlock_file_handle(inode_id, file_handle);
  process_checks_->remove_handle(file_handle);
  if (const auto node = open_files_.extract(file_handle)) {
    const OpenFile& file = node.mapped();
    if (!channel_.get_node_ids().is_revoked(file.node_id)) {
      coherence_.get_writes().close_file(inode_id, file.mode);
    }
    if (options_.page_expiry != nullptr) {
      options_.page_expiry->remove_handle(file.node_id);
    }
  }
}

// Without OPEN and RELEASE, a file may be mapped from its first READ until its FORGET.
void FuseAdapter::record_read(InodeId inode_id) {
  if (!options_.coherence.has_open_requests) {
    register_with_watchdog(inode_id, PageExpiry::Pass::kCleanFiles);
  }
}

void FuseAdapter::register_with_watchdog(uint64_t node_id, PageExpiry::Pass pass) const {
  if (options_.page_expiry != nullptr && !options_.page_expiry->has_handle(node_id)) {
    options_.page_expiry->add_handle(node_id, pass);
  }
}

void FuseAdapter::forget_inode(uint64_t node_id, uint64_t lookup_count) {
  if (!channel_.get_node_ids().is_revoked(node_id)) {
    const InodeId inode_id = channel_.get_node_ids().get_inode_id(node_id);
    coherence_.forget_inode(inode_id, lookup_count);
    if (coherence_.get_inodes().find_inode(inode_id) != nullptr) {
      return;
    }
  }
  if (options_.page_expiry != nullptr) {
    options_.page_expiry->remove_handle(node_id);
  }
}

// Coherence forgets a revoked inode at once, because none of its requests can fill a cache again.
void FuseAdapter::revoke_subtrees(const absl::btree_set<InodeId>& top_ids) {
  absl::btree_set<InodeId> inode_ids = coherence_.get_inodes().list_subtree_ids(top_ids);
  if (inode_ids.erase(coherence_.get_root_id()) != 0) {
    listing_offsets_.revoke_root_handles();
  }
  inode_ids.erase(kRootInodeId);
  // A store through an old mapping could rely on the lost tightening of any ancestor.
  for (const auto& [file_handle, file] : open_files_) {
    if (file.mode.is_mappable && !channel_.get_node_ids().is_revoked(file.node_id)) {
      inode_ids.insert(file.inode_id);
    }
  }
  revoke_inodes(inode_ids);
}

// All descriptors of an inode share its pages, and only a READ checks the descriptor.
void FuseAdapter::revoke_open_files(const absl::btree_set<InodeId>& changed_ids) {
  absl::btree_set<InodeId> inode_ids;
  for (const auto& [file_handle, file] : open_files_) {
    if (changed_ids.contains(file.inode_id) && !channel_.get_node_ids().is_revoked(file.node_id)) {
      inode_ids.insert(file.inode_id);
    }
  }
  revoke_inodes(inode_ids);
}

void FuseAdapter::revoke_inodes(const absl::btree_set<InodeId>& inode_ids) {
  runner_->fail_requests_for_inodes(inode_ids, std::errc::io_error);
  for (const InodeId inode_id : inode_ids) {
    channel_.get_node_ids().revoke_node_id(inode_id);
    coherence_.forget_inode(inode_id, UINT64_MAX);
  }
}

uint64_t FuseAdapter::revoke_directory(InodeId directory_id) {
  const uint64_t node_id = channel_.get_node_id(directory_id);
  runner_->fail_requests_for_inodes({directory_id}, std::errc{ESTALE});
  channel_.get_node_ids().revoke_node_id(directory_id, RevocationError::kStale);
  coherence_.forget_inode(directory_id, UINT64_MAX);
  return node_id;
}

void FuseAdapter::restore_open_files() {
  constexpr uint64_t kFailedForGood = UINT64_MAX;

  const uint64_t discard_count = client_->get_discard_count();
  for (auto& [file_handle, file] : open_files_) {
    if (file.discard_count < discard_count) {
      file.discard_count =
          client_->may_discard_affect_descriptor(file.inode_id, file.may_change_file)
              ? kFailedForGood
              : discard_count;
    }
  }
}

Result<OpenFile*> FuseAdapter::find_open_file(uint64_t file_handle) {
  const auto file = open_files_.find(file_handle);
  if (file == open_files_.end()) {
    return make_error(std::errc::bad_file_descriptor, "file_handle={} is not open", file_handle);
  }
  if (options_.coherence.has_open_requests &&
      file->second.discard_count != client_->get_discard_count()) {
    return make_error(std::errc::io_error, "epochs were discarded since file_handle={} was opened",
                      file_handle);
  }
  RETURN_IF_ERROR(client_->check_handle_locks(file_handle));
  return &file->second;
}

void FuseAdapter::record_change(InodeId inode_id) {
  if (KernelInode* inode = coherence_.get_inodes().find_inode(inode_id)) {
    ++inode->change_count;
  }
}

void FuseAdapter::record_truncating_open(InodeId inode_id, pid_t thread_id) {
  if (process_checks_->has_read_only_handle(inode_id)) {
    for (auto& [file_handle, file] : open_files_) {
      file.may_change_file |= file.inode_id == inode_id && file.opener_thread_id == thread_id;
    }
  }
}

std::vector<pid_t> FuseAdapter::list_mappable_openers(InodeId inode_id) const {
  std::vector<pid_t> thread_ids;
  for (const auto& [file_handle, file] : open_files_) {
    if (file.inode_id == inode_id && file.mode.is_mappable) {
      thread_ids.push_back(file.opener_thread_id);
    }
  }
  return thread_ids;
}

bool FuseAdapter::may_have_changed_file(uint64_t file_handle) const {
  const auto file = open_files_.find(file_handle);
  return file == open_files_.end() || file->second.may_change_file;
}

}  // namespace epochfs::fuse
