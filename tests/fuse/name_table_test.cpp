#include "fuse/coherence/name_table.h"

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "support/seeded_random.h"

namespace epochfs::fuse {
namespace {

TEST(NameTable, BehavesLikeAnOrderedMap) {
  SeededRandom random(1);
  NameTable table;
  std::map<std::pair<Key, std::string>, CachedName> expected_names;
  const auto draw_key = [&] {
    return Key{random.draw_below(5), get_entry_position(std::to_string(random.draw_below(200)))};
  };
  const auto draw_record = [&]() -> std::optional<CachedName> {
    if (random.draw_chance(20)) {
      return std::nullopt;
    }
    return CachedName{random.draw_below(3), random.draw_chance(50), random.draw_chance(50)};
  };
  for (int step = 1; step <= 20'000; ++step) {
    const Key key = draw_key();
    const std::string name(random.draw_between(1, 3), 'n');
    auto next = expected_names.lower_bound({key, ""});
    ASSERT_EQ(table.has_key(key), next != expected_names.end() && next->first.first == key);
    if (step % 100 == 0) {
      const KeyRange range{key, draw_key()};
      const uint64_t max_count = random.draw_below(300);
      uint64_t visit_count = 0;
      const auto update_name = [&](InodeId parent_id, std::string_view visited_name, auto& cached) {
        ASSERT_TRUE(next != expected_names.end() && range.contains(next->first.first));
        EXPECT_EQ(parent_id, next->first.first.inode_id);
        EXPECT_EQ(visited_name, next->first.second);
        EXPECT_EQ(cached, next->second);
        ++visit_count;
        cached = draw_record();
        next->second = cached.value_or(CachedName{});
        next = cached ? std::next(next) : expected_names.erase(next);
      };
      const std::optional<Key> next_key = table.update_names(range, update_name, max_count);
      const bool has_remainder = next != expected_names.end() && range.contains(next->first.first);
      ASSERT_EQ(next_key, has_remainder ? std::optional(next->first.first) : std::nullopt);
      ASSERT_TRUE(has_remainder ? visit_count == max_count : visit_count <= max_count);
    }
    const auto previous = expected_names.extract({key, name});
    const auto expected = previous ? std::optional(previous.mapped()) : std::nullopt;
    const std::optional<CachedName> record = draw_record();
    ASSERT_EQ(table.find_name(key.inode_id, {key.position, name}), expected);
    ASSERT_EQ(table.exchange_name(key.inode_id, {key.position, name}, record), expected);
    if (record) {
      expected_names[{key, name}] = *record;
    }
    ASSERT_EQ(table.get_name_count(), expected_names.size());
  }
}

}  // namespace
}  // namespace epochfs::fuse
