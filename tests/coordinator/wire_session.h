#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "coordinator/wire_link.h"
#include "model/key.h"
#include "model/space.h"

namespace epochfs::server {

// A session that speaks the wire protocol and creates files in the root directory. With a home
// other than the root shard, each creation touches two shards. It renews itself, and answers no
// recall on its own.
class WireSession {
 public:
  WireSession(SimulatedCluster& cluster, ShardId home_shard_id);

  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  [[nodiscard]] WireLink& get_link() { return link_; }
  [[nodiscard]] SimulatedProcess& get_process() { return process_; }
  void stop_renewals() { renewal_timer_.cancel(); }
  uint64_t send_renewal();
  proto::SessionState close_session();
  proto::Message set_edge_attachment(bool is_attached, uint64_t change_number);
  // Runs the world until the session is in `phase`.
  proto::SessionState wait_for_phase(proto::SessionPhase phase);

  uint64_t send_shard_request(ShardId shard_id, proto::ShardRequest request);
  uint64_t send_root_acquisition(proto::LeaseMode mode);
  uint64_t send_release(const proto::ShardNotification& recall, Sequence after_sequence);
  // Runs the world until the first recall of a lease has arrived.
  proto::ShardNotification wait_for_recall();
  // Acquires the root directory in shared mode and returns its names, sorted.
  std::vector<std::string> list_root_directory();
  std::vector<std::string> wait_for_root_names(uint64_t acquisition_request_id);

  // Acquires the root directory in `mode`, and fresh inode ids on the home shard.
  void acquire_write_leases(proto::LeaseMode mode = proto::LEASE_MODE_EDGE_BACKED);
  // Also acquires space for small files.
  void prepare_creations(proto::LeaseMode mode = proto::LEASE_MODE_EDGE_BACKED);
  // Amounts are in addition to the charges so far. Returns the unused grant.
  Space request_space(ShardId shard_id, const Space& required, const Space& desired);
  [[nodiscard]] Space get_unused_grant(ShardId shard_id);

  // Each of these takes the next sequence number.
  proto::ChangeSet make_creation(const std::string& name, uint64_t block_count = 0);
  proto::ChangeSet make_charge(ShardId shard_id, const Space& charge);
  // What make_creation charges to the home shard for the file.
  static Space get_file_cost(uint64_t block_count);

  uint64_t send_batch(const proto::ChangeSet& batch);
  proto::CommitReply commit_batch(const proto::ChangeSet& batch);
  // From now on the session charges its unused grant when a shard recalls it.
  void enable_grant_returns() { returns_grants_ = true; }
  [[nodiscard]] int get_space_recall_count() const { return space_recall_count_; }

 private:
  void handle_notification(const proto::ShardNotification& notification);
  proto::ChangeSet start_epoch(const std::map<ShardId, Space>& charges);

  SimulatedCluster& cluster_;
  SimulatedProcess& process_;
  WireLink link_;
  Timer renewal_timer_;
  SessionId session_id_ = 0;
  Sequence last_sequence_ = 0;
  InodeId next_inode_id_ = 0;
  proto::Status root_status_;
  std::map<ShardId, Space> granted_totals_;
  std::map<ShardId, Space> charged_totals_;
  std::vector<proto::ShardNotification> recalls_;
  bool returns_grants_ = false;
  int space_recall_count_ = 0;
};

}  // namespace epochfs::server
