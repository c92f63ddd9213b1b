#include "server/placement/server_monitor.h"

#include <algorithm>
#include <utility>

#include "model/cluster_map.h"
#include "model/restore_plan.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

constexpr Duration kUnreachableTimeout = std::chrono::seconds(3);
// A removed server erases its replicas only once it has the map, so it is probed for this long.
constexpr Duration kRemovalNoticeTimeout = std::chrono::minutes(10);

}  // namespace

void ServerMonitor::send_probes(Duration interval) {
  servers_.resize(map_.server_addresses_size());
  for (ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    MonitoredServer& server = servers_[server_id];
    const bool has_current_map = server.report.map_version() >= map_.version();
    // In the test of a backup, a removed server still has its address in the original cluster.
    if (contains_server(map_.removed_server_ids(), server_id) &&
        (has_current_map || is_backup_test(map_) || server.silence >= kRemovalNoticeTimeout)) {
      server.connection.reset();
      continue;
    }
    server.silence += interval;
    if (server.connection == nullptr) {
      connect_to_server(server_id);
    }
    proto::Message message;
    proto::ServerProbe& probe = *message.mutable_server_probe();
    if (!has_current_map || !server.is_connected) {
      *probe.mutable_cluster_map() = map_;
    }
    server.connection->send_message(std::move(message));
  }
}

proto::ServerStatus ServerMonitor::get_status(ServerId server_id) const {
  proto::ServerStatus status;
  if (server_id >= servers_.size() || contains_server(map_.removed_server_ids(), server_id)) {
    return status;
  }
  const MonitoredServer& server = servers_[server_id];
  const Duration rebuild_delay = std::chrono::milliseconds(map_.rebuild_delay_ms());
  if (server.is_connected && server.silence < kUnreachableTimeout) {
    status.set_max_format_version(std::max(server.report.max_format_version(), 1U));
    status.set_announced_format_version(server.report.announced_format_version());
  }
  // A server of an older release than the stored formats must not receive a replica.
  status.set_is_reachable(status.max_format_version() >=
                          std::max(get_format_version(map_), kPreviousFormatVersion));
  status.set_is_lost(server.silence >= std::max(rebuild_delay, kUnreachableTimeout));
  status.set_capacity_bytes(server.report.capacity_bytes());
  return status;
}

uint64_t ServerMonitor::get_min_map_version() const {
  uint64_t version =
      std::cmp_less(servers_.size(), map_.server_addresses_size()) ? 0 : map_.version();
  for (ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    if (!contains_server(map_.removed_server_ids(), server_id)) {
      version = std::min(version, servers_[server_id].report.map_version());
    }
  }
  return version;
}

void ServerMonitor::connect_to_server(ServerId server_id) {
  MonitoredServer& server = servers_[server_id];
  server.connection = runtime_.connect(
      {.address = map_.server_addresses(static_cast<int>(server_id)), .service_id = kRootShardId});
  const auto close_connection = [&server] {
    server.is_connected = false;
    server.connection.reset();
  };
  const auto on_message = [=, this, &server](const proto::Message& message) {
    if (!message.has_server_report()) {
      return;
    }
    // The next connection resolves the host name again.
    if (message.server_report().server_id() != server_id) {
      close_connection();
      return;
    }
    server.report = message.server_report();
    server.silence = {};
    server.is_connected = true;
    on_report_();
  };
  server.connection->set_handlers(
      {.on_message = on_message, .on_closed = [=](const Error&) { close_connection(); }});
}

}  // namespace epochfs::server
