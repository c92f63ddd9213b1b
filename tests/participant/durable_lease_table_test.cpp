#include "server/participant/durable_lease_table.h"

#include <gtest/gtest.h>

#include <array>
#include <utility>
#include <vector>

#include "participant/fake_shard.h"

namespace epochfs::server {
namespace {

std::vector<std::pair<KeyRange, LeaseMode>> list_runs(const DurableLeaseTable& leases,
                                                      SessionId session_id) {
  std::vector<std::pair<KeyRange, LeaseMode>> runs;
  leases.get_table()
      .get_leases(session_id)
      .visit_runs(kAllKeys,
                  [&](const KeyRange& run, LeaseMode mode) { runs.emplace_back(run, mode); });
  return runs;
}

TEST(DurableLeaseTable, ReloadsTheSameLeasesFromOneRecordPerBoundary) {
  constexpr SessionId kSessionCount = 3;
  constexpr std::array<uint64_t, 5> kPositions = {0, 1, 2, 16, UINT64_MAX};
  FakeShard shard;
  DurableLeaseTable leases(shard.get_records());
  SeededRandom random(1);
  const auto draw_key = [&] {
    return Key{random.draw_between(1, 5), random.draw_element(kPositions)};
  };
  for (int step = 0; step < 3000; ++step) {
    const SessionId session_id = random.draw_between(1, kSessionCount);
    const KeyRange range{draw_key(), draw_key()};
    const auto mode = static_cast<LeaseMode>(random.draw_below(proto::LeaseMode_ARRAYSIZE));
    if (random.draw_chance(50) && !leases.get_table().has_conflict(session_id, range, mode)) {
      leases.raise_lease(session_id, range, mode);
    } else {
      leases.lower_lease(session_id, range, mode);
    }

    const DurableLeaseTable reloaded(shard.get_records());
    size_t boundary_count = 0;
    for (SessionId checked_id = 1; checked_id <= kSessionCount; ++checked_id) {
      ASSERT_EQ(list_runs(reloaded, checked_id), list_runs(leases, checked_id));
      boundary_count += leases.get_table().get_leases(checked_id).get_boundary_count();
    }
    ASSERT_EQ(shard.count_records(RecordPrefix::kLease), boundary_count);
  }
}

}  // namespace
}  // namespace epochfs::server
