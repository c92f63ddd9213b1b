#include "server/check/record_checker.h"

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "model/limits.h"
#include "model/name.h"
#include "model/space.h"
#include "proto/peer.pb.h"
#include "server/check/defect_list.h"
#include "server/check/link_checker.h"
#include "server/check/pack_checker.h"
#include "server/coordinator/outbox_records.h"
#include "server/packs/pack_records.h"
#include "server/participant/block_records.h"
#include "server/participant/block_values.h"
#include "server/participant/file_data.h"
#include "server/participant/garbage_runs.h"
#include "server/participant/part_cursor.h"
#include "server/participant/record_format.h"
#include "server/snapshot/snapshot_state.h"
#include "server/space/space_accounts.h"
#include "storage/record_store.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kCacheBytes = 16 * kMiB;

class RecordChecker {
 public:
  RecordChecker(const storage::KeyValueReader& snapshot, ShardId shard_id,
                const std::stop_token& stop_token)
      : records_(storage::make_record_store(snapshot, kCacheBytes)),
        garbage_(*records_),
        snapshots_(*records_),
        shard_id_(shard_id),
        stop_token_(stop_token),
        links_(shard_id) {}

  proto::ReplicaCheckReply check_records() && {
    scan_prefix(RecordPrefix::kPartCursor, &RecordChecker::add_part_cursor);
    scan_prefix(RecordPrefix::kObject, &RecordChecker::check_object_record);
    finish_object();
    scan_prefix(RecordPrefix::kBlockLength, &RecordChecker::check_block);
    scan_prefix(RecordPrefix::kUndo, &RecordChecker::check_undo_record);
    if (has_shared_values()) {
      scan_prefix(RecordPrefix::kBlock, &RecordChecker::count_value_references);
      scan_prefix(RecordPrefix::kBlockPatch, &RecordChecker::count_value_references);
    } else {
      scan_prefix(RecordPrefix::kBlock, &RecordChecker::check_block_content);
      scan_prefix(RecordPrefix::kBlockPatch, &RecordChecker::check_block_patch);
    }
    scan_prefix(RecordPrefix::kOrphan, &RecordChecker::check_orphan_marker);
    scan_prefix(RecordPrefix::kOutbox, &RecordChecker::list_pending_objects);
    if (shard_id_ == kRootShardId && !records_->get_value(encode_inode_key(kRootInodeId))) {
      add_defect(report_, "the root directory is missing");
    }
    links_.finish_check(report_, /*has_partial_parts=*/!partial_inode_ids_.empty());
    check_snapshots();
    check_pack_records(*records_, report_);
    check_space();
    return std::move(report_);
  }

 private:
  using RecordCheck = Result<void> (RecordChecker::*)(std::string_view key, std::string_view value);

  void scan_prefix(RecordPrefix prefix, RecordCheck check) {
    const auto check_record = [&](std::string_view key, std::string_view value = {}) {
      if (const Result<void> result = (this->*check)(key, value); !result) {
        add_defect(
            report_, "inode_id={}: {}",
            decode_record_key_field(prefix == RecordPrefix::kUndo ? get_original_key(key) : key, 0)
                .value_or(0),
            result.error().message);
      }
      return !stop_token_.stop_requested();
    };
    if (prefix == RecordPrefix::kBlock || prefix == RecordPrefix::kBlockPatch) {
      records_->scan_keys(encode_record_key(prefix), encode_record_prefix_end(prefix),
                          check_record);
    } else {
      records_->scan_range(encode_record_key(prefix), encode_record_prefix_end(prefix),
                           check_record);
    }
  }

  template <typename... Arguments>
  static tl::unexpected<Error> make_defect(fmt::format_string<Arguments...> format,
                                           Arguments&&... arguments) {
    return make_error(std::errc::bad_message, format, std::forward<Arguments>(arguments)...);
  }

  Result<void> add_part_cursor(std::string_view /*key*/, std::string_view value) {
    ASSIGN_OR_RETURN(const PartCursor cursor, decode_part_cursor(value));
    partial_inode_ids_.insert(cursor.inode_id);
    used_ += cursor.freed_space;
    return {};
  }

  Result<void> check_object_record(std::string_view key, std::string_view value) {
    if (is_entry_key(key)) {
      return check_entry(key, value);
    }
    finish_object();
    ASSIGN_OR_RETURN(const InodeId inode_id, decode_record_key_field(key, 0));
    RETURN_IF_ERROR(decode_inode_record(value, object_));
    object_id_ = inode_id;
    report_.set_object_count(report_.object_count() + 1);
    used_ += get_record_cost(object_);
    links_.add_object(inode_id, object_);

    const int parent_count = object_.access().parent_ids_size();
    if (get_shard_id(inode_id) != shard_id_) {
      return make_defect("the object belongs to shard_id={}", get_shard_id(inode_id));
    }
    if (object_.access().type() == proto::FILE_TYPE_DIRECTORY && parent_count > 1) {
      return make_defect("the directory has {} parents", parent_count);
    }
    if (parent_count == 0 && !has_orphan_marker(inode_id)) {
      return make_defect("the object has no parent and is not listed as an orphan");
    }
    const uint64_t size_bytes = object_.status().size_bytes();
    if (object_.inline_data().size() >
        (is_stored_inline(object_.access().type(), size_bytes) ? size_bytes : 0)) {
      return make_defect("{} inline bytes do not fit size_bytes={}", object_.inline_data().size(),
                         size_bytes);
    }
    return {};
  }

