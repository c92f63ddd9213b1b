#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

namespace epochfs::monitor {

inline constexpr uint16_t kServerMetricsPort = 9740;
inline constexpr uint16_t kEdgeMetricsPort = 9741;
inline constexpr uint16_t kMountMetricsPort = 9742;

struct MetricsServerOptions {
  // HOST:PORT, or "none". If it is empty, the server listens on 127.0.0.1: on `default_port`, or on
  // any free port if another process has that one.
  std::string address;
  uint16_t default_port = 0;
  // The node's directory. The file `metrics-address` in it receives the bound HOST:PORT.
  std::filesystem::path directory;
};

// Answers `GET /metrics` with collect_metrics() in the text format of Prometheus, on a thread of
// its own, which inherits the signal mask.
class MetricsServer {
 public:
  virtual ~MetricsServer() = default;
};

// Returns null for the address "none".
[[nodiscard]] Result<std::unique_ptr<MetricsServer>> start_metrics_server(
    const MetricsServerOptions& options);

}  // namespace epochfs::monitor
