#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <utility>

#include "model/identifiers.h"
#include "proto/placement.pb.h"
#include "runtime/runtime.h"

namespace epochfs::server {

// Probes every server that is not removed, and brings it the current map.
class ServerMonitor {
 public:
  // `map` is committed at all times, and must outlive this object.
  ServerMonitor(Runtime& runtime, const proto::ClusterMap& map, Task on_report)
      : runtime_(runtime), map_(map), on_report_(std::move(on_report)) {}

  // `interval` is the nominal time since the previous call, so that a pause of this process does
  // not count as the silence of others.
  void send_probes(Duration interval);
  // A server that has not answered yet is neither reachable nor lost.
  [[nodiscard]] proto::ServerStatus get_status(ServerId server_id) const;
  // The lowest that a server has reported, without removed ones. 0 until all have answered.
  [[nodiscard]] uint64_t get_min_map_version() const;

 private:
  struct MonitoredServer {
    std::unique_ptr<Connection> connection;
    proto::ServerReport report;
    bool is_connected =
        false;  // `report` is from the current connection, and so the current process.
    Duration silence{0};
  };

  void connect_to_server(ServerId server_id);

  Runtime& runtime_;
  const proto::ClusterMap& map_;
  Task on_report_;
  std::deque<MonitoredServer> servers_;  // By server_id.
};

}  // namespace epochfs::server