  Result<void> check_entry(std::string_view key, std::string_view value) {
    ASSIGN_OR_RETURN(const EntryRecord entry, decode_entry_record(key, value));
    used_ += get_entry_cost(entry.name);
    if (entry.key.inode_id != object_id_ || object_.access().type() != proto::FILE_TYPE_DIRECTORY ||
        (object_.access().parent_ids().empty() && !partial_inode_ids_.contains(object_id_))) {
      return make_defect("entry name={:?} is not in a linked directory", entry.name);
    }
    ++entry_count_;
    subdirectory_count_ += entry.child_type == proto::FILE_TYPE_DIRECTORY ? 1 : 0;
    links_.add_entry(object_id_, object_, entry.child_id, entry.child_type);
    if (entry.key.position != get_entry_position(entry.name)) {
      return make_defect("entry name={:?} is at the wrong position", entry.name);
    }
    return validate_name(entry.name);
  }

  void finish_object() {
    const proto::Status& status = object_.status();
    if (object_id_ != 0 && !partial_inode_ids_.contains(object_id_) &&
        (status.entry_count() != entry_count_ ||
         status.subdirectory_count() != subdirectory_count_)) {
      add_defect(report_,
                 "inode_id={}: entry_count={} and subdirectory_count={}, but found {} and {}",
                 object_id_, status.entry_count(), status.subdirectory_count(), entry_count_,
                 subdirectory_count_);
    }
    object_id_ = 0;
    entry_count_ = 0;
    subdirectory_count_ = 0;
  }

  Result<void> check_block_values(const StoredBlock& block) {
    for (uint64_t value_index = 0; has_shared_values() && value_index <= block.header.patch_count;
         ++value_index) {
      if (const std::string key = block.get_value_key(value_index);
          has_block_value(*records_, key)) {
        reference_balance_ += std::hash<std::string_view>()(key);
      }
    }
    // The scan for the digest reports damaged blocks.
    if (const auto data = merge_block_records(*records_, block.inode_id, block.block_index,
                                              block.header, DamagePolicy::kReturnError);
        !data && data.error().code == kMalformedBlockErrorCode) {
      return tl::unexpected(data.error());
    }
    return {};
  }

  Result<void> check_undo_record(std::string_view undo_key, std::string_view value) {
    ASSIGN_OR_RETURN(const SnapshotNumber number, decode_record_key_field(undo_key, 0));
    const std::string_view key = get_original_key(undo_key);
    ASSIGN_OR_RETURN(const uint64_t size_bytes, get_retained_bytes(key, value));
    retained_bytes_[number] += size_bytes;
    if (value.empty() || !has_record_prefix(key, RecordPrefix::kBlockLength)) {
      return {};
    }
    ASSIGN_OR_RETURN(const StoredBlock block, decode_stored_block(key, value));
    return check_block_values(block);
  }

  void check_snapshots() {
    used_ += Space{snapshots_.get_total_bytes()};
    for (const auto& [number, size_bytes] : snapshots_.get_retained_bytes()) {
      retained_bytes_.try_emplace(number, 0);
    }
    if (retained_bytes_ != snapshots_.get_retained_bytes()) {
      add_defect(report_, "the undo records of the snapshots differ from their counters");
    }
    if (reference_balance_ != 0) {
      add_defect(report_, "the reference counts of shared blocks differ from their headers");
    }
  }

  // Until the first snapshot, each value belongs to the header with the same key fields.
  [[nodiscard]] bool has_shared_values() const { return snapshots_.get_last_number() != 0; }

  Result<void> count_value_references(std::string_view key, std::string_view /*value*/) {
    reference_balance_ -= read_reference_count(*records_, key) * std::hash<std::string_view>()(key);
    return {};
  }

  Result<void> check_block(std::string_view key, std::string_view value) {
    ASSIGN_OR_RETURN(const StoredBlock block, decode_stored_block(key, value));
    const auto& [inode_id, block_index, header] = block;
    used_ += get_block_cost(header.length_bytes);
    RETURN_IF_ERROR(check_block_values(block));
    if (garbage_.awaits_erasure(inode_id, block_index)) {
      return {};
    }
    ASSIGN_OR_RETURN(const proto::Object owner, read_object(inode_id));
    const uint64_t size_bytes = owner.status().size_bytes();
    if (!has_blocks(owner) || (block_index * kBlockBytes) + header.length_bytes > size_bytes) {
      return make_defect("block_index={} is not part of a file of size_bytes={}", block_index,
                         size_bytes);
    }
    return {};
  }

