#include "fuse/handlers/fuse_adapter.h"

#include <absl/hash/hash.h>
#include <fcntl.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "client/attribute_conversion.h"
#include "fuse/handlers/handlers.h"
#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

// The kernel starts a timeout when the requesting thread runs again, and rounds it up.
constexpr Duration kTimeoutMargin = std::chrono::milliseconds(250);
// Bounds the time from the start of a request in the kernel to its arrival here.
constexpr Duration kMaxArrivalDelay = std::chrono::milliseconds(100);

double get_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

uint32_t hash_permissions(const struct stat& attributes) {
  return static_cast<uint32_t>(
      absl::HashOf(attributes.st_mode, attributes.st_uid, attributes.st_gid));
}

}  // namespace

FuseAdapter::FuseAdapter(net::ThreadedRuntime& runtime, const FuseChannel& channel,
                         Notifier& notifier, const FuseAdapterOptions& options)
    : runtime_(runtime),
      save_replier_(runtime, options.may_poll),
      channel_(channel),
      notifier_(notifier),
      options_(options),
      cache_(options.max_name_count),
      fences_(runtime, read_system_call),
      invalidator_(runtime, notifier, cache_, fences_, recent_replies_,
                   [this](InodeId inode_id) { outdated_sizes_.record_recall(inode_id); }),
      attribute_refresher_(runtime, notifier, cache_),
      outdated_sizes_(runtime, notifier, cache_, invalidator_,
                      [this](InodeId inode_id) { return runner_->has_held_read(inode_id); }),
      lease_timer_(runtime) {}

void FuseAdapter::attach_client(client::Client& client) {
  client_ = &client;
  client.add_reference(kRootInodeId);
  process_checks_ = std::make_unique<ProcessChecks>(runtime_, client);
  runner_ = std::make_unique<RequestRunner>(runtime_, client, invalidator_);
}

fuse_lowlevel_ops FuseAdapter::make_operations() {
  fuse_lowlevel_ops operations{};
  add_attribute_handlers(operations);
  add_data_handlers(operations);
  add_entry_handlers(operations);
  add_extended_attribute_handlers(operations);
  add_lock_handlers(operations);
  add_lookup_handlers(operations);
  add_open_file_handlers(operations);
  return operations;
}

FuseRequestPointer FuseAdapter::make_request(fuse_req_t handle, FuseRequest::Body body) {
  const fuse_ctx& context = *fuse_req_ctx(handle);
  recent_replies_.record_request(context.pid);
  auto request = std::make_shared<FuseRequest>(
      handle, Caller(context.uid, context.gid, context.pid), std::move(body));
  request->arrival_time = runtime_.get_time();
  return request;
}

FuseRequestPointer FuseAdapter::make_mutation_request(fuse_req_t handle, FuseRequest::Body body) {
  fences_.end_system_call(fuse_req_ctx(handle)->pid);
  FuseRequestPointer request = make_request(
      handle, [this, body = std::move(body)](FuseRequest& current, client::Operation& operation) {
        return process_checks_->check_mutation(current).and_then(
            [&] { return body(current, operation); });
      });
  request->is_mutation = true;
  return request;
}

void FuseAdapter::run_mutation(fuse_req_t handle, FuseRequest::Body body) {
  runner_->run_request(make_mutation_request(handle, std::move(body)));
}

void FuseAdapter::run_request(fuse_req_t handle, FuseRequest::Body body) {
  runner_->run_request(make_request(handle, std::move(body)));
}

void FuseAdapter::run_after_write_back(const KeyRange& range, InodeId excluded_id, Task task) {
  std::vector<InodeId> file_ids = cache_.find_mapped_files({range});
  std::erase(file_ids, excluded_id);
  if (file_ids.empty()) {
    task();
  } else {
    invalidator_.write_back_files(file_ids, std::move(task));
  }
}

void FuseAdapter::run_after_write_back(const KeyRange& range, InodeId excluded_id,
                                       const FuseRequestPointer& request) {
  run_after_write_back(range, excluded_id, [this, request] { runner_->run_request(request); });
  if (request->handle != nullptr) {
    runner_->hold_request(request);
  }
}

KeyRange FuseAdapter::get_protected_range(InodeId inode_id) {
  const KernelInode* inode = cache_.find_inode(inode_id);
  return inode != nullptr && inode->is_directory ? kAllKeys : make_object_range(inode_id);
}

