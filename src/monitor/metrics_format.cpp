#include "monitor/metrics_format.h"

#include <prometheus/text_serializer.h>

#include <map>

namespace epochfs::monitor {

std::string format_metrics(const std::vector<Metric>& metrics) {
  std::vector<prometheus::MetricFamily> families;
  std::map<std::string, size_t> family_indexes;
  for (const Metric& metric : metrics) {
    const auto [element, is_new] = family_indexes.emplace(metric.name, families.size());
    if (is_new) {
      families.push_back({.name = "epochfs_" + metric.name,
                          .help = metric.help,
                          .type = metric.name.ends_with("_total") ? prometheus::MetricType::Counter
                                                                  : prometheus::MetricType::Gauge});
    }
    prometheus::ClientMetric& sample = families[element->second].metric.emplace_back();
    sample.counter.value = sample.gauge.value = metric.value;
    for (const auto& [name, value] : metric.labels) {
      sample.label.push_back({name, value});
    }
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace epochfs::monitor
