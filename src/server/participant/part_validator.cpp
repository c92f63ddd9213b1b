#include "server/participant/part_validator.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/probe.h"
#include "model/limits.h"
#include "server/participant/change_authorizer.h"
#include "server/participant/change_cost.h"
#include "server/participant/change_form.h"
#include "server/participant/hot_object_change.h"
#include "server/slice_limits.h"

namespace epochfs::server {
namespace {

constexpr std::errc kInvalid = std::errc::invalid_argument;
// Without the sliced format, a part is one Raft batch, which a server of version 0.1.0 must parse.
// The sender of a larger batch repeats it in shorter runs of epochs, each of which is far smaller.
constexpr uint64_t kMaxUnslicedBytes = kGiB;
// Each entry of a valid batch changes at most two links, and each of those one parent pointer.
constexpr uint64_t kMaxLinkChangeCount = 4 * kMaxChangeSetRecordCount;

// Checks the object's state after `change`. `access` is its resulting access.
Result<void> check_resulting_state(const proto::Access& access, const proto::ObjectChange& change) {
  const proto::Status& status = change.status();
  if (access.type() != proto::FILE_TYPE_REGULAR &&
      (status.size_bytes() != 0 || status.reserved_bytes() != 0)) {
    return make_error(kInvalid, "size_bytes={} with reserved_bytes={} requires a regular file",
                      status.size_bytes(), status.reserved_bytes());
  }
  if (status.access_time_update() != proto::TIME_UPDATE_NONE ||
      status.modification_time_update() != proto::TIME_UPDATE_NONE) {
    return make_error(kInvalid, "a time update requires a hot file");
  }
  if (access.type() != proto::FILE_TYPE_DIRECTORY && !change.entries().empty()) {
    return make_error(kInvalid, "entries require a directory");
  }
  if (access.parent_ids().empty() && status.entry_count() != 0) {
    return make_error(kInvalid, "an unlinked directory has entry_count={}", status.entry_count());
  }
  if (change.is_unreferenced() && !access.parent_ids().empty()) {
    return make_error(kInvalid, "is_unreferenced is set with parent_count={}",
                      access.parent_ids_size());
  }
  return {};
}

Result<void> check_charge(const Space& charge, const Space& unused_grant,
                          const UsageChange& usage) {
  if (!unused_grant.covers(charge)) {
    return make_error(std::errc::no_space_on_device,
                      "charge of {} bytes and {} inodes exceeds the unused grant of {} and {}",
                      charge.bytes, charge.inodes, unused_grant.bytes, unused_grant.inodes);
  }
  const Space growth = usage.added - usage.removed;
  if (!charge.covers(growth)) {
    return make_error(std::errc::no_space_on_device,
                      "growth of {} bytes and {} inodes exceeds the charge of {} and {}",
                      growth.bytes, growth.inodes, charge.bytes, charge.inodes);
  }
  return {};
}

}  // namespace

std::optional<proto::ValidateReply> PartValidator::validate_slice(uint64_t record_limit) {
  if (Result<void> result = check_slice(record_limit); !result) {
    PROBE("participant.part_rejected");
    reply_.Clear();
    reply_.set_rejection(std::move(result.error().message));
  } else if (checked_object_count_ < part_.objects_size()) {
    return std::nullopt;
  }
  return std::move(reply_);
}

Result<void> PartValidator::check_header() const {
  if (writer_.progress.is_ended) {
    return make_error(kInvalid, "session_id={} has ended", writer_.session_id);
  }
  if (part_.first_sequence() <= writer_.progress.applied_sequence) {
    return make_error(kInvalid, "first_sequence={} is not after applied_sequence={}",
                      part_.first_sequence(), writer_.progress.applied_sequence);
  }
  return check_part_form(shard_id_, part_);
}

Result<void> PartValidator::check_slice(uint64_t record_limit) {
  if (checked_object_count_ == 0 && !next_item_index_) {
    RETURN_IF_ERROR(check_header());
  }
  for (slice_record_count_ = 0; checked_object_count_ < part_.objects_size();) {
    if (slice_record_count_ >= record_limit) {
      return {};
    }
    const InodeId inode_id = part_.objects(checked_object_count_).inode_id();
    if (const Result<void> result = check_object_slice(record_limit); !result) {
      return make_error(result.error().code, "inode_id={}: {}", inode_id, result.error().message);
    }
  }
  if (!writer_.has_sliced_format && rewritten_bytes_ > kMaxUnslicedBytes) {
    return make_error(
        std::errc::message_size,
        "the part rewrites {} bytes, and the limit is {} until all servers are upgraded",
        rewritten_bytes_, kMaxUnslicedBytes);
  }
  RETURN_IF_ERROR(check_charge(get_part_charge(part_), writer_.unused_grant, usage_));
  RETURN_IF_ERROR(links_.check_local_links(reply_));
  // A larger reply could not be sent, and its repetition would block the coordinator's other calls.
  if (const uint64_t size_bytes = reply_.ByteSizeLong(); size_bytes > kMaxChangeSetBytes) {
    return make_error(std::errc::message_size,
                      "the changed links to other shards take {} bytes, the limit is {}",
                      size_bytes, kMaxChangeSetBytes);
  }
  return {};
}

Result<void> PartValidator::check_object_slice(uint64_t record_limit) {
  const proto::ObjectChange& sent_change = part_.objects(checked_object_count_);
  if (!next_item_index_) {
    RETURN_IF_ERROR(check_object_change_form(writer_.session_id, part_, sent_change));
    // The leases come first, so that a rejection reveals nothing about an unleased object.
    RETURN_IF_ERROR(check_leases(sent_change));
    rebased_change_.reset();
    if (is_hot_object_change(tables_, sent_change)) {
      rebased_change_ = rebase_hot_object_change(tables_, sent_change);
    }
    RETURN_IF_ERROR(begin_object(rebased_change_ ? *rebased_change_ : sent_change));
    next_item_index_ = 0;
    ++slice_record_count_;
  }
  const proto::ObjectChange& change = rebased_change_ ? *rebased_change_ : sent_change;
  for (int& index = *next_item_index_; index < change.entries_size() + change.writes_size();
       ++index, ++slice_record_count_) {
    if (slice_record_count_ >= record_limit) {
      return {};
    }
    RETURN_IF_ERROR(check_item(change, index));
  }
  next_item_index_.reset();
  ++checked_object_count_;
  return finish_object(change);
}

Result<void> PartValidator::begin_object(const proto::ObjectChange& change) {
  RETURN_IF_ERROR(load_expected_record(change));
  // A mount repeats the stored origin, which release 0.4.0 has accepted from any client.
  if (const InodeId origin_id = change.status().origin_inode_id();
      change.has_content_source() ||
      (origin_id != 0 && origin_id != record_.status().origin_inode_id())) {
    return make_error(
        std::errc::invalid_argument,
        "content_source and origin_inode_id={} are only for clones, which are not supported",
        origin_id);
  }
  // Readers hold the same lease, and a time that equals the stored one may differ when it is
  // applied.
  if (rebased_change_ && !writer_.rights.may_write(record_.access())) {
    return make_error(std::errc::permission_denied,
                      "the credential may not write to a hot object with mode={:o}",
                      record_.access().mode());
  }
  if (writer_.rights.is_restricted()) {
    RETURN_IF_ERROR(authorize_change(writer_.rights, record_, change, reply_));
    if (const auto& parent_ids = record_.access().parent_ids();
        parent_ids.size() == 1 && change.inode_id() != kRootInodeId &&
        reported_parent_ids_.insert(parent_ids[0]).second) {
      reply_.add_parent_ids(parent_ids[0]);
    }
  }
  RETURN_IF_ERROR(
      check_resulting_state(change.has_access() ? change.access() : record_.access(), change));
  RETURN_IF_ERROR(check_access_change(change));
  measure_attribute_change(tables_.blocks, record_, change, usage_);
  entry_count_ = record_.status().entry_count();
  subdirectory_count_ = record_.status().subdirectory_count();
  if (!writer_.has_sliced_format) {
    rewritten_bytes_ += record_.ByteSizeLong() + (has_blocks(record_) ? kBlockBytes : 0);
  }
  // A small change to an object with many links or attributes reads a large record.
  slice_record_count_ += (get_object_cost(record_.access()).bytes +
                          (sizeof(InodeId) * record_.access().parent_ids_size())) /
                         kSliceBytesPerRecord;
  return {};
}

Result<void> PartValidator::check_item(const proto::ObjectChange& change, int item_index) {
  if (item_index < change.entries_size()) {
    return check_entry_change(change.inode_id(), change.entries(item_index));
  }
  const uint64_t earlier_bytes = usage_.added.bytes;
  measure_write(tables_.blocks, record_, change, item_index - change.entries_size(), usage_);
  rewritten_bytes_ += usage_.added.bytes - earlier_bytes;
  return {};
}

Result<void> PartValidator::finish_object(const proto::ObjectChange& change) const {
  const proto::Status& status = change.status();
  if (status.entry_count() != entry_count_ || status.subdirectory_count() != subdirectory_count_) {
    return make_error(kInvalid, "entry_count={} and subdirectory_count={} must be {} and {}",
                      status.entry_count(), status.subdirectory_count(), entry_count_,
                      subdirectory_count_);
  }
  return {};
}

Result<void> PartValidator::check_leases(const proto::ObjectChange& change) const {
  const Key status_key{change.inode_id(), kStatusPosition};
  const Key access_key{change.inode_id(), kAccessPosition};
  if (!is_hot_object_change(tables_, change) ||
      !is_readable(tables_.leases.get_mode(writer_.session_id, status_key))) {
    RETURN_IF_ERROR(check_exclusive_lease(status_key));
  }
  if (writer_.rights.is_restricted() && !change.has_expected_version() &&
      tables_.leases.get_mode(writer_.session_id, access_key) != proto::LEASE_MODE_EDGE_BACKED) {
    return make_error(std::errc::no_lock_available, "the id is not a fresh id of the session");
  }
  return change.has_access() ? check_exclusive_lease(access_key) : Result<void>();
}

Result<void> PartValidator::check_exclusive_lease(Key key) const {
  if (!is_exclusive(tables_.leases.get_mode(writer_.session_id, key))) {
    return make_error(std::errc::no_lock_available, "no exclusive lease on position={}",
                      key.position);
  }
  return {};
}

Result<void> PartValidator::load_expected_record(const proto::ObjectChange& change) {
  const bool is_stored = tables_.objects.read_inode(change.inode_id(), record_);
  if (!change.has_expected_version()) {
    if (is_stored) {
      return make_error(std::errc::file_exists, "the change creates an object that exists");
    }
    record_.Clear();
    return {};
  }
  if (!is_stored) {
    return make_error(std::errc::no_such_file_or_directory, "the object does not exist");
  }
  const proto::Version& expected = change.expected_version();
  const proto::Version& stored = record_.status().version();
  if (expected.session_id() != stored.session_id() || expected.sequence() != stored.sequence()) {
    return make_error(kInvalid, "expected_version=({}, {}) differs from version=({}, {})",
                      expected.session_id(), expected.sequence(), stored.session_id(),
                      stored.sequence());
  }
  return {};
}

Result<void> PartValidator::check_access_change(const proto::ObjectChange& change) {
  if (!change.has_access()) {
    return {};
  }
  const proto::Access& before = record_.access();
  const proto::Access& after = change.access();
  if (change.has_expected_version() &&
      (before.type() != after.type() || before.symlink_target() != after.symlink_target() ||
       before.device_number() != after.device_number())) {
    return make_error(kInvalid, "type, symlink_target and device_number are immutable");
  }
  RETURN_IF_ERROR(check_hidden_values(before, after));
  const auto add_missing_parents = [&](const proto::Access& from, const proto::Access& other,
                                       int32_t count) {
    std::ranges::set_difference(from.parent_ids(), other.parent_ids(),
                                std::back_inserter(changed_parent_ids_));
    for (const InodeId parent_id : changed_parent_ids_) {
      links_.add_change(parent_id, change.inode_id(), after.type(), count);
    }
    changed_parent_ids_.clear();
  };
  add_missing_parents(before, after, 1);
  add_missing_parents(after, before, -1);
  if (links_.get_change_count() > kMaxLinkChangeCount) {
    return make_error(std::errc::message_size, "the part changes more than {} links",
                      kMaxLinkChangeCount);
  }
  return {};
}

Result<void> PartValidator::check_entry_change(InodeId directory_id,
                                               const proto::EntryChange& entry) {
  RETURN_IF_ERROR(check_exclusive_lease({directory_id, get_entry_position(entry.name())}));
  const ShardObjectStore::Child child =
      record_.status().entry_count() == 0 ? ShardObjectStore::Child{}
                                          : tables_.objects.find_entry(directory_id, entry.name());
  if (child.inode_id != entry.expected_child_id()) {
    return make_error(kInvalid, "name={:?} has child_id={}, not expected_child_id={}", entry.name(),
                      child.inode_id, entry.expected_child_id());
  }
  if (child.inode_id != 0) {
    --entry_count_;
    subdirectory_count_ -= child.type == proto::FILE_TYPE_DIRECTORY ? 1 : 0;
    links_.add_change(directory_id, child.inode_id, child.type, -1);
  }
  if (entry.child_id() != 0) {
    ++entry_count_;
    subdirectory_count_ += entry.child_type() == proto::FILE_TYPE_DIRECTORY ? 1 : 0;
    links_.add_change(directory_id, entry.child_id(), entry.child_type(), 1);
  }
  measure_entry_change(entry, usage_);
  return {};
}

}  // namespace epochfs::server
