#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/lifetime.h"
#include "edge/edge_node.h"
#include "model/identifiers.h"
#include "proto/edge.pb.h"
#include "proto/edge_log.pb.h"

namespace epochfs::edge {

// The credential is part of the key, so that no client can reach the log of another. So is the
// cluster, because a restored copy has the sessions of its original.
struct SessionLogKey {
  SessionId session_id = 0;
  uint64_t credential_id = 0;
  uint64_t cluster_id = 0;

  friend auto operator<=>(const SessionLogKey&, const SessionLogKey&) = default;
};

// The index of one session's epochs, which are consecutive from `committed_sequence`.
struct SessionLog {
  struct StoredEpoch {
    Sequence last_sequence = 0;
    storage::AppendLog::Position position = 0;
  };

  // Returns the sequence up to which every epoch is in the log or committed.
  [[nodiscard]] Sequence get_end_sequence() const;
  // The same for synced epochs.
  [[nodiscard]] Sequence get_durable_sequence() const;
  // See EdgeRecoverReply. A client before 0.3.0 sends no position. A fence alone
  // creates a log without a sequence.
  [[nodiscard]] bool was_attached() const { return history_position || get_end_sequence() != 0; }
  [[nodiscard]] bool is_refilling() const { return get_end_sequence() < initial_sealed_sequence; }

  // Stored. Only EpochStore changes these.
  SessionLogKey key;
  Sequence committed_sequence = 0;
  bool is_fenced = false;
  bool is_discarded = false;
  bool is_retained = false;              // See EdgeLogRecord.
  Sequence initial_sealed_sequence = 0;  // The same.
  std::optional<proto::HistoryPosition> history_position;
  std::map<Sequence, StoredEpoch> epochs;  // By first sequence.
  // The latest record without an epoch.
  std::optional<storage::AppendLog::Position> state_position;

  // Lost in a restart.
  Sequence synced_sequence = 0;
  uint64_t fence_id = 0;  // See EdgeProgress.
  // The lowest `sealed_sequence` of an attachment.
  std::optional<Sequence> sealed_sequence;
  // The store keeps the log while this is positive.
  uint32_t connection_count = 0;
};

// Keeps the logs of all sessions in one AppendLog, so that they share syncs. A change is visible at
// once, and durable after the next sync_changes.
//
// The AppendLog can be trimmed only at its front. When most of it is dead, the oldest live records
// are copied to its end, so no session can hold back the trimming.
class EpochStore {
 public:
  // Replays `log`, which must outlive this object. `disk_id` is random, and is used unless it
  // stores one.
  EpochStore(storage::AppendLog& log, EdgeNodeOptions options, uint64_t disk_id);

  [[nodiscard]] uint64_t get_disk_id() const { return disk_id_; }

  // A result stays valid until the next sync completes, or while it has connections.
  [[nodiscard]] SessionLog* find_log(SessionLogKey key);
  [[nodiscard]] SessionLog& find_or_create_log(SessionLogKey key);
  // The same, and stores the first history position, which shows that the client was attached.
  SessionLog& attach_log(SessionLogKey key, const proto::EdgeAttachRequest& request);

  [[nodiscard]] uint64_t get_stored_bytes() const { return live_bytes_; }
  // Returns whether an epoch of this size fits.
  [[nodiscard]] bool has_capacity(uint64_t change_set_bytes) const;

  // `epoch` starts right after the end of `log`.
  void append_epoch(SessionLog& log, proto::EdgeEpoch epoch);
  // Drops the epochs up to `committed_sequence`.
  void advance_watermark(SessionLog& log, Sequence committed_sequence);
  // The next record of `log` stores it.
  static void advance_history_position(SessionLog& log, const proto::HistoryPosition& position);
  void fence_log(SessionLog& log);
  // Ends the fence and the retention of `log`, unless it is discarded or has another fence by now.
  void lift_fence(SessionLog& log, uint64_t fence_id);
  // Fences `log` and drops its epochs.
  void discard_log(SessionLog& log);
  void discard_logs_of_cluster(uint64_t cluster_id);
  // Fences `log`, whose session has ended on servers that may be a restored copy.
  void retain_log(SessionLog& log);
  void revoke_credential(uint64_t credential_id);
  [[nodiscard]] const std::set<uint64_t>& get_revoked_ids() const { return revoked_ids_; }
  void sync_changes(Task on_synced);

  // Adds the logs of the shard's sessions, up to `retained_log_count`; see proto::EdgeLogSummary.
  void list_logs(uint64_t cluster_id, ShardId shard_id, proto::EdgeRecoverReply& reply) const;
  // Returns a run from `after_sequence` + 1, bounded by `recover_reply_bytes`.
  [[nodiscard]] std::vector<proto::EdgeEpoch> read_epochs(const SessionLog& log,
                                                          Sequence after_sequence) const;

 private:
  using Position = storage::AppendLog::Position;

  struct LiveRecord {
    SessionLog* log = nullptr;
    uint64_t charged_bytes = 0;
  };

  void replay_record(Position position, std::string_view bytes);
  void finish_replay(SessionLog& log);
  [[nodiscard]] bool stores_revocation(const SessionLog& log) const;
  void write_state(SessionLog& log);
  // Appends the epoch in `record`, if any, with the current state of `log`.
  void write_record(SessionLog& log, proto::EdgeLogRecord record);
  void index_record(SessionLog& log, const proto::EdgeLogRecord& record, Position position,
                    uint64_t size_bytes);
  [[nodiscard]] proto::EdgeLogRecord read_record(Position position) const;
  void release_record(Position position);
  void release_obsolete_epochs(SessionLog& log);

  [[nodiscard]] Position get_first_live_position() const;
  [[nodiscard]] bool is_mostly_dead_from(Position position) const;
  void start_compaction_if_needed();
  void relocate_oldest_records();

  storage::AppendLog& append_log_;
  const EdgeNodeOptions options_;
  uint64_t disk_id_;
  uint64_t last_fence_id_;
  std::map<SessionLogKey, SessionLog> logs_;
  std::map<Position, LiveRecord> live_records_;
  std::set<uint64_t> revoked_ids_;
  uint64_t live_bytes_ = 0;
  Position trim_position_ = 0;
  Position end_position_ = 0;
  bool is_compacting_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::edge
