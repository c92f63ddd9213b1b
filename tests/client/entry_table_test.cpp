#include "client/store/entry_table.h"

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "support/seeded_random.h"

namespace epochfs::client {
namespace {

using Reference = std::map<std::pair<uint64_t, std::string>, InodeId>;

void expect_equal_entries(const EntryTable& table, const Reference& reference,
                          uint64_t first_position) {
  std::vector<Reference::value_type> entries;
  table.visit_entries(first_position, [&](const EntryTable::Entry& entry) {
    entries.push_back({{entry.position, std::string(entry.name)}, entry.target.child_id});
    return true;
  });
  EXPECT_EQ(entries, std::vector(reference.lower_bound({first_position, ""}), reference.end()));
  EXPECT_EQ(table.get_entry_count(), reference.size());
}

// A small `position_count` makes names collide, and a large one spreads them over the trie.
void compare_with_ordered_map(uint64_t position_count) {
  SeededRandom random(1);
  EntryTable table;
  Reference reference;
  const auto get_position = [&](const std::string& name) {
    return kFirstEntryPosition + (get_entry_position(name) % position_count);
  };
  for (InodeId step = 1; step <= 20'000; ++step) {
    const std::string name = std::to_string(random.draw_below(1500));
    const uint64_t position = get_position(name);
    const InodeId expected_id = reference[{position, name}];
    const InodeId child_id = random.draw_chance(step % 8000 < 4000 ? 90 : 10) ? step : 0;
    ASSERT_EQ(table.get_target({position, name}).child_id, expected_id);
    ASSERT_EQ(table.exchange_target({position, name}, {child_id}).child_id, expected_id);
    reference[{position, name}] = child_id;
    if (child_id == 0) {
      reference.erase({position, name});
    }
    if (step % 1000 == 0) {
      const uint64_t last_position = position + (position_count / 4);
      table.erase_entries(position, last_position);
      reference.erase(reference.lower_bound({position, ""}),
                      reference.lower_bound({last_position + 1, ""}));
      expect_equal_entries(table, reference, 0);
      expect_equal_entries(table, reference, position / 2);
    }
  }
  table.erase_entries(0, UINT64_MAX);
  expect_equal_entries(table, {}, 0);
  EXPECT_EQ(table.get_memory_bytes(), 0);
}

TEST(EntryTable, BehavesLikeAnOrderedMap) { compare_with_ordered_map(uint64_t{1} << 62U); }

TEST(EntryTable, KeepsManyNamesWithEqualPositions) { compare_with_ordered_map(8); }

}  // namespace
}  // namespace epochfs::client
