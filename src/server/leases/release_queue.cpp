#include "server/leases/release_queue.h"

#include <optional>
#include <string>

#include "base/probe.h"
#include "server/leases/lease_key.h"

namespace epochfs::server {
namespace {

// The last key field of the two records of a release.
constexpr uint64_t kLimitsField = 0;
constexpr uint64_t kProgressField = 1;

std::string encode_release_key(const std::pair<SessionId, uint64_t>& release_id, uint64_t field) {
  return encode_record_key(RecordPrefix::kLeaseRelease,
                           {release_id.first, release_id.second, field});
}

std::vector<LeaseRange> decode_limits(std::string_view value) {
  proto::LeaseReleaseRecord record;
  CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())),
        "malformed lease release of size_bytes={}", value.size());
  std::vector<LeaseRange> limits;
  for (const proto::Lease& limit : record.limits()) {
    limits.push_back({get_range(limit), limit.mode()});
  }
  return limits;
}

}  // namespace

ReleaseQueue::ReleaseQueue(ShardContext& context, LeaseTable& leases,
                           const ReleaseHandler& on_resumed, ReleaseHandler on_finished)
    : records_(context.get_records()),
      leases_(leases),
      on_finished_(std::move(on_finished)),
      steps_(context, [this] { continue_next_release(); }) {
  records_.scan_range(encode_record_key(RecordPrefix::kLeaseRelease),
                      encode_record_prefix_end(RecordPrefix::kLeaseRelease),
                      [&](std::string_view key, std::string_view value) {
                        const auto get_field = [&](size_t index) {
                          return require_well_formed(decode_record_key_field(key, index));
                        };
                        Release& release = releases_[{get_field(0), get_field(1)}];
                        if (get_field(2) == kLimitsField) {
                          release.limits = decode_limits(value);
                        } else {
                          release.next_key = decode_lease_key(value);
                        }
                        return true;
                      });
  for (const auto& [release_id, release] : releases_) {
    PROBE("leases.release_resumed");
    on_resumed(release_id.first, release_id.second, release.limits);
    steps_.schedule_step();
  }
}

void ReleaseQueue::start_release(SessionId session_id, uint64_t generation,
                                 std::vector<LeaseRange> limits) {
  const std::optional<Key> next_key = leases_.lower_leases_in_step(session_id, limits, {});
  if (!next_key) {
    on_finished_(session_id, generation, limits);
    return;
  }
  PROBE("leases.release_in_steps");
  const ReleaseId release_id{session_id, generation};
  proto::LeaseReleaseRecord record;
  for (const LeaseRange& limit : limits) {
    *record.add_limits() = make_lease(limit.range, limit.mode);
  }
  records_.put_record(encode_release_key(release_id, kLimitsField), record.SerializeAsString());
  write_progress(release_id, *next_key);
  releases_.emplace(release_id, Release{std::move(limits), *next_key});
  steps_.schedule_step();
}

void ReleaseQueue::remove_session(SessionId session_id) {
  auto element = releases_.lower_bound({session_id, 0});
  while (element != releases_.end() && element->first.first == session_id) {
    erase_records(element->first);
    element = releases_.erase(element);
  }
}

void ReleaseQueue::continue_next_release() {
  if (releases_.empty()) {
    return;
  }
  auto element = releases_.upper_bound(last_continued_id_);
  if (element == releases_.end()) {
    element = releases_.begin();
  }
  const ReleaseId release_id = last_continued_id_ = element->first;
  Release& release = element->second;
  if (const std::optional<Key> next_key =
          leases_.lower_leases_in_step(release_id.first, release.limits, release.next_key)) {
    release.next_key = *next_key;
    write_progress(release_id, *next_key);
  } else {
    erase_records(release_id);
    on_finished_(release_id.first, release_id.second, releases_.extract(element).mapped().limits);
  }
  if (!releases_.empty()) {
    steps_.schedule_step();
  }
}

void ReleaseQueue::write_progress(const ReleaseId& release_id, Key next_key) {
  records_.put_record(encode_release_key(release_id, kProgressField),
                      encode_record_fields({next_key.inode_id, next_key.position}));
}

void ReleaseQueue::erase_records(const ReleaseId& release_id) {
  records_.erase_record(encode_release_key(release_id, kLimitsField));
  records_.erase_record(encode_release_key(release_id, kProgressField));
}

}  // namespace epochfs::server
