#include "server/shard_metrics.h"

#include <algorithm>

#include "model/session_phase.h"

namespace epochfs::server {
namespace {

void add_session_metrics(const proto::ShardStatus& status, MetricLabels labels, MetricList& list) {
  for (const char* phase : {"active", "recovering", "evicted", "rejected"}) {
    labels["phase"] = phase;
    list.add_metric("shard_sessions", "Sessions whose home is the shard.",
                    std::ranges::count_if(status.sessions(),
                                          [&](const proto::SessionSummary& session) {
                                            return get_phase_name(session.state()) == phase;
                                          }),
                    labels);
  }
}

void add_wait_metrics(const proto::ShardStatus& status, const MetricLabels& labels,
                      MetricList& list) {
  uint64_t longest_wait_ms = 0;
  for (const proto::Blocker& blocker : status.blockers()) {
    longest_wait_ms = std::max(longest_wait_ms, blocker.wait_duration_ms());
  }
  list.add_metric("shard_lease_waits", "Pairs of a waiting lease request and a holder.",
                  status.blockers_size(), labels);
  list.add_metric("shard_longest_lease_wait_seconds",
                  "Age of the oldest request that waits for a recall.",
                  static_cast<double>(longest_wait_ms) / 1000, labels);
}

void add_space_metrics(const proto::ShardStatus& status, const MetricLabels& labels,
                       MetricList& list) {
  list.add_metric("shard_used_bytes", "Space that the shard's objects use.", status.used().bytes(),
                  labels);
  list.add_metric("shard_used_inodes", "Objects on the shard.", status.used().inodes(), labels);
  list.add_metric("shard_granted_bytes", "Space that is granted to sessions.",
                  status.granted().bytes(), labels);
  if (status.has_cluster_capacity()) {
    list.add_metric("capacity_bytes", "Usable size of the file system.",
                    status.cluster_capacity().bytes());
    list.add_metric("capacity_inodes", "Limit on the objects of the file system.",
                    status.cluster_capacity().inodes());
  }
}

void add_store_metrics(const proto::StoreHealth& health, const MetricLabels& labels,
                       MetricList& list) {
  list.add_metric("store_damaged_intervals", "Key intervals of the replica that are damaged.",
                  health.damaged_interval_count(), labels);
  list.add_metric("store_scrubbed_bytes", "Data that the current or last scrub has verified.",
                  health.scrubbed_bytes(), labels);
  list.add_metric("store_scrub_finish_time_seconds",
                  "Unix time of the end of the last scrub, or 0.",
                  health.scrub_finish_time_ns() / 1'000'000'000, labels);
}

}  // namespace

void add_shard_metrics(const ShardNode& node, ShardId shard_id, MetricList& list) {
  const MetricLabels labels{{"shard", std::to_string(shard_id)}};
  const std::optional<proto::ShardStatus> status = node.get_leader_status();
  list.add_metric("shard_leader", "1 if this replica leads the shard, otherwise 0.",
                  status.has_value(), labels);
  add_store_metrics(node.get_store_health(), labels, list);
  for (const ServerId server_id : node.get_awaited_server_ids()) {
    MetricLabels server_labels = labels;
    server_labels["server"] = std::to_string(server_id);
    list.add_metric("shard_awaited_server",
                    "1 for each silent server that a replica without a leader waits for.", 1,
                    server_labels);
  }
  if (status) {
    list.add_metric("shard_healthy_replicas",
                    "Replicas that answer, have caught up and have no known damage.",
                    status->healthy_server_ids_size(), labels);
    list.add_metric("shard_replicas", "Replicas that the shard should have.",
                    status->replica_count(), labels);
    add_session_metrics(*status, labels, list);
    add_wait_metrics(*status, labels, list);
    add_space_metrics(*status, labels, list);
  }
}

}  // namespace epochfs::server
