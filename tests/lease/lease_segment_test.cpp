#include "lease/lease_segment.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "support/seeded_random.h"

namespace epochfs::lease {
namespace {

constexpr LeaseMode kNone = proto::LEASE_MODE_NONE;
constexpr LeaseMode kShared = proto::LEASE_MODE_SHARED;
constexpr LeaseMode kExclusive = proto::LEASE_MODE_EXCLUSIVE;

using HeldKeys = std::set<std::pair<SessionId, InodeId>>;

KeyRange make_id_range(InodeId begin_id, InodeId end_id) { return {{begin_id, 0}, {end_id, 0}}; }

void raise_lease(LeaseSegment& table, SessionId session_id, const KeyRange& range, LeaseMode mode) {
  table.clamp_modes(session_id, range, mode, proto::LEASE_MODE_EDGE_BACKED);
}

void lower_lease(LeaseSegment& table, SessionId session_id, const KeyRange& range, LeaseMode mode) {
  table.clamp_modes(session_id, range, kNone, mode);
}

HeldKeys list_conflicts(const LeaseSegment& table, SessionId session_id, const KeyRange& range,
                        LeaseMode mode) {
  HeldKeys conflicts;
  table.visit_conflicts(session_id, range, mode, [&](SessionId holder_id, const KeyRange& run) {
    for (InodeId inode_id = run.begin.inode_id; inode_id < run.end.inode_id; ++inode_id) {
      conflicts.emplace(holder_id, inode_id);
    }
  });
  return conflicts;
}

TEST(LeaseSegment, AdjacentLeasesOfOneModeCoalesce) {
  LeaseSegment table(kAllKeys);
  for (InodeId inode_id = 1; inode_id <= 100; ++inode_id) {
    raise_lease(table, 7, make_object_range(inode_id), kShared);
  }
  EXPECT_EQ(table.get_run_count(), 3);
}

TEST(LeaseSegment, WriterConflictsWithEachOfAThousandReadersUntilItReleases) {
  LeaseSegment table(kAllKeys);
  for (SessionId session_id = 1; session_id <= 1000; ++session_id) {
    raise_lease(table, session_id, make_id_range(1, 5000 + session_id), kShared);
  }
  for (SessionId session_id = 1; session_id <= 1000; ++session_id) {
    ASSERT_EQ(list_conflicts(table, 2000, make_object_range(42), kExclusive).size(),
              1001 - session_id);
    lower_lease(table, session_id, kAllKeys, kNone);
  }
  EXPECT_FALSE(table.has_conflict(2000, kAllKeys, kExclusive));
}

TEST(LeaseSegment, RecordWithMissingFieldsIsAnError) {
  LeaseSegment table(kAllKeys);
  raise_lease(table, 7, make_object_range(5), kShared);
  proto::LeaseSegmentRecord record;
  table.encode_record(record);
  ASSERT_TRUE(LeaseSegment::decode_record(record, kAllKeys.end));
  record.clear_words();
  EXPECT_FALSE(LeaseSegment::decode_record(record, kAllKeys.end));
  record.clear_positions();
  EXPECT_FALSE(LeaseSegment::decode_record(record, kAllKeys.end));
}

// Stores the mode of each session on each whole object.
class LeaseModel {
 public:
  static constexpr SessionId kSessionCount = 150;

  LeaseMode& get_mode(SessionId session_id, InodeId inode_id) {
    return modes_[{session_id, inode_id}];
  }

  template <typename Predicate>
  [[nodiscard]] HeldKeys find_other_holders(SessionId session_id, const KeyRange& range,
                                            Predicate predicate) const {
    HeldKeys found;
    for (const auto& [key, mode] : modes_) {
      if (key.first != session_id && range.contains(Key{key.second, 0}) && predicate(mode)) {
        found.insert(key);
      }
    }
    return found;
  }

 private:
  std::map<std::pair<SessionId, InodeId>, LeaseMode> modes_;
};

TEST(LeaseSegment, RandomUpdatesMatchAPerKeyModel) {
  for (const SessionId session_count : {SessionId{3}, LeaseModel::kSessionCount}) {
    SeededRandom random(session_count);
    LeaseSegment table(kAllKeys);
    LeaseModel model;
    for (int step = 0; step < 4000; ++step) {
      const SessionId session_id = random.draw_between(1, session_count);
      const InodeId begin_id = random.draw_between(1, 12);
      const KeyRange range = make_id_range(begin_id, begin_id + random.draw_between(1, 6));
      const auto mode = static_cast<LeaseMode>(random.draw_below(proto::LeaseMode_ARRAYSIZE));
      const HeldKeys expected = model.find_other_holders(
          session_id, range, [&](LeaseMode held_mode) { return are_conflicting(held_mode, mode); });
      ASSERT_EQ(list_conflicts(table, session_id, range, mode), expected);
      ASSERT_EQ(table.has_conflict(session_id, range, mode), !expected.empty());
      ASSERT_EQ(table.has_other_holder(session_id, range.begin),
                !model
                     .find_other_holders(session_id, make_object_range(begin_id),
                                         [](LeaseMode held_mode) { return held_mode != kNone; })
                     .empty());

      const bool is_raised = expected.empty() && random.draw_chance(50);
      is_raised ? raise_lease(table, session_id, range, mode)
                : lower_lease(table, session_id, range, mode);
      for (InodeId inode_id = begin_id; inode_id < range.end.inode_id; ++inode_id) {
        LeaseMode& held_mode = model.get_mode(session_id, inode_id);
        held_mode = is_raised ? std::max(held_mode, mode) : std::min(held_mode, mode);
        ASSERT_EQ(table.get_mode(session_id, {inode_id, 5}), held_mode);
      }
    }
  }
}

}  // namespace
}  // namespace epochfs::lease