  Result<void> check_block_content(std::string_view key, std::string_view /*value*/) {
    RETURN_IF_ERROR(read_block_header(key));
    return {};
  }

  Result<void> check_block_patch(std::string_view key, std::string_view /*value*/) {
    ASSIGN_OR_RETURN(const BlockHeader header, read_block_header(key));
    ASSIGN_OR_RETURN(const uint64_t patch_index, decode_record_key_field(key, 2));
    if (patch_index >= header.patch_count) {
      return make_defect("patch_index={} is not below patch_count={}", patch_index,
                         header.patch_count);
    }
    return {};
  }

  // `key` is that of the block's content or of a patch.
  [[nodiscard]] Result<BlockHeader> read_block_header(std::string_view key) const {
    ASSIGN_OR_RETURN(const InodeId inode_id, decode_record_key_field(key, 0));
    ASSIGN_OR_RETURN(const uint64_t block_index, decode_record_key_field(key, 1));
    const auto value = records_->get_value(encode_block_header_key(inode_id, block_index));
    if (!value) {
      return make_defect("block_index={} has data but no recorded length", block_index);
    }
    return decode_block_header(*value);
  }

  Result<void> check_orphan_marker(std::string_view key, std::string_view /*value*/) {
    ASSIGN_OR_RETURN(const InodeId inode_id, decode_record_key_field(key, 0));
    ASSIGN_OR_RETURN(const proto::Object orphan, read_object(inode_id));
    if (!orphan.access().parent_ids().empty()) {
      return make_defect("the object has a parent but is listed as an orphan");
    }
    return {};
  }

  Result<void> list_pending_objects(std::string_view key, std::string_view value) {
    ASSIGN_OR_RETURN(const PartId id, decode_part_id(key));
    ASSIGN_OR_RETURN(const proto::BatchPart part, read_outbox_part(*records_, id, value));
    for (const proto::ObjectChange& change : part.change_set().objects()) {
      if (change.has_access()) {
        report_.add_pending_inode_ids(change.inode_id());
      }
      for (const proto::EntryChange& entry : change.entries()) {
        for (const InodeId child_id : {entry.expected_child_id(), entry.child_id()}) {
          if (child_id != 0) {
            report_.add_pending_inode_ids(child_id);
          }
        }
      }
    }
    return {};
  }

  void check_space() {
    const SpaceAccounts accounts(*records_);
    const Space recorded = accounts.get_used_space();
    *report_.mutable_used() = encode_space(used_);
    if (recorded != used_) {
      add_defect(report_, "the records use {} bytes and {} inodes, but the counters say {} and {}",
                 used_.bytes, used_.inodes, recorded.bytes, recorded.inodes);
    }
    // An overwrite needs no grant, even if it moves a block from a pack to the store.
    const Space saved{load_pack_totals(*records_).value_or(proto::PackTotals()).max_saved_bytes()};
    // The root directory exists before the shard has borrowed anything.
    const Space allowance = get_maximum(
        accounts.get_borrowed_total() - accounts.get_returned_total(), get_object_cost({}));
    if (const Space promised = recorded - saved + accounts.get_granted_space();
        partial_inode_ids_.empty() &&
        !(allowance + Space{accounts.get_overdraft_bytes()}).covers(promised)) {
      add_defect(report_,
                 "{} bytes and {} inodes are used or granted, but the allowance is {} and {}",
                 promised.bytes, promised.inodes, allowance.bytes, allowance.inodes);
    }
  }

  [[nodiscard]] bool has_orphan_marker(InodeId inode_id) const {
    return records_->get_value(encode_record_key(RecordPrefix::kOrphan, {inode_id})).has_value();
  }

  [[nodiscard]] Result<proto::Object> read_object(InodeId inode_id) const {
    const std::optional<std::string> value = records_->get_value(encode_inode_key(inode_id));
    if (!value) {
      return make_defect("a block or an orphan marker refers to an object that does not exist");
    }
    proto::Object record;
    RETURN_IF_ERROR(decode_inode_record(*value, record));
    return record;
  }

  std::unique_ptr<storage::RecordStore> records_;
  GarbageRuns garbage_;
  SnapshotState snapshots_;
  std::map<SnapshotNumber, uint64_t> retained_bytes_;
  // The hashes of the keys of block values: added for each header, and subtracted for each count.
  uint64_t reference_balance_ = 0;
  ShardId shard_id_;
  const std::stop_token& stop_token_;
  LinkChecker links_;
  proto::ReplicaCheckReply report_;
  Space used_;
  std::set<InodeId> partial_inode_ids_;  // The objects at which partially applied parts continue.
  // The object whose entries are being scanned.
  InodeId object_id_ = 0;
  proto::Object object_;
  uint64_t entry_count_ = 0;
  uint64_t subdirectory_count_ = 0;
};

}  // namespace

proto::ReplicaCheckReply check_shard_records(const storage::KeyValueReader& snapshot,
                                             ShardId shard_id, const std::stop_token& stop_token) {
  return RecordChecker(snapshot, shard_id, stop_token).check_records();
}

}  // namespace epochfs::server
