#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/check/link_summary.h"
#include "client/check_report.h"
#include "client/link/shard_link.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Has one replica of a shard check its records, and compares the digests of all replicas.
class ShardCheck {
 public:
  // `on_done` runs once, as a task. Only the links in `link_buckets` are kept.
  ShardCheck(Runtime& runtime, const proto::ClusterMap& cluster_map, ShardId shard_id,
             const LinkBucketSet& link_buckets, Task on_done);

  // The given map, or the leader's if that is newer.
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }
  // Adds the shard's findings to `report` and its remote links to `links`. Fails if no replica
  // could check the records.
  Result<void> collect_findings(CheckReport& report, std::vector<proto::RemoteLink>& links);
  // Adds a defect for each damaged part of each replica, also if that has been repaired since.
  void collect_damage(std::set<std::string>& defects) const {
    defects.insert(damage_.begin(), damage_.end());
  }
  // Adds the objects on other shards whose committed changes may not be applied yet. Call it after
  // collect_findings has succeeded.
  void collect_pending_ids(std::set<InodeId>& inode_ids) const;
  // Of all links of the shard.
  [[nodiscard]] LinkSummary take_link_summary() { return std::move(link_summary_); }

 private:
  struct Replica {
    ServerId server_id = 0;
    std::unique_ptr<ShardLink> link;  // Null once it has answered or failed.
    std::optional<std::string> digest;
    proto::StoreOrigin origin = proto::STORE_ORIGIN_UNKNOWN;
    bool is_damaged = false;
    std::string error;
    int unreachable_count = 0;
  };

  void start_check();
  void request_digests(const proto::ReplicaCheckReply& start_reply);
  void verify_packs(uint64_t first_pack_id);
  void add_damage(ServerId server_id, const std::string& description);
  void send_request(Replica& replica, bool includes_records);
  void receive_reply(Replica& replica, bool includes_records, proto::Message reply);
  void add_findings(proto::ReplicaCheckReply findings);
  void abandon_unreachable_servers();
  void continue_check();
  // Returns a replica with STORE_ORIGIN_LOG whose records differ from the checked ones, or null.
  [[nodiscard]] Replica* find_better_replica();

  Runtime& runtime_;
  proto::ClusterMap cluster_map_;
  ShardLinkOptions link_options_;
  LinkBucketSet link_buckets_;
  uint64_t check_id_ = 0;
  int attempt_count_ = 0;
  Task on_done_;
  Replica leader_;
  std::vector<Replica> replicas_;
  std::optional<proto::ReplicaCheckReply> findings_;
  std::set<std::string> damage_;
  std::set<ServerId> unverified_server_ids_;  // Of some of their packs.
  std::map<ServerId, int> pack_damage_counts_;
  LinkSummary link_summary_;
  uint64_t received_link_count_ = 0;
  Timer timer_;
};

}  // namespace epochfs::client
