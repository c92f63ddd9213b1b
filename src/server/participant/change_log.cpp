#include "server/participant/change_log.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxChangeCount = 262144;

}  // namespace

ChangeLog::Observation::Observation(ChangeLog& log)
    : log_(log), start_part_count_(log.part_count_) {
  ++log_.observation_count_;
}

ChangeLog::Observation::~Observation() {
  if (--log_.observation_count_ == 0) {
    log_.changes_.clear();
  }
}

bool ChangeLog::Observation::has_changed(const KeyRange& range, SessionId session_id) const {
  return start_part_count_ < log_.forgotten_part_count_ ||
         std::any_of(
             log_.changes_.lower_bound(range.begin), log_.changes_.lower_bound(range.end),
             [&](const auto& element) {
               return element.second.part_count > start_part_count_ &&
                      element.second.session_id != session_id;
             });
}

void ChangeLog::record_part(SessionId session_id, const proto::ChangeSet& part) {
  if (observation_count_ == 0) {
    return;
  }
  if (changes_.size() > kMaxChangeCount) {
    PROBE("participant.change_log_overflow");
    changes_.clear();
    forgotten_part_count_ = part_count_;
  }
  const Change change{++part_count_, session_id};
  for (const proto::ObjectChange& object : part.objects()) {
    changes_[{object.inode_id(), kStatusPosition}] = change;
    if (object.has_access()) {
      changes_[{object.inode_id(), kAccessPosition}] = change;
    }
    for (const proto::EntryChange& entry : object.entries()) {
      changes_[{object.inode_id(), get_entry_position(entry.name())}] = change;
    }
  }
}

}  // namespace epochfs::server
