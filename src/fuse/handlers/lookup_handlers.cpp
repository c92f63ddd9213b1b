// LOOKUP, FORGET, READLINK and directory listings.

#include <absl/functional/function_ref.h>
#include <unistd.h>

#include <cerrno>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/probe.h"
#include "client/attribute_conversion.h"
#include "fuse/handlers/handlers.h"
#include "fuse/handlers/listing_offsets.h"
#include "fuse/handlers/locator_requests.h"
#include "fuse/handlers/path_rechecks.h"

namespace epochfs::fuse {
namespace {

// The offsets at which a listing continues after "." and after "..".
constexpr uint64_t kAfterSelfOffset = 1;
constexpr uint64_t kAfterParentOffset = 2;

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
    const size_t entry_bytes = write_entry(parameters, next_offset, 0);
    if (entry_bytes > buffer_.size() - used_bytes_) {
      return false;
    }
    if (has_attributes_ && entry.position >= kFirstEntryPosition) {
      Coherence& coherence = get_adapter(request_.handle).get_coherence();
      if (const auto reply =
              coherence.get_names().make_listed_entry(request_, operation_, directory_id_, entry)) {
        parameters = prepare_entry_reply(request_, *reply);
      }
    }
    used_bytes_ += write_entry(parameters, next_offset, entry_bytes);
    return true;
  }

  [[nodiscard]] bool is_empty() const { return used_bytes_ == 0; }

  void send_reply() {
    if (operation_.has_listed_snapshot()) {
      PROBE("fuse.snapshot_listed");
    }
    get_adapter(request_.handle)
        .get_coherence()
        .get_replies()
        .record_listing(request_, directory_id_);
    fuse_reply_buf(request_.handle, buffer_.data(), used_bytes_);
  }

