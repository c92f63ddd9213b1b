#include "base/metrics.h"

#include <ctime>
#include <mutex>

#include "base/probe.h"

namespace epochfs {
namespace {

struct Counter {
  std::string help;
  std::atomic<uint64_t> value = 0;
};

// A collector may wait for a thread that registers a counter, so each container has its own mutex.
struct MetricRegistry {
  std::mutex counter_mutex;
  std::map<std::string, Counter> counters;
  std::mutex collector_mutex;
  std::list<MetricSource::Collector> collectors;
};

MetricRegistry& get_registry() {
  static MetricRegistry registry;
  return registry;
}

void add_counters(MetricList& list) {
  MetricRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.counter_mutex);
  for (const auto& [name, counter] : registry.counters) {
    list.add_metric(name, counter.help, counter.value.load(std::memory_order_relaxed));
  }
}

}  // namespace

MetricSource::MetricSource(Collector collect) {
  MetricRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.collector_mutex);
  position_ = registry.collectors.insert(registry.collectors.end(), std::move(collect));
}

MetricSource::~MetricSource() {
  MetricRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.collector_mutex);
  registry.collectors.erase(position_);
}

std::atomic<uint64_t>& get_metric_counter(const std::string& name, const std::string& help) {
  MetricRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.counter_mutex);
  Counter& counter = registry.counters[name];
  counter.help = help;
  return counter.value;
}

std::vector<Metric> collect_metrics() {
  MetricList list;
  add_counters(list);
  list.add_metric("cpu_seconds_total", "CPU time of the process.",
                  static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  for (const auto& [name, count] : get_probe_counts()) {
    list.add_metric("events_total", "Executions of rare code paths.", count, {{"event", name}});
  }
  MetricRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.collector_mutex);
  for (const MetricSource::Collector& collect : registry.collectors) {
    collect(list);
  }
  return std::move(list.metrics);
}

}  // namespace epochfs
