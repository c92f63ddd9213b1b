// GETATTR, SETATTR and STATFS.

#include <sys/statvfs.h>
#include <unistd.h>

#include <optional>

#include "client/attribute_conversion.h"
#include "fuse/handlers/descriptor_changes.h"
#include "fuse/handlers/handlers.h"
#include "fuse/transport/permission_check_proof.h"
#include "model/limits.h"
#include "model/posix_acl.h"

namespace epochfs::fuse {
namespace {

using Verdict = InodeFences::Verdict;

constexpr uint64_t kStatfsBlockBytes = 4 * kKiB;

std::optional<uint64_t> get_file_handle(const fuse_file_info* info) {
  return info == nullptr ? std::nullopt : std::optional(info->fh);
}

void reply_to_refresh(FuseAdapter& adapter, const FuseRequest& request,
                      const client::InodeView& inode) {
  adapter.reply_with_attributes(request, inode);
  KernelInode* cached = adapter.get_cache().find_inode(inode.inode_id);
  if (adapter.get_attribute_refresher().record_reply(inode.inode_id, request.caller.get_thread_id(),
                                                     inode.get_size_bytes()) &&
      cached != nullptr) {
    cached->has_uncertain_permissions = false;
    adapter.get_outdated_sizes().remove_file(inode.inode_id);
  }
}

// The body of a GETATTR, which is also the request at which InodeFences stops a system call.
struct AttributeReader {
  Result<void> operator()(FuseRequest& request, client::Operation& operation) {
    FuseAdapter& adapter = get_adapter(request.handle);
    if (file_handle) {
      RETURN_IF_ERROR(adapter.find_open_file(*file_handle));
    }
    const pid_t thread_id = request.caller.get_thread_id();
    if (is_refresh) {
      ASSIGN_OR_RETURN(const client::InodeView inode, operation.get_attributes(inode_id));
      reply_to_refresh(adapter, request, inode);
      return {};
    }
    InodeFences& fences = adapter.get_fences();
    RequestRunner& runner = adapter.get_runner();
    if (!has_dropped_pages && fences.has_stale_data(inode_id)) {
      wait_for_data(adapter, request);
      return tl::unexpected(Error{kPostponed});
    }
    // If the kernel may search a directory by an old mode, each name must be checked by a LOOKUP.
    if (adapter.has_uncertain_access(inode_id) && adapter.may_be_overtaken(request, inode_id)) {
      adapter.get_invalidator().expire_directory(inode_id);
    }
    if (!may_pass_fence && fences.has_stale_names(inode_id)) {
      // `held` owns this object.
      fences.wait_for_names(inode_id, thread_id,
                            [this, &runner, held = request.shared_from_this()](Verdict verdict) {
                              may_pass_fence = verdict == Verdict::kPass;
                              if (verdict == Verdict::kRestart) {
                                runner.fail_request(held, std::errc{ESTALE});
                              } else {
                                runner.run_request(held);
                              }
                            });
      return tl::unexpected(Error{kPostponed});
    }
    ASSIGN_OR_RETURN(client::InodeView inode, operation.get_access_attributes(inode_id));
    if (!inode.is_status_leased && !is_path_walk(thread_id)) {
      ASSIGN_OR_RETURN(inode, operation.get_attributes(inode_id));
    }
    if (!is_refreshed && needs_refresh(adapter, request, inode)) {
      is_refreshed = true;
      adapter.get_attribute_refresher().refresh_attributes(
          inode_id, thread_id,
          [&runner, held = request.shared_from_this()](std::optional<uint64_t>) {
            runner.run_request(held);
          });
      return tl::unexpected(Error{kPostponed});
    }
    if (file_handle) {
      adapter.get_outdated_sizes().record_read_reply(inode_id, /*has_attributes=*/true);
    }
    adapter.reply_with_attributes(request, inode);
    return {};
  }

  bool is_path_walk(pid_t thread_id) {
    needs_current_status = needs_current_status || !is_checking_permission(thread_id);
    return !needs_current_status;
  }