fuse_entry_param FuseAdapter::make_entry(const FuseRequest& request, InodeId parent_id,
                                         std::string_view name, const client::InodeView* child) {
  const Duration lease_timeout = begin_lease_timeout();
  fuse_entry_param entry{};
  if (child != nullptr) {
    entry.ino = child->inode_id;
    entry.attr = make_stat(*child);
    if (cache_.add_lookup(entry.ino, S_ISDIR(entry.attr.st_mode))) {
      client_->add_reference(entry.ino);
    }
    entry.attr_timeout = get_seconds(
        choose_attribute_timeout(request, entry.attr, limit_timeout(*child, lease_timeout)));
  }
  const bool is_cached = lease_timeout > Duration::zero() && !fences_.is_contended(parent_id) &&
                         !has_uncertain_access(parent_id);
  const Duration timeout = std::max(lease_timeout, options_.entry_timeout);
  entry.entry_timeout = is_cached ? get_seconds(timeout) : 0;
  const TimePoint now = runtime_.get_time();
  cache_.record_name(parent_id, name, entry.ino, now,
                     is_cached ? now + timeout + kTimeoutMargin : now);
  recent_replies_.record_reply(request.caller.get_thread_id(), parent_id, entry.ino, now);
  invalidator_.drop_unused_names();
  return entry;
}

void FuseAdapter::reply_with_attributes(const FuseRequest& request,
                                        const client::InodeView& inode) {
  const struct stat attributes = make_stat(inode);
  record_data_reply(request, inode.inode_id);
  fuse_reply_attr(request.handle, &attributes,
                  get_seconds(choose_attribute_timeout(
                      request, attributes, limit_timeout(inode, begin_lease_timeout()))));
}

Duration FuseAdapter::limit_timeout(const client::InodeView& inode, Duration timeout) const {
  return inode.is_status_leased ? timeout : Duration::zero();
}

bool FuseAdapter::may_be_overtaken(const FuseRequest& request, InodeId inode_id) {
  const KernelInode* inode = cache_.find_inode(inode_id);
  return inode == nullptr || fences_.is_invalidating(inode_id) || inode->write_back_count != 0 ||
         request.arrival_time - kMaxArrivalDelay < inode->notification_time;
}

bool FuseAdapter::may_span_recall(const FuseRequest& request, InodeId inode_id) {
  const KernelInode* inode = cache_.find_inode(inode_id);
  return request.is_held && inode != nullptr &&
         (request.arrival_time - kMaxArrivalDelay < inode->recall_time ||
          may_be_overtaken(request, inode_id));
}

bool FuseAdapter::has_uncertain_access(InodeId inode_id) {
  const KernelInode* inode = cache_.find_inode(inode_id);
  return inode != nullptr && inode->has_uncertain_access;
}

bool FuseAdapter::may_use_old_permissions(const FuseRequest& request,
                                          const client::InodeView& inode) {
  const KernelInode* cached = cache_.find_inode(inode.inode_id);
  return !request.caller.is_root() && cached != nullptr && cached->has_uncertain_access &&
         may_be_overtaken(request, inode.inode_id) &&
         (cached->has_uncertain_permissions ||
          cached->permission_hash != hash_permissions(make_stat(inode)));
}

void FuseAdapter::record_data_reply(const FuseRequest& request, InodeId inode_id) {
  recent_replies_.record_reply(request.caller.get_thread_id(), 0, inode_id, runtime_.get_time());
}

void FuseAdapter::record_listing(const FuseRequest& request, InodeId directory_id) {
  if (KernelInode* directory = cache_.find_inode(directory_id)) {
    directory->has_listing = true;
  }
  recent_replies_.record_reply(request.caller.get_thread_id(), directory_id,
                               RecentReplies::kAnyInodeId, runtime_.get_time());
}

void FuseAdapter::forget_inode(InodeId inode_id, uint64_t lookup_count) {
  if (cache_.drop_lookups(inode_id, lookup_count)) {
    outdated_sizes_.remove_file(inode_id);
    client_->drop_references(inode_id, 1);
  }
}

