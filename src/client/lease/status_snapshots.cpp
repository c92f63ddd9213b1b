#include "client/lease/status_snapshots.h"

#include <algorithm>
#include <chrono>

namespace epochfs::client {
namespace {

constexpr Duration kLeaseRetryInterval = std::chrono::seconds(1);
constexpr Duration kIdleTimeout = std::chrono::seconds(10);
constexpr int kMaxLeasedNameCount = 512;

bool is_in_flight(const SharedOutcome& request) { return request && !request->is_finished(); }

}  // namespace

const proto::Status* StatusSnapshots::find_current_status(InodeId inode_id,
                                                          TimePoint start_time) const {
  const auto element = directories_.find(inode_id);
  return element != directories_.end() && element->second.request_time >= start_time
             ? &element->second.status
             : nullptr;
}

const proto::Status* StatusSnapshots::find_any_status(InodeId inode_id) {
  const auto element = directories_.find(inode_id);
  if (element == directories_.end()) {
    return nullptr;
  }
  Directory& directory = element->second;
  if (runtime_.get_time() - directory.reply_time > kLeaseRetryInterval &&
      !is_in_flight(directory.background_request)) {
    directory.background_request = request_status_(inode_id);
  }
  return &directory.status;
}

void StatusSnapshots::install_status(const proto::StatusSnapshot& snapshot, uint64_t generation,
                                     TimePoint request_time) {
  Directory& directory = directories_[snapshot.inode_id()];
  // A grant of a later generation was read later, so it is current for both requests.
  if (generation >= directory.generation) {
    directory.generation = generation;
    directory.status = snapshot.status();
  }
  directory.request_time = std::max(directory.request_time, request_time);
  directory.reply_time = runtime_.get_time();
  if (!timer_.is_pending()) {
    timer_.start_once(kIdleTimeout, [this] { erase_unused_directories(); });
  }
}

bool StatusSnapshots::count_leased_name(InodeId directory_id) {
  return ++directories_.at(directory_id).leased_name_count % kMaxLeasedNameCount == 0;
}

void StatusSnapshots::erase_unused_directories() {
  const TimePoint now = runtime_.get_time();
  absl::erase_if(directories_, [&](const auto& element) {
    return now - element.second.reply_time >= kIdleTimeout &&
           !is_in_flight(element.second.background_request);
  });
  if (!directories_.empty()) {
    timer_.start_once(kIdleTimeout, [this] { erase_unused_directories(); });
  }
}

}  // namespace epochfs::client