  // A caller that passes no fence, such as sendfile, can keep the fence of a contended file up for
  // ever. So an open or a stat waits only for the pages that are cached now.
  void wait_for_data(FuseAdapter& adapter, FuseRequest& request) {
    Task resume = [&adapter, held = request.shared_from_this()] {
      adapter.get_runner().run_request(held);
    };
    const KernelInode* inode = adapter.get_cache().find_inode(inode_id);
    has_dropped_pages = !file_handle && inode != nullptr && inode->write_back_count != 0;
    if (has_dropped_pages) {
      adapter.get_invalidator().write_back_files({inode_id}, std::move(resume));
    } else {
      adapter.get_fences().wait_for_data(inode_id, std::move(resume));
    }
  }

  // A GETATTR with a file handle precedes a read or a seek, which uses the kernel's size. Any other
  // may precede a permission check.
  bool needs_refresh(FuseAdapter& adapter, const FuseRequest& request,
                     const client::InodeView& inode) const {
    if (!file_handle) {
      return adapter.may_use_old_permissions(request, inode);
    }
    return adapter.may_span_recall(request, inode_id) ||
           (adapter.get_outdated_sizes().is_provisional(inode_id) &&
            adapter.may_be_overtaken(request, inode_id));
  }

  InodeId inode_id = 0;
  std::optional<uint64_t> file_handle;
  bool is_refresh = false;  // Caused by AttributeRefresher.
  bool has_dropped_pages = false;
  bool may_pass_fence = false;
  bool is_refreshed = false;
  bool needs_current_status = false;
};

void handle_getattr(fuse_req_t handle, fuse_ino_t inode_id, fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const bool is_refresh =
      adapter.get_attribute_refresher().is_refresh_request(inode_id, fuse_req_ctx(handle)->pid);
  const FuseRequestPointer request =
      adapter.make_request(handle, AttributeReader{inode_id, get_file_handle(info), is_refresh});
  request->read_inode_id = inode_id;
  request->locked_file_id = is_refresh ? inode_id : 0;  // A READ may be waiting for it.
  adapter.get_runner().run_request(request);
}

client::AttributeChanges decode_changes(const struct stat& attributes, int field_mask) {
  const auto has_field = [&](int field) { return (field_mask & field) != 0; };
  client::AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) {
    changes.mode = attributes.st_mode & kModeMask;
  }
  if (has_field(FUSE_SET_ATTR_UID)) {
    changes.user_id = attributes.st_uid;
  }
  if (has_field(FUSE_SET_ATTR_GID)) {
    changes.group_id = attributes.st_gid;
  }
  if (has_field(FUSE_SET_ATTR_SIZE)) {
    changes.size_bytes = attributes.st_size;
  }
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.access_time_ns = has_field(FUSE_SET_ATTR_ATIME_NOW)
                                 ? client::kCurrentTime
                                 : client::get_time_ns(attributes.st_atim);
  }
  if (has_field(FUSE_SET_ATTR_MTIME)) {
    changes.modification_time_ns = has_field(FUSE_SET_ATTR_MTIME_NOW)
                                       ? client::kCurrentTime
                                       : client::get_time_ns(attributes.st_mtim);
  }
  return changes;
}

