#include "delta/delta_codec.h"

#include <cstring>

#include "client/client_fixture.h"
#include "support/seeded_random.h"

namespace epochfs::delta {
namespace {

size_t measure_delta(const std::string& base, const std::string& target) {
  const std::string delta = encode_delta(base, target);
  EXPECT_TRUE(decode_delta(base, delta, target.size()) == target);
  return delta.size();
}

// A small alphabet causes many accidental matches.
std::string draw_text(SeededRandom& random, size_t size_bytes, uint64_t symbol_count) {
  std::string text(size_bytes, '\0');
  for (char& symbol : text) {
    symbol = static_cast<char>(random.draw_below(symbol_count));
  }
  return text;
}

std::string edit_randomly(SeededRandom& random, const std::string& base) {
  std::string target;
  for (uint64_t count = random.draw_below(12); count > 0; --count) {
    target += draw_text(random, random.draw_below(3) * random.draw_below(20), 256);
    target += base.substr(random.draw_below(base.size() + 1), random.draw_below(500));
  }
  for (uint64_t count = random.draw_below((target.size() / 8) + 1); count > 0; --count) {
    ++target[random.draw_below(target.size())];
  }
  return target;
}

TEST(DeltaCodec, RestoresRandomEdits) {
  SeededRandom random(1);
  for (int round = 0; round < 5000; ++round) {
    const size_t size_bytes = random.draw_below(draw_one_of(random, {20, 3000}));
    const std::string base = draw_text(random, size_bytes, draw_one_of(random, {1, 2, 256}));
    measure_delta(base, edit_randomly(random, base));
  }
}

TEST(DeltaCodec, AnInsertionAndAMoveCostAFewBytes) {
  const std::string base = make_content(kMiB);
  EXPECT_LT(measure_delta(base, base.substr(500'001) + "insertion" + base.substr(0, 500'001)), 64);
}

TEST(DeltaCodec, ShiftedOffsetsCostLessThanABitEach) {
  constexpr size_t kRecordBytes = 12;
  const std::string base = make_content(kMiB);
  std::string target = base;
  for (size_t offset = 100; offset + kRecordBytes < target.size(); offset += kRecordBytes) {
    uint32_t field = 0;
    std::memcpy(&field, &target[offset], sizeof(field));
    field += 3;
    std::memcpy(&target[offset], &field, sizeof(field));
  }
  EXPECT_LT(measure_delta(base, "abc" + target), kMiB / kRecordBytes / 8);
}

TEST(DeltaCodec, ADamagedDeltaFailsOrHasTheTargetSize) {
  SeededRandom random(1);
  const std::string base = make_content(2000);
  int failure_count = 0;
  for (int round = 0; round < 5000; ++round) {
    const std::string target = edit_randomly(random, base);
    std::string delta = encode_delta(base, target);
    delta[random.draw_below(delta.size())] = static_cast<char>(random.draw_number());
    const Result<std::string> result = decode_delta(base, delta, target.size());
    failure_count += result ? 0 : 1;
    EXPECT_EQ(result.value_or(target).size(), target.size());
  }
  EXPECT_GT(failure_count, 0);
  EXPECT_THAT(decode_delta(base, "", 1), FailsWith(std::errc::bad_message));
}

}  // namespace
}  // namespace epochfs::delta
