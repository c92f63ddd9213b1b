// LOOKUP, FORGET, READLINK and directory listings.

#include <unistd.h>

#include <chrono>
#include <optional>
#include <span>
#include <string>

#include "base/probe.h"
#include "client/attribute_conversion.h"
#include "fuse/handlers/handlers.h"

namespace epochfs::fuse {
namespace {

// The offsets at which a listing continues after "." and after "..".
constexpr uint64_t kAfterSelfOffset = 1;
constexpr uint64_t kAfterParentOffset = 2;

constexpr Duration kAliasPollInterval = std::chrono::milliseconds(1);
// The old dentry stays if it is a working directory, or if the caller of the LOOKUP holds or blocks
// the lock of the old parent.
constexpr Duration kAliasDropTimeout = std::chrono::milliseconds(500);
// The blocked requests may be unrelated, and wait for a disconnected office.
constexpr Duration kUsedAliasTimeout = std::chrono::seconds(30);
// The caller of a blocked request keeps its locks after the reply, until it has run again.
constexpr Duration kUnlockDelay = std::chrono::milliseconds(200);

// Assembles the reply to one READDIR or READDIRPLUS.
class ListingBuilder {
 public:
  ListingBuilder(FuseRequest& request, client::Operation& operation, InodeId directory_id,
                 size_t capacity_bytes, bool has_attributes)
      : request_(request),
        operation_(operation),
        directory_id_(directory_id),
        has_attributes_(has_attributes),
        buffer_(capacity_bytes, '\0') {}

  // Returns false if the entry does not fit.
  bool add_entry(const client::EntryView& entry, uint64_t next_offset) {
    name_ = entry.name;
    fuse_entry_param parameters{};
    parameters.attr.st_ino = entry.child_id;
    parameters.attr.st_mode = client::get_type_bits(entry.child_type);
    const size_t entry_bytes = encode_entry(parameters, next_offset, 0);
    if (entry_bytes > buffer_.size() - used_bytes_) {
      return false;
    }
    FuseAdapter& adapter = get_adapter(request_.handle);
    if (has_attributes_ && entry.position >= kFirstEntryPosition &&
        adapter.get_cache().find_outdated_alias(entry.child_id, directory_id_) == nullptr) {
      if (const std::optional<client::InodeView> child =
              operation_.peek_attributes(entry.child_id)) {
        parameters = adapter.make_entry(request_, directory_id_, name_, &*child);
      }
    }
    used_bytes_ += encode_entry(parameters, next_offset, entry_bytes);
    return true;
  }

  void send_reply() {
    get_adapter(request_.handle).record_listing(request_, directory_id_);
    fuse_reply_buf(request_.handle, buffer_.data(), used_bytes_);
  }

 private:
  // Returns the size of the entry, and stores it only if that is at most `limit_bytes`.
  size_t encode_entry(const fuse_entry_param& parameters, uint64_t next_offset,
                      size_t limit_bytes) {
    char* output = buffer_.data() + used_bytes_;
    const auto offset = static_cast<off_t>(next_offset);
    return has_attributes_ ? fuse_add_direntry_plus(request_.handle, output, limit_bytes,
                                                    name_.c_str(), &parameters, offset)
                           : fuse_add_direntry(request_.handle, output, limit_bytes, name_.c_str(),
                                               &parameters.attr, offset);
  }

