#include "server/snapshot/versioned_record_store.h"

#include <ranges>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/participant/block_values.h"
#include "server/participant/record_format.h"

namespace epochfs::server {

void VersionedRecordStore::set_part_number(std::optional<SnapshotNumber> number) {
  state_.raise_last_number(number.value_or(0));
  part_number_ = number;
  owner_ = {};
}

void VersionedRecordStore::put_record(std::string_view key, std::string value) {
  preserve_record(key, /*is_erasure=*/false);
  records_.put_record(key, std::move(value));
}

void VersionedRecordStore::erase_record(std::string_view key) {
  preserve_record(key, /*is_erasure=*/true);
  records_.erase_record(key);
}

std::optional<VersionedRecordStore::Version> VersionedRecordStore::find_version(
    SnapshotNumber first_number, std::string_view key) const {
  const auto& snapshots = state_.get_retained_bytes();
  for (auto next = snapshots.lower_bound(first_number); next != snapshots.end(); ++next) {
    if (std::optional<std::string> value = records_.get_value(encode_undo_key(next->first, key))) {
      return Version{next->first, *std::move(value)};
    }
  }
  return std::nullopt;
}

bool VersionedRecordStore::has_object(SnapshotNumber number, InodeId inode_id) const {
  const std::string key = encode_inode_key(inode_id);
  const std::optional<Version> version = find_version(number, key);
  return version ? !version->value.empty() : records_.get_value(key).has_value();
}

SnapshotNumber VersionedRecordStore::find_last_change_number(InodeId inode_id) const {
  const std::string key = encode_inode_key(inode_id);
  for (const auto& [number, size_bytes] : std::views::reverse(state_.get_retained_bytes())) {
    if (records_.get_value(encode_undo_key(number, key))) {
      return number;
    }
  }
  return 0;
}

void VersionedRecordStore::preserve_record(std::string_view key, bool is_erasure) {
  if (state_.find_newest_snapshot() == 0 || !is_versioned_key(key)) {
    return;
  }
  if (const InodeId inode_id = decode_owner_id(key); inode_id != owner_.inode_id) {
    owner_ = {inode_id, part_number_ ? *part_number_ : find_last_change_number(inode_id)};
  }
  while (const SnapshotNumber number = state_.find_newest_snapshot(owner_.write_number)) {
    if (save_with_owner(number, key, is_erasure)) {
      return;
    }
  }
}

bool VersionedRecordStore::save_with_owner(SnapshotNumber number, std::string_view key,
                                           bool is_erasure) {
  if (is_inode_key(key)) {
    return save_record(number, key, is_erasure);
  }
  if (std::exchange(owner_.saved_number, number) != number) {
    owner_.is_present = has_object(number, owner_.inode_id);
    if (owner_.is_present &&
        !save_record(number, encode_inode_key(owner_.inode_id), /*is_erasure=*/false)) {
      return false;
    }
  }
  return !owner_.is_present || save_record(number, key, is_erasure);
}

bool VersionedRecordStore::save_record(SnapshotNumber number, std::string_view key,
                                       bool is_erasure) {
  if (const std::optional<Version> version = find_version(number, key)) {
    // A temporary file leaves nothing behind.
    if (is_erasure && version->value.empty() && !find_version(version->number + 1, key)) {
      records_.erase_record(encode_undo_key(version->number, key));
    }
    return true;
  }
  std::optional<std::string> value = records_.get_value(key);
  return (!value && is_erasure) ||
         add_version(number, key, std::move(value).value_or(""), is_erasure);
}

bool VersionedRecordStore::add_version(SnapshotNumber number, std::string_view key,
                                       std::string value, bool is_erasure) {
  if (!state_.add_record(number, require_well_formed(get_retained_bytes(key, value)), is_erasure)) {
    return false;
  }
  if (!value.empty() && has_record_prefix(key, RecordPrefix::kBlockLength)) {
    retain_block_values(records_, require_well_formed(decode_stored_block(key, value)));
  }
  records_.put_record(encode_undo_key(number, key), std::move(value));
  return true;
}

void VersionedRecordStore::update_later_versions(InodeId inode_id,
                                                 absl::FunctionRef<void(proto::Object&)> update) {
  const std::string key = encode_inode_key(inode_id);
  const SnapshotNumber part_number = part_number_.value();
  std::optional<Version> version = find_version(part_number + 1, key);
  // The snapshots that precede the part read this version too, so they need a copy.
  while (const SnapshotNumber number = version ? state_.find_newest_snapshot(part_number) : 0) {
    if (find_version(number, key).value().number <= part_number ||
        add_version(number, key, version.value().value, /*is_erasure=*/false)) {
      break;
    }
  }
  for (; version; version = find_version(version->number + 1, key)) {
    PROBE("snapshot.late_hot_change");
    proto::Object record;
    require_well_formed(decode_inode_record(version->value, record));
    update(record);
    records_.put_record(encode_undo_key(version->number, key), serialize_message(record));
  }
}

void VersionedRecordStore::erase_deleted_snapshots(uint64_t count_limit) {
  const SnapshotNumber number = state_.find_deleted_snapshot();
  if (number == 0) {
    return;
  }
  std::vector<std::pair<std::string, std::string>> versions;
  uint64_t record_count = 0;
  records_.scan_range(encode_undo_key(number), encode_undo_key(number + 1),
                      [&](std::string_view undo_key, std::string_view value) {
                        const std::string_view key = get_original_key(undo_key);
                        versions.emplace_back(key, value);
                        if (!value.empty() && has_record_prefix(key, RecordPrefix::kBlockLength)) {
                          record_count +=
                              require_well_formed(decode_block_header(value)).patch_count;
                        }
                        return ++record_count < count_limit;
                      });
  for (auto& [key, value] : versions) {
    erase_version(number, key, std::move(value));
  }
  if (record_count < count_limit) {
    state_.forget_snapshot(number);
  }
}

void VersionedRecordStore::erase_version(SnapshotNumber number, std::string_view key,
                                         std::string value) {
  const uint64_t size_bytes = require_well_formed(get_retained_bytes(key, value));
  const SnapshotNumber predecessor = state_.find_newest_snapshot(number);
  const std::string predecessor_key = encode_undo_key(predecessor, key);
  const std::optional<std::string> older_value =
      predecessor == 0 ? std::nullopt : records_.get_value(predecessor_key);
  const bool is_needed = predecessor != 0 && !older_value &&
                         (is_inode_key(key) || has_object(predecessor, decode_owner_id(key)));
  state_.move_record(number, is_needed ? predecessor : 0, size_bytes);
  if (is_needed) {
    PROBE("snapshot.record_moved");
    records_.put_record(predecessor_key, std::move(value));
  } else if (!value.empty() && has_record_prefix(key, RecordPrefix::kBlockLength)) {
    release_block_values(records_, require_well_formed(decode_stored_block(key, value)));
  }
  records_.erase_record(encode_undo_key(number, key));
  if (older_value && older_value->empty() && !find_version(number, key) &&
      !records_.get_value(key)) {
    records_.erase_record(predecessor_key);
  }
}

}  // namespace epochfs::server