void FuseAdapter::open_file(fuse_req_t handle, InodeId inode_id, fuse_file_info& info) {
  const int access_mode = info.flags & O_ACCMODE;
  KernelInode* inode = cache_.find_inode(inode_id);
  if (inode != nullptr && std::exchange(inode->has_long_timeout, false)) {
    notifier_.invalidate_attributes(inode_id);
  }
  // The page cache would split a write at a partial page, add a GETXATTR, and store an append at a
  // stale offset. Its pages would be dropped anyway, once the kernel sees the new mtime.
  const OpenFile file{.discard_count = client_->get_discard_count(),
                      .saved_change_count = inode == nullptr ? 0 : inode->change_count,
                      .is_writable = access_mode != O_RDONLY,
                      .is_read_write = access_mode == O_RDWR,
                      .is_direct = access_mode == O_WRONLY};
  if (inode != nullptr && file.is_writable) {
    ++inode->writer_count;
  }
  cache_.open_file(inode_id, file.is_read_write);
  info.fh = ++last_file_handle_;
  info.keep_cache = 1;
  info.direct_io = file.is_direct ? 1 : 0;
  // FLUSH saves changes, and removes the fcntl locks of the closing process.
  const bool needs_flush = access_mode != O_RDONLY || (info.flags & (O_CREAT | O_TRUNC)) != 0 ||
                           client_->is_lock_target({inode_id, proto::LOCK_FAMILY_FCNTL});
  info.noflush = needs_flush ? 0 : 1;
  open_files_.emplace(info.fh, file);
  process_checks_->add_handle(handle, inode_id, info);
}

void FuseAdapter::close_file(InodeId inode_id, uint64_t file_handle) {
  client_->unlock_file_handle(inode_id, file_handle);
  process_checks_->remove_handle(file_handle);
  if (const auto node = open_files_.extract(file_handle)) {
    if (KernelInode* inode = cache_.find_inode(inode_id); inode && node.mapped().is_writable) {
      --inode->writer_count;
    }
    cache_.close_file(inode_id, node.mapped().is_read_write);
    invalidator_.drop_unused_names();
  }
}

Result<OpenFile*> FuseAdapter::find_open_file(uint64_t file_handle) {
  const auto file = open_files_.find(file_handle);
  if (file == open_files_.end()) {
    return make_error(std::errc::bad_file_descriptor, "file_handle={} is not open", file_handle);
  }
  if (file->second.discard_count != client_->get_discard_count()) {
    return make_error(std::errc::io_error, "epochs were discarded since file_handle={} was opened",
                      file_handle);
  }
  if (client_->has_lost_lock(file_handle)) {
    return make_error(std::errc::io_error, "a lock of file_handle={} was lost", file_handle);
  }
  return &file->second;
}

void FuseAdapter::record_change(InodeId inode_id) {
  if (KernelInode* inode = cache_.find_inode(inode_id)) {
    ++inode->change_count;
  }
}

Duration FuseAdapter::begin_lease_timeout() {
  const Duration remaining = client_->get_remaining_lease_duration();
  if (!lease_timer_.is_pending()) {
    lease_timer_.start_once(remaining, [this] { check_lease(); });
  }
  return std::max(remaining, kTimeoutMargin) - kTimeoutMargin;
}

// Timeouts do not cover mapped pages, and the kernel does not count them down during a suspend.
void FuseAdapter::check_lease() {
  if (const Duration remaining = client_->get_remaining_lease_duration();
      remaining > Duration::zero()) {
    lease_timer_.start_once(remaining, [this] { check_lease(); });
  } else {
    PROBE("fuse.lease_lapsed");
    invalidator_.invalidate_ranges({kAllKeys}, [] {});
  }
}

// Every path walk checks the attributes of its directories, and every use of a descriptor those of
// its file. Only these must time out with the lease.
Duration FuseAdapter::choose_attribute_timeout(const FuseRequest& request,
                                               const struct stat& attributes,
                                               Duration lease_timeout) {
  KernelInode* inode = cache_.find_inode(attributes.st_ino);
  if (inode != nullptr) {
    const uint32_t hash = hash_permissions(attributes);
    inode->has_uncertain_permissions |= std::exchange(inode->permission_hash, hash) != hash;
  }
  if (lease_timeout == Duration::zero() || may_be_overtaken(request, attributes.st_ino)) {
    if (inode != nullptr && request.is_held) {
      // The next requests of this caller must still find the access uncertain.
      inode->notification_time = runtime_.get_time();
    }
    return Duration::zero();
  }
  inode->has_attributes = true;
  // A write overtakes a request like a notification does.
  inode->has_uncertain_access &= inode->open_count != 0;
  inode->has_uncertain_permissions &= inode->has_uncertain_access;
  // The reply to a mutation can take effect after the invalidation by a concurrent open.
  if (options_.entry_timeout <= lease_timeout || request.is_mutation || inode->open_count != 0 ||
      !(S_ISREG(attributes.st_mode) || S_ISLNK(attributes.st_mode))) {
    return lease_timeout;
  }
  // The next open would have to invalidate a long timeout, which costs another GETATTR.
  if (std::exchange(inode->recent_open_count, 0) > 1) {
    return lease_timeout;
  }
  inode->has_long_timeout = true;
  return options_.entry_timeout;
}

}  // namespace epochfs::fuse