Result<void> set_attributes(FuseRequest& request, client::Operation& operation, InodeId inode_id,
                            client::AttributeChanges changes, int field_mask,
                            std::optional<uint64_t> file_handle) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (file_handle) {
    RETURN_IF_ERROR(adapter.find_open_file(*file_handle));
  }
  const Caller& caller = request.caller;
  // For fchmod, fchown and futimens the kernel uses its cached owner, even if that is invalid.
  const bool needs_check =
      !file_handle && (!caller.is_root() || adapter.has_uncertain_access(inode_id));
  const bool has_clear_flag = (field_mask & FUSE_SET_ATTR_KILL_SUID) != 0;
  std::string acl_value;
  if (needs_check || has_clear_flag || field_mask == 0 || changes.mode) {
    ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
    if (needs_check && (needs_permission_check(request, operation, inode_id) ||
                        (access->user_id() != caller.get_user_id() && !changes.size_bytes))) {
      RETURN_IF_ERROR(caller.check_changes(*access, changes));
    }
    // An empty request stands for chown(-1, -1), or precedes a write that clears the bits itself,
    // unless the writer may keep them.
    if (has_clear_flag || (field_mask == 0 && caller.is_owner(*access) &&
                           caller.get_set_id_bits_to_clear(*access) != 0 &&
                           is_changing_owner(caller.get_thread_id()).value_or(true))) {
      clear_set_id_bits(caller, *access, changes);
    }
    if (std::optional<PosixAcl> acl = PosixAcl::find_in(*access);
        acl && (field_mask & FUSE_SET_ATTR_MODE) != 0) {
      acl->set_mode_bits(*changes.mode);
      acl_value = acl->encode_value();
      changes.extended_attribute = {kAccessAclName, acl_value};
    }
  }
  RETURN_IF_ERROR(
      adapter.get_process_checks().check_changes(request, operation, inode_id, changes));
  ASSIGN_OR_RETURN(const client::InodeView inode, operation.set_attributes(inode_id, changes));
  adapter.record_change(inode_id);
  if (!changes.size_bytes) {
    RETURN_IF_ERROR(save_descriptor_change(
        request, inode, [&adapter, inode_id](FuseRequest& saved, client::Operation& next) {
          return next.get_attributes(inode_id).map(
              [&](const client::InodeView& view) { adapter.reply_with_attributes(saved, view); });
        }));
  }
  adapter.reply_with_attributes(request, inode);
  return {};
}

void handle_setattr(fuse_req_t handle, fuse_ino_t inode_id, struct stat* attributes, int field_mask,
                    fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const client::AttributeChanges changes = decode_changes(*attributes, field_mask);
  const FuseRequestPointer request = adapter.make_mutation_request(
      handle,
      [=, file_handle = get_file_handle(info)](FuseRequest& current, client::Operation& operation) {
        return set_attributes(current, operation, inode_id, changes, field_mask, file_handle);
      });
  // A truncation suspends the write-back of the file, so it must not wait for one.
  if (changes.size_bytes) {
    request->locked_file_id = inode_id;
    adapter.get_runner().run_request(request);
    return;
  }
  // Earlier stores to mapped pages must precede a loosening, and must not replace a given time.
  const bool may_loosen = changes.mode || changes.user_id || changes.group_id;
  adapter.run_after_write_back(
      may_loosen ? adapter.get_protected_range(inode_id) : make_object_range(inode_id), 0, request);
}

void reply_with_usage(fuse_req_t handle, const client::SpaceUsage& usage) {
  const Space free_space = usage.capacity - usage.used;
  struct statvfs result{};
  result.f_bsize = result.f_frsize = kStatfsBlockBytes;
  result.f_blocks = usage.capacity.bytes / kStatfsBlockBytes;
  result.f_bfree = free_space.bytes / kStatfsBlockBytes;
  result.f_bavail = usage.is_disk_full ? 0 : result.f_bfree;
  result.f_files = usage.capacity.inodes;
  result.f_ffree = result.f_favail = free_space.inodes;
  result.f_namemax = kMaxNameBytes;
  fuse_reply_statfs(handle, &result);
}

void handle_statfs(fuse_req_t handle, fuse_ino_t /*inode_id*/) {
  FuseAdapter& adapter = get_adapter(handle);
  if (const auto usage = adapter.get_recent_usage().find_usage(adapter.get_client())) {
    reply_with_usage(handle, *usage);
    return;
  }
  adapter.run_request(
      handle, [&adapter](FuseRequest& request, client::Operation& operation) -> Result<void> {
        ASSIGN_OR_RETURN(const client::SpaceUsage usage, operation.get_space_usage());
        adapter.get_recent_usage().record_usage(usage);
        reply_with_usage(request.handle, usage);
        return {};
      });
}

}  // namespace

void add_attribute_handlers(fuse_lowlevel_ops& operations) {
  operations.getattr = handle_getattr;
  operations.setattr = handle_setattr;
  operations.statfs = handle_statfs;
}

}  // namespace epochfs::fuse
