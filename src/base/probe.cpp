#include "base/probe.h"

#include <mutex>

namespace epochfs {
namespace {

struct ProbeRegistry {
  std::mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters;
};

ProbeRegistry& get_registry() {
  static ProbeRegistry registry;
  return registry;
}

}  // namespace

std::atomic<uint64_t>& get_probe_counter(const std::string& name) {
  ProbeRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  return registry.counters[name];
}

std::map<std::string, uint64_t> get_probe_counts() {
  ProbeRegistry& registry = get_registry();
  const std::scoped_lock lock(registry.mutex);
  return {registry.counters.begin(), registry.counters.end()};
}

}  // namespace epochfs
