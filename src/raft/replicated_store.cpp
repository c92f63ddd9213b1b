#include "raft/replicated_store.h"

#include <fmt/core.h>

#include <string>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "base/serialization.h"
#include "raft/batch_encoding.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

constexpr std::string_view kStoreRecordKey = storage::kPositionKey;
// A store that finishes no write for this long is on a full or failing disk.
constexpr uint64_t kStoreStallTicks = 100;

}  // namespace

ReplicatedStore::ReplicatedStore(Runtime& runtime, RaftContext& context,
                                 storage::KeyValueStore& store)
    : context_(context), store_(store), writer_(runtime, store) {
  RaftLog& log = context.get_log();
  // A store whose position is unreadable is kept until a snapshot replaces it.
  const std::optional<LogPosition> position =
      store.read_value(kStoreRecordKey) ? load_store_record(store) : std::nullopt;
  if (context.get_options().has_retired_files &&
      (!log.is_end_known() ||
       (!log.is_base_known() && !log.contains_position(position.value_or(LogPosition{}))))) {
    log.mark_entries_lost();
  }
  if (!log.is_base_known()) {
    PROBE("raft.log_prefix_lost");
    store_.flush_batches();
    log.mark_incomplete();
    log.set_base_position(position.value_or(LogPosition{}));
  }
  if (!position || position->index < log.get_base_position().index) {
    PROBE("raft.snapshot_interrupted");
    return;
  }
  if (!log.contains_position(*position)) {
    PROBE("raft.store_ahead_of_log");
    store_.flush_batches();
    log.set_base_position(*position);
  }
  context.set_applied_position(position);
  submitted_index_ = position->index;
}

void ReplicatedStore::advance_tick() {
  writer_.advance_tick();
  context_.set_store_stalled(writer_.get_busy_tick_count() >= kStoreStallTicks);
}

bool ReplicatedStore::is_backlogged() const {
  return context_.has_usable_store() &&
         context_.get_log().get_range_bytes(context_.get_applied_position().index,
                                            submitted_index_) >=
             context_.get_options().window_bytes;
}

