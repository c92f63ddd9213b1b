#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "server/coordinator/outbox_records.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {

// Stores the committed parts of one session until their shards have applied them. A shard handles
// each part before any later call to it. The home shard's part is stored only if one task does not
// suffice to apply it.
//
// A large part is staged before its batch commits, as chunks that mean nothing until add_part.
class Outbox {
 public:
  // Resumes the stored parts, which it reads in later tasks. `on_part_applied` runs after each part
  // is removed.
  Outbox(SessionContext& session, Task on_part_applied);

  // While this holds, the session must send no request to a shard, which could overtake a part.
  [[nodiscard]] bool is_resuming() const { return !unread_ids_.empty(); }
  // Requires is_resuming(). The tasks run in order, as soon as it no longer holds.
  void run_after_resumption(Task task) { deferred_tasks_.push_back(std::move(task)); }

  // Appends `chunk` to the serialized BatchPart for `shard_id`.
  void stage_chunk(ShardId shard_id, Sequence last_sequence, std::string chunk);
  // Erases the chunks of an abandoned batch.
  void discard_staged_chunks();

  // The part is either staged whole, or not at all.
  void add_part(ShardId shard_id, proto::ChangeSet change_set);
  [[nodiscard]] bool is_empty() const { return parts_.empty(); }
  [[nodiscard]] bool has_parts(ShardId shard_id) const;
  [[nodiscard]] bool has_parts_of_snapshot(uint64_t snapshot_number) const;

 private:
  struct StoredPart {
    uint64_t chunk_count = 0;
    uint64_t snapshot_number = 0;    // 0 until the part is read.
    std::unique_ptr<PeerCall> call;  // Null for the home shard.
  };

  void read_next_part();
  void parse_part(const PartId& id, std::string bytes);
  void register_part(const PartId& id);
  void send_part(const PartId& id, proto::BatchPart part);
  void remove_part(const PartId& id);
  void erase_chunks(const PartId& id, uint64_t chunk_count);

  SessionContext& session_;
  Task on_part_applied_;
  std::map<PartId, uint64_t> staged_chunk_counts_;  // Of the uncommitted parts.
  std::map<PartId, StoredPart> parts_;
  std::deque<PartId> unread_ids_;  // Of the stored parts that this term has not sent yet.
  std::vector<Task> deferred_tasks_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
