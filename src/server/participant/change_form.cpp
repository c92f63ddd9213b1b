#include "server/participant/change_form.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <string_view>

#include "model/block_set.h"
#include "model/file_reservation.h"
#include "model/limits.h"
#include "model/name.h"

namespace epochfs::server {
namespace {

constexpr std::errc kInvalid = std::errc::invalid_argument;

bool is_valid_file_type(proto::FileType type) {
  return type != proto::FILE_TYPE_UNSPECIFIED && proto::FileType_IsValid(type);
}

// Unknown fields would be stored with the record, and no charge covers them.
template <typename Message>
bool has_unknown_fields(const Message& message) {
  static const google::protobuf::Reflection* const reflection = Message::GetReflection();
  return !reflection->GetUnknownFields(message).empty();
}

Result<void> check_extended_attributes(const proto::Access& access) {
  uint64_t total_bytes = 0;
  std::string_view previous_name;
  for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
    const std::string_view name = attribute.name();
    if (name.size() > kMaxNameBytes || has_unknown_fields(attribute)) {
      return make_error(kInvalid, "extended attribute with name_bytes={} is malformed",
                        name.size());
    }
    if (name <= previous_name) {
      return make_error(kInvalid, "extended attribute name={:?} is empty or out of order", name);
    }
    previous_name = name;
    total_bytes += name.size() + attribute.value().size() + attribute.hidden_value_bytes();
  }
  if (total_bytes > kMaxExtendedAttributeBytes) {
    return make_error(kInvalid, "extended attributes have {} bytes, the limit is {}", total_bytes,
                      kMaxExtendedAttributeBytes);
  }
  return {};
}

Result<void> check_parents(InodeId inode_id, const proto::Access& access) {
  const auto& parent_ids = access.parent_ids();
  const uint64_t limit = access.type() == proto::FILE_TYPE_DIRECTORY ? 1 : kMaxLinkCount;
  if (static_cast<uint64_t>(parent_ids.size()) > limit) {
    return make_error(kInvalid, "parent_count={} exceeds {}", parent_ids.size(), limit);
  }
  if (!std::is_sorted(parent_ids.begin(), parent_ids.end())) {
    return make_error(kInvalid, "parent_ids are not ascending");
  }
  if (std::binary_search(parent_ids.begin(), parent_ids.end(), inode_id) !=
      (inode_id == kRootInodeId)) {
    return make_error(kInvalid, "the root, and no other object, must be its own parent");
  }
  return {};
}

Result<void> check_former_ancestors(const proto::Access& access) {
  uint64_t total_bytes = 0;
  for (const proto::Access& ancestor : access.former_ancestors()) {
    total_bytes += ancestor.ByteSizeLong();
    if (total_bytes > kMaxFormerAncestorBytes ||
        access.former_ancestors_size() > kMaxFormerAncestorCount || !access.parent_ids().empty() ||
        ancestor.type() != proto::FILE_TYPE_DIRECTORY || !ancestor.former_ancestors().empty() ||
        has_unknown_fields(ancestor)) {
      return make_error(kInvalid,
                        "former_ancestors must be directories of an orphan, within {} bytes",
                        kMaxFormerAncestorBytes);
    }
    RETURN_IF_ERROR(check_extended_attributes(ancestor));
  }
  return {};
}

Result<void> check_access(InodeId inode_id, const proto::Access& access) {
  if (!is_valid_file_type(access.type()) || (access.mode() & ~kModeMask) != 0) {
    return make_error(kInvalid, "type={} or mode={:o} is invalid", static_cast<int>(access.type()),
                      access.mode());
  }
  if (has_unknown_fields(access)) {
    return make_error(kInvalid, "access has unknown fields");
  }
  const std::string_view target = access.symlink_target();
  if (target.empty() == (access.type() == proto::FILE_TYPE_SYMLINK) ||
      target.size() > kMaxSymlinkTargetBytes || target.find('\0') != std::string_view::npos) {
    return make_error(kInvalid, "symlink_target of {} bytes is invalid for type={}", target.size(),
                      static_cast<int>(access.type()));
  }
  RETURN_IF_ERROR(check_parents(inode_id, access));
  RETURN_IF_ERROR(check_former_ancestors(access));
  return check_extended_attributes(access);
}

Result<void> check_status(SessionId session_id, const proto::ChangeSet& change_set,
                          const proto::Status& status) {
  const proto::Version& version = status.version();
  if (version.session_id() != session_id || version.sequence() < change_set.first_sequence() ||
      version.sequence() > change_set.last_sequence()) {
    return make_error(kInvalid, "version=({}, {}) is not within sequences {}..{} of session_id={}",
                      version.session_id(), version.sequence(), change_set.first_sequence(),
                      change_set.last_sequence(), session_id);
  }
  if (status.size_bytes() > kMaxFileBytes) {
    return make_error(kInvalid, "size_bytes={} exceeds {}", status.size_bytes(), kMaxFileBytes);
  }
  if (has_unknown_fields(status) || has_unknown_fields(version) ||
      has_unknown_fields(status.data_version())) {
    return make_error(kInvalid, "status has unknown fields");
  }
  return {};
}

Result<void> check_entries(const proto::ObjectChange& change) {
  absl::flat_hash_set<std::string_view> names;
  names.reserve(static_cast<size_t>(change.entries_size()));
  for (const proto::EntryChange& entry : change.entries()) {
    RETURN_IF_ERROR(validate_name(entry.name()));
    if (!names.insert(entry.name()).second) {
      return make_error(kInvalid, "name={:?} occurs twice", entry.name());
    }
    if (entry.child_id() == entry.expected_child_id() ||
        (entry.child_id() != 0 && !is_valid_file_type(entry.child_type()))) {
      return make_error(kInvalid, "name={:?} has expected_child_id={} child_id={} child_type={}",
                        entry.name(), entry.expected_child_id(), entry.child_id(),
                        static_cast<int>(entry.child_type()));
    }
  }
  return {};
}

Result<void> check_allocation(const proto::ObjectChange& change) {
  const proto::Status& status = change.status();
  if (!is_valid_block_set(status.holes(), get_block_count(status.size_bytes())) ||
      get_run_count(status.holes()) > kMaxHoleCount) {
    return make_error(kInvalid, "holes with boundary_count={} are invalid for size_bytes={}",
                      status.holes_size(), status.size_bytes());
  }
  if (!is_valid_block_set(change.punched_blocks(), get_block_count(kMaxFileBytes))) {
    return make_error(kInvalid, "punched_blocks with boundary_count={} are invalid",
                      change.punched_blocks_size());
  }
  if (!is_valid_block_set(status.reserved_ranges(), kMaxFileBytes) ||
      get_run_count(status.reserved_ranges()) > kMaxReservedRangeCount) {
    return make_error(kInvalid, "reserved_ranges with boundary_count={} are invalid",
                      status.reserved_ranges_size());
  }
  if (status.reserved_bytes() > kMaxReservedBytes) {
    return make_error(kInvalid, "reserved_bytes={} exceeds {}", status.reserved_bytes(),
                      kMaxReservedBytes);
  }
  return {};
}

Result<void> check_writes(const proto::ObjectChange& change) {
  const uint64_t size_bytes = change.status().size_bytes();
  uint64_t previous_end = 0;
  for (const proto::DataWrite& write : change.writes()) {
    const uint64_t offset = write.offset();
    const uint64_t length_bytes = write.data().size();
    if (length_bytes == 0 || (offset % kBlockBytes) + length_bytes > kBlockBytes) {
      return make_error(kInvalid, "write at offset={} of {} bytes is empty or spans blocks", offset,
                        length_bytes);
    }
    if (write.has_pack_reference()) {
      return make_error(
          kInvalid, "write at offset={} has a pack_reference, which only a server may set", offset);
    }
    if (offset < previous_end || offset > size_bytes || length_bytes > size_bytes - offset) {
      return make_error(kInvalid, "write at offset={} of {} bytes is outside offsets {}..{}",
                        offset, length_bytes, previous_end, size_bytes);
    }
    previous_end = offset + length_bytes;
  }
  return {};
}

}  // namespace

