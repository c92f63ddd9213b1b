#include "raft/replicated_store.h"

#include <fmt/core.h>

#include <string>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "base/serialization.h"

namespace epochfs::raft {
namespace {

constexpr std::string_view kStoreRecordKey("\0raft", 5);

}  // namespace

ReplicatedStore::ReplicatedStore(Runtime& runtime, RaftContext& context,
                                 storage::KeyValueStore& store)
    : runtime_(runtime), context_(context), store_(store) {
  RaftLog& log = context.get_log();
  const std::optional<LogPosition> position = load_store_record();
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
}

ReplicatedStore::~ReplicatedStore() {
  const std::lock_guard lock(flush_gate_->mutex);
  flush_gate_->is_closed = true;
}

std::optional<uint64_t> ReplicatedStore::find_committed_batch_end() const {
  if (!context_.has_usable_store() || context_.is_halted()) {
    return std::nullopt;
  }
  for (uint64_t index = context_.get_applied_position().index + 1;
       index <= context_.get_commit_index(); ++index) {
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
  proto::WriteBatch batch;
  if (!batch.ParseFromString(bytes)) {
    context_.halt_member(fmt::format("the batch that ends at index={} is malformed", end_index));
    return std::nullopt;
  }
  return batch;
}

void ReplicatedStore::apply_batch(proto::WriteBatch batch, LogPosition position) {
  write_batch(std::move(batch), position);
  context_.set_applied_position(position);
}

void ReplicatedStore::begin_snapshot() {
  context_.set_applied_position(std::nullopt);
  store_.erase_all();
  write_batch({}, std::nullopt);
}

void ReplicatedStore::finish_snapshot(LogPosition position, Task on_installed) {
  write_batch({}, position);
  flush_in_background([this, position, on_installed = std::move(on_installed)] {
    context_.get_log().set_base_position(position);
    context_.set_applied_position(position);
    on_installed();
  });
}

void ReplicatedStore::flush_in_background(Task on_flushed) {
  runtime_.run_in_background(
      [gate = flush_gate_, &store = store_] {
        const std::lock_guard lock(gate->mutex);
        if (!gate->is_closed) {
          store.flush_batches();
        }
      },
      lifetime_.guard_callback(std::move(on_flushed)));
}

std::optional<LogPosition> ReplicatedStore::load_store_record() {
  const std::optional<std::string> bytes = store_.get_value(kStoreRecordKey);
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

void ReplicatedStore::write_batch(proto::WriteBatch batch, std::optional<LogPosition> position) {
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
  store_.apply_batch(batch);
}

}  // namespace epochfs::raft