 private:
  // Returns the size of the entry, and stores it only if that is at most `limit_bytes`.
  size_t write_entry(const fuse_entry_param& parameters, uint64_t next_offset, size_t limit_bytes) {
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
  if (parent_ids.empty() && directory_id != kRootInodeId) {
    return make_error(std::errc::no_such_file_or_directory, "directory_id={} was removed",
                      directory_id);
  }
  if (offset < kAfterSelfOffset) {
    builder.add_entry({".", directory_id, proto::FILE_TYPE_DIRECTORY}, kAfterSelfOffset);
  }
  builder.add_entry(
      {"..", parent_ids.empty() ? directory_id : parent_ids[0], proto::FILE_TYPE_DIRECTORY},
      kAfterParentOffset);
  return {};
}

// Advances `cursor` if no entry is left at its position.
Result<void> add_entries(ListingBuilder& builder, client::Operation& operation,
                         InodeId directory_id, ListingCursor& cursor,
                         absl::FunctionRef<uint64_t(const client::EntryView&)> get_next_offset) {
  const auto add_entry = [&](const client::EntryView& entry) {
    return (entry.position == cursor.position && entry.name <= cursor.previous_name) ||
           builder.add_entry(entry, get_next_offset(entry));
  };
  RETURN_IF_ERROR(operation.list_entries(directory_id, cursor.position, add_entry));
  if (!builder.is_empty() || cursor.previous_name.empty()) {
    return {};
  }
  cursor = {.position = cursor.position + 1};
  return operation.list_entries(directory_id, cursor.position, add_entry);
}

template <bool HasAttributes>
void handle_listing(fuse_req_t handle, fuse_ino_t directory_id, size_t size_bytes, off_t raw_offset,
                    fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  ListingOffsets& offsets = adapter.get_listing_offsets();
  const auto offset = static_cast<uint64_t>(raw_offset);
  const FuseRequestPointer listing_request = adapter.make_request(
      handle,
      [=, &offsets, directory_handle = info->fh, cursor = offsets.get_cursor(info->fh, offset)](
          FuseRequest& request, client::Operation& operation) mutable -> Result<void> {
        if (!cursor) {
          return tl::unexpected(cursor.error());
        }
        if (directory_id == get_adapter(request.handle).get_coherence().get_root_id() &&
            offsets.is_root_handle_revoked(directory_handle)) {
          return make_error(std::errc::io_error,
                            "a change of the root's permissions was discarded");
        }
        operation.set_status_lease_optional(true);
        ListingBuilder builder(request, operation, directory_id, size_bytes, HasAttributes);
        RETURN_IF_ERROR(add_dot_entries(builder, operation, directory_id, offset));
        RETURN_IF_ERROR(add_entries(builder, operation, directory_id, *cursor,
                                    [&](const client::EntryView& entry) {
                                      return offsets.get_next_offset(directory_handle, entry);
                                    }));
        builder.send_reply();
        return {};
      });
  listing_request->kind = RequestKind::kListing;
  adapter.get_runner().run_request(listing_request);
}

// The reply lacks FOPEN_CACHE_DIR. A listing from the kernel's cache ends early if a second listing
// has rebuilt that cache without the entry at its offset.
void handle_opendir(fuse_req_t handle, fuse_ino_t directory_id, fuse_file_info* /*info*/) {
  FuseAdapter& adapter = get_adapter(handle);
  adapter.run_request(
      handle,
      [&adapter, directory_id](FuseRequest& request, client::Operation& operation) -> Result<void> {
        if (!is_unleased_locator_request(request, operation, directory_id)) {
          RETURN_IF_ERROR(recheck_open(request, operation, directory_id, R_OK));
        }
        const fuse_file_info info{.fh = adapter.get_listing_offsets().open_handle()};
        adapter.get_coherence().get_inodes().open_directory(directory_id);
        fuse_reply_open(request.handle, &info);
        return {};
      });
}

void handle_releasedir(fuse_req_t handle, fuse_ino_t directory_id, fuse_file_info* info) {
  get_adapter(handle).get_coherence().get_inodes().close_directory(directory_id);
  get_adapter(handle).get_listing_offsets().close_handle(info->fh);
  fuse_reply_err(handle, 0);
}

// The kernel looks up "." and ".." only to open a file handle. It reports each error as ESTALE.
Result<void> look_up_handle(InodeId inode_id, bool is_parent_lookup, FuseRequest& request,
                            client::Operation& operation) {
  if (is_parent_lookup) {
    ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
    if (access->parent_ids().empty()) {
      return make_error(std::errc{ESTALE}, "directory_id={} was removed", inode_id);
    }
    inode_id = access->parent_ids(0);
  }
  ASSIGN_OR_RETURN(const EntryReply reply, get_adapter(request.handle)
                                               .get_coherence()
                                               .get_names()
                                               .look_up_inode(request, operation, inode_id));
  const fuse_entry_param entry = prepare_entry_reply(request, reply);
  fuse_reply_entry(request.handle, &entry);
  return {};
}

Result<void> reply_to_temporary_name(const FuseRequest& request, InodeId inode_id) {
  if (inode_id == 0) {
    return tl::unexpected(Error{std::errc::no_such_file_or_directory});
  }
  FuseAdapter& adapter = get_adapter(request.handle);
  fuse_entry_param entry{.ino = adapter.get_channel().get_node_id(inode_id)};
  entry.attr.st_ino = inode_id;
  entry.attr.st_mode = S_IFDIR;
  fuse_reply_entry(request.handle, &entry);
  return {};
}

Result<void> look_up_name(FuseRequest& request, client::Operation& operation, InodeId parent_id,
                          const std::string& name) {
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  if (const std::optional<InodeId> inode_id =
          coherence.get_watches().look_up_temporary_name(request, name)) {
    return reply_to_temporary_name(request, *inode_id);
  }
  RETURN_IF_ERROR(recheck_searched_parent(request, operation,
                                          coherence.get_names().resolve_placeholder(parent_id)));
  RETURN_IF_ERROR(recheck_lookup_path(request, operation, parent_id, name));
  const bool is_unchecked = has_unchecked_path(request, parent_id);
  const InodeId old_child_id =
      is_unchecked ? coherence.get_inodes().get_dentry_child(parent_id, name) : 0;
  ASSIGN_OR_RETURN(EntryReply reply,
                   coherence.get_names().look_up_entry(request, operation, parent_id, name));
  if (is_unchecked) {
    reply.attribute_timeout = Duration::zero();  // The next GETATTR checks the path.
  }
  if (!reply.has_former_name) {
    record_lookup_step(request, parent_id, name, old_child_id, reply.child);
  }
  const fuse_entry_param entry = prepare_entry_reply(request, reply);
  fuse_reply_entry(request.handle, &entry);
  return {};
}

void handle_lookup(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  if (const std::string_view text = name; text == "." || text == "..") {
    get_adapter(handle).run_request(handle,
                                    std::bind_front(look_up_handle, parent_id, text == ".."));
    return;
  }
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer lookup = adapter.make_request(
      handle,
      [parent_id, name = std::string(name), failure = std::optional<Error>()](
          FuseRequest& request, client::Operation& operation) mutable -> Result<void> {
        if (!failure) {
          Result<void> result = look_up_name(request, operation, parent_id, name);
          if (result || result.error().code == client::kWouldBlock ||
              result.error().code == kPostponed) {
            return result;
          }
          failure = std::move(result.error());
        }
        return get_adapter(request.handle)
            .get_coherence()
            .get_names()
            .fail_lookup(request, parent_id, name, *failure);
      });
  adapter.get_coherence().get_names().start_revalidation(*lookup, parent_id, name);
  adapter.get_runner().run_request(lookup);
}

void handle_forget(fuse_req_t handle, fuse_ino_t node_id, uint64_t lookup_count) {
  get_adapter(handle).forget_inode(node_id, lookup_count);
  fuse_reply_none(handle);
}

void handle_batch_forget(fuse_req_t handle, size_t count, fuse_forget_data* items) {
  for (const fuse_forget_data& item : std::span(items, count)) {
    get_adapter(handle).forget_inode(item.ino, item.nlookup);
  }
  fuse_reply_none(handle);
}

void handle_readlink(fuse_req_t handle, fuse_ino_t node_id) {
  const InodeId inode_id =
      get_adapter(handle).get_coherence().get_names().resolve_placeholder(node_id);
  get_adapter(handle).run_request(
      handle, [inode_id](FuseRequest& request, client::Operation& operation) -> Result<void> {
        ASSIGN_OR_RETURN(const proto::Access* access,
                         get_reachable_access(request, operation, inode_id));
        RETURN_IF_ERROR(recheck_object_path(request, operation, inode_id));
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
  operations.releasedir = handle_releasedir;
  operations.readdir = handle_listing<false>;
  operations.readdirplus = handle_listing<true>;
}

}  // namespace epochfs::fuse
