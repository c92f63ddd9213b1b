#include "server/participant/session_progress.h"

#include <string>
#include <vector>

#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kRecoveringFlag = 1;
constexpr uint64_t kEndedFlag = 2;
constexpr uint64_t kRetainedSessionCount = 4096;

}  // namespace

SessionProgress read_session_progress(const storage::RecordStore& records, SessionId session_id) {
  const auto value = records.get_value(encode_record_key(RecordPrefix::kParticipant, {session_id}));
  if (!value) {
    return {};
  }
  const uint64_t flags = require_well_formed(decode_record_field(*value, 1));
  return {.applied_sequence = require_well_formed(decode_record_field(*value, 0)),
          .is_recovering = (flags & kRecoveringFlag) != 0,
          .is_ended = (flags & kEndedFlag) != 0};
}

void write_session_progress(storage::RecordStore& records, SessionId session_id,
                            const SessionProgress& progress) {
  const uint64_t flags =
      (progress.is_recovering ? kRecoveringFlag : 0) | (progress.is_ended ? kEndedFlag : 0);
  records.put_record(encode_record_key(RecordPrefix::kParticipant, {session_id}),
                     encode_record_fields({progress.applied_sequence, flags}));
}

void erase_old_session_progress(storage::RecordStore& records, SessionId session_id) {
  const SessionId first_id = make_id(get_shard_id(session_id), 0);
  if (session_id - first_id <= kRetainedSessionCount) {
    return;
  }
  std::vector<std::string> keys;
  records.scan_range(
      encode_record_key(RecordPrefix::kParticipant, {first_id}),
      encode_record_key(RecordPrefix::kParticipant, {session_id - kRetainedSessionCount}),
      [&](std::string_view key, std::string_view value) {
        if ((require_well_formed(decode_record_field(value, 1)) & kEndedFlag) != 0) {
          keys.emplace_back(key);
        }
        return true;
      });
  for (const std::string& key : keys) {
    records.erase_record(key);
  }
}

}  // namespace epochfs::server