Result<void> check_part_form(ShardId shard_id, const proto::ChangeSet& change_set) {
  if (change_set.first_sequence() == 0 ||
      change_set.first_sequence() > change_set.last_sequence()) {
    return make_error(kInvalid, "first_sequence={} and last_sequence={} are not a range",
                      change_set.first_sequence(), change_set.last_sequence());
  }
  InodeId previous_id = 0;
  for (const proto::ObjectChange& change : change_set.objects()) {
    if (change.inode_id() <= previous_id || get_shard_id(change.inode_id()) != shard_id) {
      return make_error(kInvalid, "inode_id={} is out of order or not on shard_id={}",
                        change.inode_id(), shard_id);
    }
    previous_id = change.inode_id();
  }
  if (change_set.charges_size() > 1 ||
      (change_set.charges_size() == 1 && change_set.charges(0).shard_id() != shard_id)) {
    return make_error(kInvalid, "the part may have only one charge, for shard_id={}", shard_id);
  }
  return {};
}

Result<void> check_object_change_form(SessionId session_id, const proto::ChangeSet& change_set,
                                      const proto::ObjectChange& change) {
  if (change.has_access()) {
    RETURN_IF_ERROR(check_access(change.inode_id(), change.access()));
  } else if (!change.has_expected_version()) {
    return make_error(kInvalid, "a change that creates an object must have access");
  }
  RETURN_IF_ERROR(check_status(session_id, change_set, change.status()));
  RETURN_IF_ERROR(check_entries(change));
  RETURN_IF_ERROR(check_allocation(change));
  return check_writes(change);
}

}  // namespace epochfs::server
