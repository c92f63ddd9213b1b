#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

// The metrics of a process. Names follow the conventions of Prometheus, without the prefix
// `epochfs_`. docs/monitoring.md lists them. A file name is never part of a name or a label.

namespace epochfs {

using MetricLabels = std::map<std::string, std::string>;

struct Metric {
  std::string name;  // Ends in `_total` for a counter. Any other metric is a gauge.
  std::string help;
  double value = 0;
  MetricLabels labels;
};

// The metrics of one collection.
struct MetricList {
  template <typename Number>
  void add_metric(std::string name, std::string help, Number value, MetricLabels labels = {}) {
    metrics.push_back(
        {std::move(name), std::move(help), static_cast<double>(value), std::move(labels)});
  }

  std::vector<Metric> metrics;
};

// While it exists, every collection calls `collect` on the collecting thread, so that state which a
// component has anyway costs nothing between collections. The constructor and the destructor wait
// for a running collection: their caller must hold nothing that a `collect` function waits for.
class MetricSource {
 public:
  using Collector = std::function<void(MetricList&)>;

  explicit MetricSource(Collector collect);
  MetricSource(const MetricSource&) = delete;
  MetricSource& operator=(const MetricSource&) = delete;
  ~MetricSource();

 private:
  std::list<Collector>::iterator position_;
};

// Returns the process-wide counter named `name`. Thread-safe.
std::atomic<uint64_t>& get_metric_counter(const std::string& name, const std::string& help);

// Returns the counters, the CPU time, the probes and the metrics of all sources. Thread-safe.
[[nodiscard]] std::vector<Metric> collect_metrics();

}  // namespace epochfs

// Adds `amount` to a counter, which is exported from the first call on. This is an atomic addition
// on a line that all threads share: count per batch or message, not per record.
#define COUNT_METRIC(name, help, amount)                                               \
  do {                                                                                 \
    static std::atomic<uint64_t>& counter = ::epochfs::get_metric_counter(name, help); \
    counter.fetch_add(amount, std::memory_order_relaxed);                              \
  } while (false)
