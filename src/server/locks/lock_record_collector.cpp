#include "server/locks/lock_record_collector.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "base/units.h"
#include "proto/lock.pb.h"
#include "server/locks/lock_retention.h"
#include "server/message_record.h"
#include "server/participant/record_format.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

constexpr size_t kRecordsPerStep = 1024;
constexpr uint64_t kBytesPerStep = kMiB;
// Bounds a retention in a cluster where no session ends.
constexpr Duration kPassInterval = std::chrono::hours(1);

// In the order of a pass. A creator record must not outlast the delegation records that override
// it.
constexpr std::array kPrefixes = {RecordPrefix::kLockRetention, RecordPrefix::kLockCreator,
                                  RecordPrefix::kLockDelegation, RecordPrefix::kWatch,
                                  RecordPrefix::kOpenFile};

uint64_t get_key_field(std::string_view key, size_t index) {
  return require_well_formed(decode_record_key_field(key, index));
}

}  // namespace

LockRecordCollector::LockRecordCollector(ShardContext& context,
                                         RetentionHandler on_retention_expired)
    : runtime_(context.get_runtime()),
      records_(context.get_records()),
      on_retention_expired_(std::move(on_retention_expired)),
      steps_(context, [this] { run_step(); }) {
  pass_timer_.start_periodic(kPassInterval, [this] { request_pass(); });
  request_pass();
}

void LockRecordCollector::request_pass() {
  is_pass_requested_ = true;
  steps_.schedule_step();
}

bool LockRecordCollector::is_record_unused(std::string_view key, std::string_view value) const {
  const auto is_ended = [this](SessionId session_id) {
    return read_session_progress(records_, session_id).is_ended;
  };
  switch (static_cast<RecordPrefix>(key.front())) {
    case RecordPrefix::kLockRetention:
      return parse_message_record<proto::LockRetentionRecord>(key, value).end_time_ns() <
             runtime_.get_wall_time_ns() - kLockRetentionDuration.count();
    case RecordPrefix::kOpenFile:
      return parse_message_record<proto::OpenFileRecord>(key, value).start_time_ns() <
             runtime_.get_wall_time_ns() - kLockRetentionDuration.count();
    case RecordPrefix::kLockCreator: {
      const auto record = parse_message_record<proto::LockCreatorRecord>(key, value);
      return is_ended(record.session_id()) && !has_retained_locks(records_, record.session_id());
    }
    case RecordPrefix::kLockDelegation: {
      const auto record = parse_message_record<proto::LockDelegationRecord>(key, value);
      return is_ended(record.session_id()) &&
             (record.target().family() == proto::LOCK_FAMILY_EXECUTION ||
              !has_retained_locks(records_, record.session_id()));
    }
    default:
      return is_ended(get_key_field(key, 1));
  }
}

void LockRecordCollector::run_step() {
  if (!next_key_) {
    is_pass_requested_ = false;
  }
  const std::string begin_key =
      std::exchange(next_key_, std::nullopt).value_or(encode_record_key(kPrefixes.front()));
  const auto prefix = static_cast<RecordPrefix>(begin_key.front());
  if (prefix != kPrefixes.back()) {
    next_key_ = encode_record_key(*(std::ranges::find(kPrefixes, prefix) + 1));
  }
  std::vector<std::string> unused_keys;
  size_t record_count = 0;
  uint64_t read_bytes = 0;
  records_.scan_range(begin_key, encode_record_prefix_end(prefix),
                      [&](std::string_view key, std::string_view value) {
                        if (record_count++ == kRecordsPerStep || read_bytes >= kBytesPerStep) {
                          next_key_ = key;
                          return false;
                        }
                        read_bytes += value.size();
                        if (is_record_unused(key, value)) {
                          unused_keys.emplace_back(key);
                        }
                        return true;
                      });
  for (const std::string& key : unused_keys) {
    PROBE("locks.record_collected");
    records_.erase_record(key);
    if (prefix == RecordPrefix::kLockRetention) {
      // Later sessions may have displaced the record of its end, on which this pass relies.
      SessionProgress progress = read_session_progress(records_, get_key_field(key, 0));
      progress.is_ended = true;
      write_session_progress(records_, get_key_field(key, 0), progress);
    } else if (prefix == RecordPrefix::kOpenFile) {
      on_retention_expired_(get_key_field(key, 0));
    }
  }
  if (next_key_ || is_pass_requested_) {
    steps_.schedule_step();
  }
}

}  // namespace epochfs::server
