#include "base/metrics.h"

#include <gmock/gmock.h>

#include "monitor/metrics_format.h"

namespace epochfs::monitor {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(Metrics, CounterSumsItsAmounts) {
  for (const uint64_t amount : {2, 40}) {
    COUNT_METRIC("test_items_total", "Items.", amount);
  }

  EXPECT_THAT(format_metrics(collect_metrics()),
              HasSubstr("# TYPE epochfs_test_items_total counter\nepochfs_test_items_total 42\n"));
}

TEST(Metrics, SourceIsCollectedOnlyWhileItExists) {
  {
    const MetricSource source([](MetricList& list) { list.add_metric("test_level", "Level.", 7); });
    EXPECT_THAT(format_metrics(collect_metrics()), HasSubstr("\nepochfs_test_level 7\n"));
  }
  EXPECT_THAT(format_metrics(collect_metrics()), Not(HasSubstr("test_level")));
}

TEST(Metrics, SamplesOfOneNameFormOneFamily) {
  EXPECT_EQ(format_metrics({{"a", "A.", 1, {{"key", "x\"\n"}}}, {"b", "B.", 2}, {"a", "A.", 3}}),
            "# HELP epochfs_a A.\n# TYPE epochfs_a gauge\n"
            "epochfs_a{key=\"x\\\"\\n\"} 1\nepochfs_a 3\n"
            "# HELP epochfs_b B.\n# TYPE epochfs_b gauge\nepochfs_b 2\n");
}

}  // namespace
}  // namespace epochfs::monitor