  FuseRequest& request_;
  client::Operation& operation_;
  InodeId directory_id_;
  bool has_attributes_;
  std::string buffer_;
  size_t used_bytes_ = 0;
  std::string name_;
};

Result<void> add_dot_entries(ListingBuilder& builder, client::Operation& operation,
                             InodeId directory_id, uint64_t offset) {
  if (offset >= kAfterParentOffset) {
    return {};
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(directory_id));
  const auto& parent_ids = access->parent_ids();
  if (offset < kAfterSelfOffset) {
    builder.add_entry({".", directory_id, proto::FILE_TYPE_DIRECTORY}, kAfterSelfOffset);
  }
  builder.add_entry(
      {"..", parent_ids.empty() ? directory_id : parent_ids[0], proto::FILE_TYPE_DIRECTORY},
      kAfterParentOffset);
  return {};
}

template <bool HasAttributes>
void handle_listing(fuse_req_t handle, fuse_ino_t directory_id, size_t size_bytes, off_t offset,
                    fuse_file_info* /*info*/) {
  get_adapter(handle).run_request(
      handle, [=](FuseRequest& request, client::Operation& operation) -> Result<void> {
        const auto position = static_cast<uint64_t>(offset);
        if (position == 0 && get_adapter(request.handle).has_uncertain_access(directory_id)) {
          RETURN_IF_ERROR(recheck_access(request, operation, directory_id, R_OK));
        }
        ListingBuilder builder(request, operation, directory_id, size_bytes, HasAttributes);
        RETURN_IF_ERROR(add_dot_entries(builder, operation, directory_id, position));
        RETURN_IF_ERROR(
            operation.list_entries(directory_id, std::max(position, kFirstEntryPosition),
                                   [&](const client::EntryView& entry) {
                                     return builder.add_entry(entry, entry.position + 1);
                                   }));
        builder.send_reply();
        return {};
      });
}

// The kernel then stops sending OPENDIR and RELEASEDIR, and caches listings.
void handle_opendir(fuse_req_t handle, fuse_ino_t /*inode_id*/, fuse_file_info* /*info*/) {
  fuse_reply_err(handle, ENOSYS);
}

// The body of a LOOKUP.
//
// If it finds a directory that another client moved, the kernel has to move the old dentry. For
// that it only tries the rename lock and the lock of the old parent, and otherwise fails with
// ESTALE. So the old dentry is dropped first, and the reply waits until the kernel has forgotten
// the directory. If it stays in use, the reply waits until no request that may hold those locks is
// blocked.
struct NameResolver {
  Result<void> operator()(FuseRequest& request, client::Operation& operation) {
    FuseAdapter& adapter = get_adapter(request.handle);
    RETURN_IF_ERROR(recheck_access(request, operation, parent_id, X_OK));
    Result<client::InodeView> child = operation.look_up_entry(parent_id, name);
    if (!child && child.error().code != std::errc::no_such_file_or_directory) {
      return tl::unexpected(std::move(child.error()));
    }
    if (child && must_wait_for_alias(adapter, request, child->inode_id)) {
      adapter.get_runtime().start_timer(kAliasPollInterval,
                                        [&adapter, held = request.shared_from_this()] {
                                          adapter.get_runner().run_request(held);
                                        });
      return tl::unexpected(Error{kPostponed});
    }
    const fuse_entry_param entry =
        adapter.make_entry(request, parent_id, name, child ? &*child : nullptr);
    fuse_reply_entry(request.handle, &entry);
    return {};
  }

  bool must_wait_for_alias(FuseAdapter& adapter, FuseRequest& request, InodeId child_id) {
    const DirectoryAlias* alias = adapter.get_cache().find_outdated_alias(child_id, parent_id);
    if (alias == nullptr) {
      return false;
    }
    const TimePoint now = adapter.get_runtime().get_time();
    if (!drop_start_time) {
      PROBE("fuse.directory_moved");
      drop_start_time = now;
      is_drop_complete = adapter.get_cache().is_name_reused(*alias, child_id);
      if (!is_drop_complete) {  // `held` owns this object.
        adapter.get_notifier().invalidate_names(
            alias->parent_id, {{.name = alias->name}},
            [this, held = request.shared_from_this()] { is_drop_complete = true; });
      }
    }
    const Duration wait_duration = now - *drop_start_time;
    if (adapter.get_invalidator().has_blocked_requests()) {
      unlock_time = now + kUnlockDelay;
      return !is_drop_complete || wait_duration < kUsedAliasTimeout;
    }
    return wait_duration < kAliasDropTimeout || now < unlock_time;
  }

  InodeId parent_id = 0;
  std::string name;
  std::optional<TimePoint> drop_start_time;
  TimePoint unlock_time;
  bool is_drop_complete = false;
};

void handle_lookup(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  get_adapter(handle).run_request(handle, NameResolver{parent_id, name});
}

void handle_forget(fuse_req_t handle, fuse_ino_t inode_id, uint64_t lookup_count) {
  get_adapter(handle).forget_inode(inode_id, lookup_count);
  fuse_reply_none(handle);
}

void handle_batch_forget(fuse_req_t handle, size_t count, fuse_forget_data* items) {
  for (const fuse_forget_data& item : std::span(items, count)) {
    get_adapter(handle).forget_inode(item.ino, item.nlookup);
  }
  fuse_reply_none(handle);
}

void handle_readlink(fuse_req_t handle, fuse_ino_t inode_id) {
  get_adapter(handle).run_request(
      handle, [inode_id](FuseRequest& request, client::Operation& operation) -> Result<void> {
        ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
        fuse_reply_readlink(request.handle, access->symlink_target().c_str());
        return {};
      });
}

}  // namespace

void add_lookup_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = handle_lookup;
  operations.forget = handle_forget;
  operations.forget_multi = handle_batch_forget;
  operations.readlink = handle_readlink;
  operations.opendir = handle_opendir;
  operations.readdir = handle_listing<false>;
  operations.readdirplus = handle_listing<true>;
}

}  // namespace epochfs::fuse
