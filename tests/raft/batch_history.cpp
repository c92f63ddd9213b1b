#include "raft/batch_history.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace epochfs::raft {
namespace {

constexpr const char* kNumberKey = "number";
constexpr uint64_t kKeyCount = 61;

std::string make_key(uint64_t number) { return fmt::format("key{}", number % kKeyCount); }

}  // namespace

StoreContents read_contents(const storage::KeyValueReader& store) {
  StoreContents contents;
  store.scan_range("\x01", {}, [&](std::string_view key, std::string_view value) {
    contents.emplace(key, value);
    return true;
  });
  return contents;
}

proto::WriteBatch BatchHistory::make_batch(uint64_t batch_number, uint64_t value_bytes) {
  proto::WriteBatch batch;
  proto::KeyValueWrite& number = *batch.add_writes();
  number.set_key(kNumberKey);
  number.set_value(std::to_string(batch_number));
  proto::KeyValueWrite& payload = *batch.add_writes();
  payload.set_key(make_key(batch_number));
  payload.set_value(std::to_string(++proposal_count_) + std::string(value_bytes, 'x'));
  batch.add_writes()->set_key(make_key(batch_number + 7));
  return batch;
}

uint64_t BatchHistory::get_batch_number(const storage::KeyValueReader& store) {
  return std::stoull(store.get_value(kNumberKey).value_or("0"));
}

void BatchHistory::check_batch(const storage::KeyValueReader& store,
                               const proto::WriteBatch& batch) {
  // A logged batch ends with the replica's own record. A chunk of a snapshot never does.
  if (batch.writes_size() < 3 || batch.writes(0).key() != kNumberKey ||
      !batch.writes().rbegin()->key().starts_with('\0')) {
    return;
  }
  const uint64_t number = std::stoull(batch.writes(0).value());
  ASSERT_EQ(number, get_batch_number(store) + 1);
  const std::string& value = batch.writes(1).value();
  if (number <= values_.size()) {
    ASSERT_TRUE(value == values_[number - 1]) << "two batches have batch_number=" << number;
    return;
  }
  values_.push_back(value);
  expected_contents_[kNumberKey] = batch.writes(0).value();
  expected_contents_[batch.writes(1).key()] = value;
  expected_contents_.erase(batch.writes(2).key());
}

}  // namespace epochfs::raft
