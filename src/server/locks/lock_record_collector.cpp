#include "server/locks/lock_record_collector.h"

#include <string_view>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "base/units.h"
#include "proto/lock.pb.h"
#include "server/message_record.h"
#include "server/participant/record_format.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

constexpr size_t kRecordsPerStep = 1024;
constexpr uint64_t kBytesPerStep = kMiB;

SessionId get_owner_id(RecordPrefix prefix, std::string_view key, std::string_view value) {
  if (prefix == RecordPrefix::kWatch) {
    return require_well_formed(decode_record_key_field(key, 1));
  }
  return prefix == RecordPrefix::kLockCreator
             ? parse_message_record<proto::LockCreatorRecord>(key, value).session_id()
             : parse_message_record<proto::LockDelegationRecord>(key, value).session_id();
}

}  // namespace

LockRecordCollector::LockRecordCollector(ShardContext& context)
    : records_(context.get_records()), steps_(context, [this] { run_step(); }) {
  request_pass();
}

void LockRecordCollector::request_pass() {
  is_pass_requested_ = true;
  steps_.schedule_step();
}

void LockRecordCollector::run_step() {
  if (!next_key_) {
    is_pass_requested_ = false;
  }
  const std::string begin_key = std::exchange(next_key_, std::nullopt)
                                    .value_or(encode_record_key(RecordPrefix::kLockDelegation));
  const auto prefix = static_cast<RecordPrefix>(begin_key.front());
  if (prefix == RecordPrefix::kLockDelegation) {
    next_key_ = encode_record_key(RecordPrefix::kLockCreator);
  } else if (prefix == RecordPrefix::kLockCreator) {
    next_key_ = encode_record_key(RecordPrefix::kWatch);
  }
  std::vector<std::string> unused_keys;
  size_t record_count = 0;
  uint64_t read_bytes = 0;
  records_.scan_range(
      begin_key, encode_record_prefix_end(prefix),
      [&](std::string_view key, std::string_view value) {
        if (record_count++ == kRecordsPerStep || read_bytes >= kBytesPerStep) {
          next_key_ = key;
          return false;
        }
        read_bytes += value.size();
        if (read_session_progress(records_, get_owner_id(prefix, key, value)).is_ended) {
          unused_keys.emplace_back(key);
        }
        return true;
      });
  for (const std::string& key : unused_keys) {
    PROBE("locks.record_collected");
    records_.erase_record(key);
  }
  if (next_key_ || is_pass_requested_) {
    steps_.schedule_step();
  }
}

}  // namespace epochfs::server
