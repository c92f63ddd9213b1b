#include "mount/mount_metrics.h"

#include <algorithm>

namespace epochfs::mount {
namespace {

void add_operation_metrics(const client::ClientStatus& status, MetricList& list) {
  list.add_metric("mount_operations_total", "Calls that reached the client.",
                  status.operation_count);
  list.add_metric("mount_cache_misses_total", "Calls that waited for a lease or for file data.",
                  status.cache_miss_count);
  list.add_metric("mount_waiting_operations", "Calls that wait now.",
                  status.blocked_operation_count);
  list.add_metric("mount_lease_requests_total", "Lease requests sent.", status.lease_request_count);
  list.add_metric("mount_block_requests_total", "Requests for file data sent.",
                  status.block_request_count);
  list.add_metric("mount_recalls_total", "Recalls received.", status.recall_count);
  list.add_metric("mount_cached_objects", "Objects in the cache.", status.cached_object_count);
  list.add_metric("mount_memory_bytes", "Memory of the caches and the backlog.",
                  status.memory_bytes);
}

void add_prefetch_metrics(const client::PrefetchCounters& counters, MetricList& list) {
  list.add_metric("mount_miss_wait_seconds_total",
                  "Time during which a call waited for a lease or for file data.",
                  std::chrono::duration<double>(counters.wait_duration).count());
  list.add_metric("mount_prefetched_objects_total", "Objects received before a call needed them.",
                  counters.object_count);
  list.add_metric("mount_used_prefetched_objects_total", "Prefetched objects that a call used.",
                  counters.used_object_count);
  list.add_metric("mount_prefetched_bytes_total", "File data received by read-ahead.",
                  counters.data_bytes);
  list.add_metric("mount_used_prefetched_bytes_total", "Prefetched file data that a call used.",
                  counters.used_data_bytes);
}

void add_backlog_metrics(const client::ClientStatus& status, MetricList& list) {
  list.add_metric("mount_accepted_mutations_total", "Mutations of the session, applied locally.",
                  status.accepted_sequence);
  list.add_metric("mount_committed_mutations_total", "Mutations of the session, committed.",
                  status.committed_sequence);
  list.add_metric("mount_unsaved_mutations", "Mutations that a crash of the mount would lose.",
                  status.accepted_sequence - status.saved_sequence);
  list.add_metric("mount_backlog_bytes", "Size of the uncommitted epochs.", status.backlog_bytes);
  list.add_metric("mount_discarded_epochs",
                  "Discarded epochs that await `epochfs recover`. Stores alone count as one.",
                  status.discarded ? std::max<uint64_t>(status.discarded->epoch_count, 1) : 0);
}

void add_connection_metrics(const client::ClientStatus& status, MetricList& list) {
  list.add_metric("mount_lease_valid", "1 while the session's lease is confirmed, otherwise 0.",
                  status.is_lease_valid);
  list.add_metric("mount_history_lost",
                  "1 once the servers have lost a state that the mount had used, otherwise 0.",
                  status.history_loss.has_value());
  list.add_metric("mount_edges", "Edges that the mount's session uses.", status.edge_count);
  list.add_metric("mount_connected_edges", "Edges that the mount is connected to.",
                  status.connected_edge_count);
  list.add_metric("mount_wan_omitted_bytes_total", "File data that deltas kept off the link.",
                  status.wan_omitted_bytes);
  list.add_metric("mount_decoding_errors_total", "Encoded batches that had to be sent again.",
                  status.decoding_error_count);
  list.add_metric("mount_wan_sent_bytes_total", "Bytes sent to the servers.",
                  status.wan_sent_bytes);
  list.add_metric("mount_wan_received_bytes_total", "Bytes received from the servers.",
                  status.wan_received_bytes);
}

}  // namespace

void add_mount_metrics(fuse::FuseAdapter& adapter, MetricList& list) {
  const client::ClientStatus status = adapter.get_client().get_status();
  add_operation_metrics(status, list);
  add_prefetch_metrics(status.prefetch, list);
  add_backlog_metrics(status, list);
  add_connection_metrics(status, list);
  list.add_metric("mount_discards_total", "Times that epochs or stores to mappings were discarded.",
                  adapter.get_client().get_discard_count() + status.store_discard_count);
  for (const auto& [name, count] : adapter.get_channel().get_request_counts()) {
    list.add_metric("mount_kernel_requests_total", "FUSE requests.", count, {{"request", name}});
  }
}

}  // namespace epochfs::mount