std::optional<uint64_t> ReplicatedStore::find_committed_batch_end() const {
  if (!context_.has_usable_store() || context_.is_halted() || is_backlogged()) {
    return std::nullopt;
  }
  for (uint64_t index = submitted_index_ + 1; index <= context_.get_commit_index(); ++index) {
    if (!context_.get_log().is_continued(index)) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<proto::WriteBatch> ReplicatedStore::read_batch(uint64_t after_index,
                                                             uint64_t end_index) {
  const RaftLog& log = context_.get_log();
  const uint64_t term = log.get_position(end_index).term;
  std::string bytes;
  for (uint64_t index = after_index + 1; index <= end_index; ++index) {
    if (log.get_position(index).term != term) {
      PROBE("raft.partial_batch_discarded");
    } else if (bytes.empty()) {
      bytes = std::move(*log.read_entry(index).mutable_data());
    } else {
      bytes += log.read_entry(index).data();
    }
  }
  std::optional<proto::WriteBatch> batch = decode_write_batch(bytes);
  if (!batch) {
    context_.halt_member(fmt::format("the batch that ends at index={} is malformed", end_index));
  }
  return batch;
}

LogPosition ReplicatedStore::collect_logged_writes(LogPosition position, uint64_t last_index,
                                                   uint64_t limit_bytes,
                                                   const storage::KeyInterval& interval,
                                                   WritesByKey& writes) {
  const RaftLog& log = context_.get_log();
  const uint64_t start_index = position.index;
  for (uint64_t index = start_index + 1;
       index <= last_index && log.get_range_bytes(start_index, position.index) < limit_bytes;
       ++index) {
    if (log.is_continued(index)) {
      continue;
    }
    std::optional<proto::WriteBatch> batch = read_batch(position.index, index);
    if (!batch) {
      break;
    }
    for (proto::KeyValueWrite& write : *batch->mutable_writes()) {
      if (interval.contains_key(write.key())) {
        proto::KeyValueWrite& latest_write = writes[write.key()];
        latest_write = std::move(write);
      }
    }
    position = log.get_position(index);
  }
  return position;
}

void ReplicatedStore::apply_batch(proto::WriteBatch batch, LogPosition position, Task on_applied) {
  submitted_index_ = position.index;
  Task on_written =
      submitted_batches_.guard_callback([this, position, on_applied = std::move(on_applied)] {
        context_.set_applied_position(position);
        on_applied();
      });
  writer_.add_write(
      {.batch = add_store_record(std::move(batch), position), .on_written = std::move(on_written)});
}

void ReplicatedStore::repair_interval(const storage::KeyInterval& interval,
                                      proto::WriteBatch records, Task on_done) {
  if (interval.contains_key(kStoreRecordKey)) {
    records =
        add_store_record(std::move(records), context_.get_log().get_position(submitted_index_));
  }
  writer_.add_write({.batch = std::move(records),
                     .repaired_interval = interval,
                     .on_written = std::move(on_done)});
}

void ReplicatedStore::write_local_record(std::string_view key, std::string value, bool is_flushed) {
  StoreWriter::Write write;
  proto::KeyValueWrite& record = *write.batch.add_writes();
  record.set_key(std::string(key));
  record.set_value(std::move(value));
  if (is_flushed) {
    write.on_written = [this] { flush_in_background([] {}); };
  }
  writer_.add_write(std::move(write));
}

bool ReplicatedStore::can_create_snapshot() const {
  return context_.has_usable_store() && !get_damage().get_intervals()->find_overlap(
                                            kStoreRecordKey, std::string(kStoreRecordKey) + '\0');
}

ReplicatedStore::Snapshot ReplicatedStore::create_snapshot() {
  std::shared_ptr<const storage::KeyValueReader> reader = store_.create_snapshot();
  const std::optional<LogPosition> position = load_store_record(*reader);
  CHECK(position.has_value(), "create_snapshot requires a usable store");
  return {std::move(reader), *position};
}

void ReplicatedStore::begin_snapshot() {
  submitted_batches_.cancel_callbacks();
  get_damage().set_retired_files_redundant(false);
  context_.set_applied_position(std::nullopt);
  writer_.add_write({.erases_all = true, .batch = add_store_record({}, std::nullopt)});
}

void ReplicatedStore::apply_snapshot_chunk(const proto::RaftSnapshotChunk& chunk, Task on_applied) {
  // A flush writes one table, whose compaction must fit in the disk's reserve.
  unflushed_chunk_bytes_ += chunk.batch().ByteSizeLong();
  if (unflushed_chunk_bytes_ >= context_.get_options().flush_interval_bytes) {
    unflushed_chunk_bytes_ = 0;
    on_applied = [this, on_flushed = std::move(on_applied)] { flush_in_background(on_flushed); };
  }
  StoreWriter::Write write{.batch = chunk.batch(), .on_written = std::move(on_applied)};
  if (chunk.has_damaged_interval()) {
    PROBE("raft.snapshot_with_damage");
    write.damaged_interval = storage::decode_key_interval(chunk.damaged_interval());
  }
  writer_.add_write(std::move(write));
}

void ReplicatedStore::finish_snapshot(LogPosition position, bool is_suspect_copy,
                                      Task on_installed) {
  Task on_flushed = [this, position, on_installed = std::move(on_installed)] {
    context_.get_log().set_base_position(position);
    context_.set_applied_position(position);
    submitted_index_ = position.index;
    on_installed();
  };
  writer_.add_write({.is_suspect_copy = is_suspect_copy,
                     .batch = add_store_record({}, position),
                     .on_written = [this, on_flushed = std::move(on_flushed)] {
                       flush_in_background(on_flushed);
                     }});
}

std::optional<LogPosition> ReplicatedStore::load_store_record(
    const storage::KeyValueReader& reader) {
  const std::optional<std::string> bytes = reader.get_value(kStoreRecordKey);
  if (!bytes) {
    return LogPosition{};
  }
  proto::RaftStoreRecord record;
  CHECK(record.ParseFromString(*bytes), "the store's Raft record is malformed");
  CHECK(record.format_version() == kRaftFormatVersion,
        "the store's Raft record has format_version={}, but this program supports only {}",
        record.format_version(), kRaftFormatVersion);
  context_.adopt_committed_membership(record.membership());
  if (!record.has_applied_position()) {
    return std::nullopt;
  }
  return decode_log_position(record.applied_position());
}

proto::WriteBatch ReplicatedStore::add_store_record(proto::WriteBatch batch,
                                                    std::optional<LogPosition> position) const {
  proto::RaftStoreRecord record;
  record.set_format_version(kRaftFormatVersion);
  if (position) {
    *record.mutable_applied_position() = encode_log_position(*position);
  }
  if (const auto& membership = context_.get_committed_membership(); membership.version() != 0) {
    *record.mutable_membership() = membership;
  }
  proto::KeyValueWrite& write = *batch.add_writes();
  write.set_key(std::string(kStoreRecordKey));
  write.set_value(serialize_message(record));
  return batch;
}

bool is_store_filled(const storage::KeyValueReader& store) {
  const Result<std::optional<std::string>> bytes = store.read_value(kStoreRecordKey);
  proto::RaftStoreRecord record;
  return !bytes || !record.ParseFromString(bytes->value_or("")) ||
         record.applied_position().index() != 0;
}

}  // namespace epochfs::raft
