#include "edge/epoch_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "base/serialization.h"

namespace epochfs::edge {
namespace {

// Charged for each record in addition to its size. It covers the index in memory, and exceeds the
// framing of the AppendLog, so that a log without dead records never needs compaction.
constexpr uint64_t kRecordOverheadBytes = 256;
// Copied between two syncs, which bounds the delay of other requests.
constexpr uint64_t kCompactionStepBytes = kMiB;
// The log of a credential with this id stores its revocation.
constexpr SessionId kRevocationSessionId = 0;

// Returns whether forgetting `log` loses no epoch and nothing that a recovery needs to know.
bool is_unused(const SessionLog& log) {
  return log.epochs.empty() && log.connection_count == 0 &&
         (log.is_discarded || log.is_retained || (!log.is_fenced && !log.is_refilling()));
}

}  // namespace

Sequence SessionLog::get_end_sequence() const {
  return epochs.empty() ? committed_sequence : epochs.rbegin()->second.last_sequence;
}

Sequence SessionLog::get_durable_sequence() const {
  return std::clamp(synced_sequence, committed_sequence, get_end_sequence());
}

EpochStore::EpochStore(storage::AppendLog& log, EdgeNodeOptions options, uint64_t disk_id)
    : append_log_(log), options_(std::move(options)), disk_id_(disk_id), last_fence_id_(disk_id) {
  append_log_.replay_records(
      [this](Position position, std::string_view bytes) { replay_record(position, bytes); });
  for (auto& [key, session_log] : logs_) {
    finish_replay(session_log);
  }
  start_compaction_if_needed();
}

SessionLog* EpochStore::find_log(SessionLogKey key) {
  const auto entry = logs_.find(key);
  return entry == logs_.end() ? nullptr : &entry->second;
}

SessionLog& EpochStore::find_or_create_log(SessionLogKey key) {
  const auto [entry, is_new] = logs_.try_emplace(key, SessionLog{.key = key});
  if (is_new) {
    write_state(entry->second);
  }
  return entry->second;
}

SessionLog& EpochStore::attach_log(SessionLogKey key, const proto::EdgeAttachRequest& request) {
  const auto [entry, is_new] = logs_.try_emplace(key, SessionLog{.key = key});
  SessionLog& log = entry->second;
  const bool had_position = log.history_position.has_value();
  if (!log.was_attached()) {
    log.initial_sealed_sequence = request.sealed_sequence();
  }
  advance_history_position(log, request.history_position());
  if (is_new || log.history_position.has_value() != had_position) {
    write_state(log);
  }
  return log;
}

bool EpochStore::has_capacity(uint64_t change_set_bytes) const {
  return !options_.is_disk_full() &&
         live_bytes_ + change_set_bytes + kRecordOverheadBytes <= options_.capacity_bytes;
}

void EpochStore::append_epoch(SessionLog& log, proto::EdgeEpoch epoch) {
  CHECK(!log.is_fenced && epoch.first_sequence() == log.get_end_sequence() + 1);
  proto::EdgeLogRecord record;
  record.set_first_sequence(epoch.first_sequence());
  record.set_last_sequence(epoch.last_sequence());
  record.set_is_unbacked(epoch.is_unbacked());
  record.set_change_set(std::move(*epoch.mutable_change_set()));
  write_record(log, std::move(record));
}

void EpochStore::advance_watermark(SessionLog& log, Sequence committed_sequence) {
  if (committed_sequence > log.committed_sequence) {
    log.committed_sequence = committed_sequence;
    write_state(log);
  }
}

void EpochStore::advance_history_position(SessionLog& log, const proto::HistoryPosition& position) {
  const proto::HistoryPosition& known =
      log.history_position ? *log.history_position : proto::HistoryPosition::default_instance();
  if (std::pair(position.term(), position.index()) > std::pair(known.term(), known.index())) {
    log.history_position = position;
  }
}

void EpochStore::fence_log(SessionLog& log) {
  log.fence_id = ++last_fence_id_;
  if (!std::exchange(log.is_fenced, true)) {
    write_state(log);
  }
}

void EpochStore::lift_fence(SessionLog& log, uint64_t fence_id) {
  if (log.is_fenced && !log.is_discarded && fence_id != 0 && fence_id == log.fence_id) {
    log.is_retained = false;
    log.is_fenced = false;
    write_state(log);
  }
}

void EpochStore::discard_log(SessionLog& log) {
  if (!std::exchange(log.is_discarded, true)) {
    log.is_fenced = true;
    write_state(log);
  }
}

void EpochStore::discard_logs_of_cluster(uint64_t cluster_id) {
  for (auto& [key, log] : logs_) {
    if (key.cluster_id == cluster_id) {
      discard_log(log);
    }
  }
}

void EpochStore::retain_log(SessionLog& log) {
  log.fence_id = ++last_fence_id_;
  if (!log.is_discarded && !log.is_retained) {
    log.is_fenced = true;
    log.is_retained = true;
    write_state(log);
  }
}

void EpochStore::revoke_credential(uint64_t credential_id) {
  if (revoked_ids_.insert(credential_id).second) {
    write_state(find_or_create_log({kRevocationSessionId, credential_id}));
  }
}

// A record is trimmed only once the record that superseded it is durable.
void EpochStore::sync_changes(Task on_synced) {
  append_log_.sync_records(lifetime_.guard_callback(
      [this, position = get_first_live_position(), on_synced = std::move(on_synced)] {
        trim_position_ = std::max(trim_position_, position);
        append_log_.trim_records(trim_position_);
        on_synced();
      }));
}

void EpochStore::list_logs(uint64_t cluster_id, ShardId shard_id,
                           proto::EdgeRecoverReply& reply) const {
  for (auto entry = logs_.lower_bound({make_id(shard_id, 1), 0});
       entry != logs_.end() && get_shard_id(entry->first.session_id) == shard_id &&
       std::cmp_less(reply.logs_size(), options_.retained_log_count);
       ++entry) {
    if (const SessionLog& log = entry->second;
        log.key.cluster_id == cluster_id &&
        (!log.epochs.empty() || (!log.is_discarded && !log.is_retained))) {
      proto::EdgeLogSummary& summary = *reply.add_logs();
      summary.set_session_id(log.key.session_id);
      summary.set_credential_id(log.key.credential_id);
      if (log.history_position) {
        *summary.mutable_history_position() = *log.history_position;
      }
    }
  }
}

std::vector<proto::EdgeEpoch> EpochStore::read_epochs(const SessionLog& log,
                                                      Sequence after_sequence) const {
  std::vector<proto::EdgeEpoch> epochs;
  uint64_t total_bytes = 0;
  for (auto entry = log.epochs.find(after_sequence + 1); entry != log.epochs.end(); ++entry) {
    total_bytes += live_records_.at(entry->second.position).charged_bytes;
    if (!epochs.empty() && total_bytes > options_.recover_reply_bytes) {
      break;
    }
    proto::EdgeLogRecord record = read_record(entry->second.position);
    proto::EdgeEpoch& epoch = epochs.emplace_back();
    epoch.set_first_sequence(record.first_sequence());
    epoch.set_last_sequence(record.last_sequence());
    epoch.set_is_unbacked(record.is_unbacked());
    epoch.set_change_set(std::move(*record.mutable_change_set()));
  }
  return epochs;
}

void EpochStore::replay_record(Position position, std::string_view bytes) {
  proto::EdgeLogRecord record;
  CHECK(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
        "cannot parse the edge log record at position={}", position);
  if (logs_.empty()) {
    trim_position_ = position;
  }
  const SessionLogKey key{record.session_id(), record.credential_id(), record.cluster_id()};
  SessionLog& log = logs_[key];
  log.key = key;
  if (!log.was_attached()) {
    log.initial_sealed_sequence = record.initial_sealed_sequence();
  }
  log.committed_sequence = std::max(log.committed_sequence, record.committed_sequence());
  log.is_fenced = record.is_fenced() || log.is_discarded;
  log.is_discarded |= record.is_discarded();
  log.is_retained = record.is_retained();
  advance_history_position(log, record.history_position());
  disk_id_ = record.disk_id() != 0 ? record.disk_id() : disk_id_;
  if (record.is_revoked()) {
    revoked_ids_.insert(key.credential_id);
  }
  index_record(log, record, position, bytes.size());
}

// A gap means that a file of the AppendLog was removed. The epochs behind it must not count as
// durable, and the client sends them again.
void EpochStore::finish_replay(SessionLog& log) {
  Sequence end_sequence = log.committed_sequence;
  auto entry = log.epochs.begin();
  for (; entry != log.epochs.end() && entry->first - 1 <= end_sequence; ++entry) {
    end_sequence = entry->second.last_sequence;
  }
  if (entry != log.epochs.end()) {
    PROBE("edge.gap_in_replay");
    spdlog::error("the log of session_id={} has a gap after sequence={}", log.key.session_id,
                  end_sequence);
  }
  while (entry != log.epochs.end()) {
    release_record(entry->second.position);
    entry = log.epochs.erase(entry);
  }
  log.synced_sequence = end_sequence;
  log.fence_id = ++last_fence_id_;
}

bool EpochStore::stores_revocation(const SessionLog& log) const {
  return log.key.session_id == kRevocationSessionId && revoked_ids_.contains(log.key.credential_id);
}

void EpochStore::write_state(SessionLog& log) { write_record(log, {}); }

void EpochStore::write_record(SessionLog& log, proto::EdgeLogRecord record) {
  record.set_session_id(log.key.session_id);
  record.set_credential_id(log.key.credential_id);
  record.set_cluster_id(log.key.cluster_id);
  record.set_committed_sequence(log.committed_sequence);
  record.set_is_fenced(log.is_fenced);
  record.set_is_discarded(log.is_discarded);
  record.set_is_retained(log.is_retained);
  if (log.history_position) {
    *record.mutable_history_position() = *log.history_position;
  }
  record.set_initial_sealed_sequence(log.is_refilling() ? log.initial_sealed_sequence : 0);
  record.set_disk_id(disk_id_);
  record.set_is_revoked(stores_revocation(log));
  std::string bytes = serialize_message(record);
  const uint64_t size_bytes = bytes.size();
  index_record(log, record, append_log_.append_record(std::move(bytes)), size_bytes);
  start_compaction_if_needed();
}

void EpochStore::index_record(SessionLog& log, const proto::EdgeLogRecord& record,
                              Position position, uint64_t size_bytes) {
  const LiveRecord live_record{&log, size_bytes + kRecordOverheadBytes};
  live_records_.emplace_hint(live_records_.end(), position, live_record);
  live_bytes_ += live_record.charged_bytes;
  end_position_ = position + size_bytes;

  if (record.first_sequence() == 0) {
    if (const std::optional<Position> old_position = std::exchange(log.state_position, position)) {
      release_record(*old_position);
    }
  } else {
    const auto [entry, is_new] = log.epochs.try_emplace(record.first_sequence());
    if (!is_new) {
      release_record(entry->second.position);
    }
    entry->second = {record.last_sequence(), position};
  }
  release_obsolete_epochs(log);
}

// After a restart the edge finds the damage, starts empty and no longer claims to be complete.
proto::EdgeLogRecord EpochStore::read_record(Position position) const {
  const Result<std::string> bytes = append_log_.read_record(position);
  CHECK(bytes.has_value(), "cannot read the edge log: {}", bytes.error().message);
  proto::EdgeLogRecord record;
  CHECK(record.ParseFromString(*bytes));
  return record;
}

void EpochStore::release_record(Position position) {
  live_bytes_ -= live_records_.extract(position).mapped().charged_bytes;
}

void EpochStore::release_obsolete_epochs(SessionLog& log) {
  while (!log.epochs.empty()) {
    const SessionLog::StoredEpoch& epoch = log.epochs.begin()->second;
    if (!log.is_discarded && epoch.last_sequence > log.committed_sequence) {
      return;
    }
    release_record(epoch.position);
    log.epochs.erase(log.epochs.begin());
  }
}

EpochStore::Position EpochStore::get_first_live_position() const {
  return live_records_.empty() ? end_position_ : live_records_.begin()->first;
}

bool EpochStore::is_mostly_dead_from(Position position) const {
  return end_position_ - position > (2 * live_bytes_) + options_.log_slack_bytes;
}

// The first sync trims what it can, and defers the copying to a task of its own.
void EpochStore::start_compaction_if_needed() {
  if (is_compacting_ || !is_mostly_dead_from(trim_position_)) {
    return;
  }
  is_compacting_ = true;
  sync_changes([this] {
    relocate_oldest_records();
    is_compacting_ = false;
    start_compaction_if_needed();
  });
}

void EpochStore::relocate_oldest_records() {
  uint64_t copied_bytes = 0;
  while (copied_bytes < kCompactionStepBytes && is_mostly_dead_from(get_first_live_position())) {
    const auto [position, live_record] = *live_records_.begin();
    SessionLog& log = *live_record.log;
    copied_bytes += live_record.charged_bytes;
    if (logs_.size() > options_.retained_log_count && is_unused(log) && !stores_revocation(log)) {
      PROBE("edge.log_forgotten");
      release_record(position);
      logs_.erase(SessionLogKey(log.key));
    } else {
      PROBE("edge.record_relocated");
      write_record(log, read_record(position));
    }
  }
}

}  // namespace epochfs::edge
