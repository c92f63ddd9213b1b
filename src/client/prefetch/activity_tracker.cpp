#include "client/prefetch/activity_tracker.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// An ancestor's activity time may be this much too early, so that few calls have to update it.
constexpr Duration kActivityResolution = std::chrono::milliseconds(100);
// Longer than the pauses of a build.
constexpr Duration kActivityTimeout = std::chrono::seconds(30);
// Once other sessions have required enough objects in the active subtrees of a directory, while
// this one did nothing there, they are taking over finished work, and a shorter timeout applies. A
// subdirectory itself has the weight 1, because `ls -l` recalls it without entering it.
constexpr uint32_t kHandoverRecallWeight = 8;
constexpr uint32_t kEnteredSubtreeRecallWeight = 4;
constexpr Duration kChangeHandoverTimeout = std::chrono::seconds(1);
constexpr Duration kUseHandoverTimeout = kActivityResolution;

}  // namespace

// Judges the objects of one speculative recall. The waiter's traversed directories divide the tree
// into subtrees, each of which is declined or released as a whole.
class ActivityTracker::ActiveSubtrees {
 public:
  ActiveSubtrees(const ActivityTracker& tracker, const proto::Speculation& speculation,
                 TimePoint now)
      : tracker_(tracker),
        cache_(tracker.cache_),
        traversed_ids_(speculation.traversed_directory_ids().begin(),
                       speculation.traversed_directory_ids().end()),
        scope_id_(speculation.scope_directory_id()),
        is_reclaim_(speculation.is_reclaim()),
        now_(now) {
    traversed_ids_.insert(kRootInodeId);
  }

  // Whether the session needs a lease above `limit` on the object.
  bool contains_object(const Inode& inode, LeaseMode limit) {
    const Inode& top = find_subtree_top(inode);
    return is_active(top, &DirectoryActivity::change, kChangeHandoverTimeout) ||
           (!is_readable(limit) && is_active(top, &DirectoryActivity::use, kUseHandoverTimeout));
  }

 private:
  [[nodiscard]] bool is_active(const Inode& top, ActivityField field,
                               Duration handover_timeout) const {
    const Inode* directory =
        traversed_ids_.contains(top.inode_id) ? &top : cache_.find_inode(top.get_parent_id());
    return tracker_.get_activity_time(top, field, now_) >
           now_ - (is_reclaim_ || is_handed_over(directory, field) ? handover_timeout
                                                                   : kActivityTimeout);
  }

  // Above the scope, a mere path walk to the scope would count as a handover.
  [[nodiscard]] bool is_handed_over(const Inode* directory, ActivityField field) const {
    for (; directory != nullptr && directory->has_access;
         directory = cache_.find_inode(directory->get_parent_id())) {
      if ((tracker_.get_activity(directory->inode_id).*field).recall_weight >=
          kHandoverRecallWeight) {
        return true;
      }
      if (scope_id_ == 0 || directory->inode_id == scope_id_ || directory->get_parent_id() == 0) {
        return false;
      }
    }
    // A session that has lost the directory has not changed anything beneath it since.
    return true;
  }

  const Inode& find_subtree_top(const Inode& inode) {
    const Inode* top = &inode;
    std::vector<InodeId> directory_ids;
    while (!traversed_ids_.contains(top->inode_id) &&
           !traversed_ids_.contains(top->get_parent_id())) {
      if (const auto known = tops_.find(top->get_parent_id()); known != tops_.end()) {
        top = known->second;
        break;
      }
      const Inode* parent = cache_.find_inode(top->get_parent_id());
      if (parent == nullptr) {
        break;
      }
      directory_ids.push_back(parent->inode_id);
      top = parent;
    }
    for (const InodeId directory_id : directory_ids) {
      tops_.emplace(directory_id, top);
    }
    return *top;
  }

  const ActivityTracker& tracker_;
  const ObjectCache& cache_;
  absl::flat_hash_set<InodeId> traversed_ids_;
  InodeId scope_id_;
  bool is_reclaim_;
  TimePoint now_;
  absl::flat_hash_map<InodeId, const Inode*> tops_;  // By directory.
};

void ActivityTracker::record_read(const Inode& inode) {
  record_activity(inode, &DirectoryActivity::use, context_.runtime.get_time());
}

void ActivityTracker::record_change(const Inode& inode, TimePoint now) {
  record_activity(inode, &DirectoryActivity::use, now);
  record_activity(inode, &DirectoryActivity::change, now);
}

// The oldest go first. The activity of a subtree also counts for its ancestors, so those stay.
void ActivityTracker::prune_directories(TimePoint now) {
  constexpr uint64_t kLimitBytesPerDirectory = 64 * sizeof(DirectoryActivity);
  constexpr uint64_t kMinDirectoryCount = 1024;
  const uint64_t max_count =
      std::max(kMinDirectoryCount, context_.get_metadata_limit_bytes() / kLimitBytesPerDirectory);
  Duration max_age = kActivityTimeout + kActivityResolution;
  do {
    absl::erase_if(directories_,
                   [&](const auto& element) { return element.second.use.time < now - max_age; });
    max_age /= 2;
  } while (directories_.size() > max_count && max_age > 2 * kActivityResolution);
  pruning_size_ = 2 * directories_.size();
}

void ActivityTracker::record_activity(const Inode& inode, ActivityField field, TimePoint now) {
  if (directories_.size() > pruning_size_) {
    prune_directories(now);
  }
  InodeId directory_id = inode.is_directory() ? inode.inode_id : inode.get_parent_id();
  bool is_file_use = field == &DirectoryActivity::use && !inode.is_directory();
  while (directory_id != 0) {
    DirectoryActivity& activity = directories_[directory_id];
    if (std::exchange(is_file_use, false)) {
      activity.file_use_time = now;
    }
    const bool was_recent = (activity.*field).time > now - kActivityResolution;
    // Creating an empty directory is a change in its parent only, although it counts as activity.
    const bool is_subdirectory_change =
        field == &DirectoryActivity::change &&
        (directory_id != inode.inode_id || inode.status.entry_count() != 0);
    if (!was_recent) {
      activity.*field = {.time = now};
    } else if (!is_subdirectory_change) {
      return;
    }
    const Inode* directory = cache_.find_inode(directory_id);
    const InodeId parent_id = directory == nullptr ? 0 : directory->get_parent_id();
    if (parent_id != 0 && is_subdirectory_change) {
      directories_[parent_id].subdirectory_change_time = now;
    }
    directory_id = was_recent ? 0 : parent_id;
  }
}

ActivityTracker::DirectoryActivity ActivityTracker::get_activity(InodeId directory_id) const {
  const auto element = directories_.find(directory_id);
  return element == directories_.end() ? DirectoryActivity{} : element->second;
}

// A file that was ever used counts as used whenever one of its siblings is.
TimePoint ActivityTracker::get_activity_time(const Inode& inode, ActivityField field,
                                             TimePoint now) const {
  if (inode.is_directory()) {
    return (get_activity(inode.inode_id).*field).time;
  }
  if (field == &DirectoryActivity::use) {
    return inode.is_prefetched ? TimePoint::min()
                               : get_activity(inode.get_parent_id()).file_use_time;
  }
  if (inode.last_change_sequence == 0) {
    return TimePoint::min();
  }
  const int64_t now_ns = context_.clock.estimate_time_ns(now);
  // The status may since have come from another session, with any change time.
  const int64_t change_time_ns =
      std::clamp(inode.status.change_time_ns(), now_ns - kActivityTimeout.count(), now_ns);
  return now - std::chrono::nanoseconds(now_ns - change_time_ns);
}

std::vector<InodeId> ActivityTracker::list_shared_directories(const proto::Recall& recall) const {
  const TimePoint min_time = context_.runtime.get_time() - kActivityTimeout;
  std::vector<InodeId> directory_ids;
  for (const proto::Lease& limit : recall.limits()) {
    cache_.visit_inodes(get_range(limit), [&](const Inode& inode) {
      if (get_activity(inode.inode_id).subdirectory_change_time > min_time) {
        directory_ids.push_back(inode.inode_id);
      }
    });
  }
  return directory_ids;
}

void ActivityTracker::record_release(InodeId inode_id, LeaseMode limit) {
  const TimePoint now = context_.runtime.get_time();
  Inode* const recalled = cache_.find_inode(inode_id);
  for (const ActivityField field : {&DirectoryActivity::change, &DirectoryActivity::use}) {
    bool is_above_activity = false;
    for (Inode* inode = recalled; inode != nullptr;
         inode = cache_.find_inode(inode->get_parent_id())) {
      const bool is_entered = !is_readable(limit) || !recalled->is_directory() ||
                              recalled->get_parent_id() != inode->inode_id;
      if (const auto activity = directories_.find(inode->inode_id);
          activity != directories_.end() && is_above_activity) {
        (activity->second.*field).recall_weight += is_entered ? kEnteredSubtreeRecallWeight : 1;
      }
      is_above_activity =
          is_above_activity || get_activity_time(*inode, field, now) > now - kActivityTimeout;
    }
  }
}

void ActivityTracker::record_required_recall(InodeId inode_id, LeaseMode limit,
                                             std::vector<InodeId>& unshared_directory_ids) {
  // One operation may recall the keys of an object one after another.
  if (std::exchange(last_required_id_, inode_id) == inode_id) {
    return;
  }
  record_release(inode_id, limit);
  for (Inode* inode = cache_.find_inode(inode_id); inode != nullptr;
       inode = cache_.find_inode(inode->get_parent_id())) {
    if (get_activity(inode->inode_id).change.recall_weight >= kHandoverRecallWeight) {
      end_sharing(inode->inode_id, unshared_directory_ids);
    }
  }
}

void ActivityTracker::end_sharing(InodeId directory_id,
                                  std::vector<InodeId>& unshared_directory_ids) {
  if (const auto activity = directories_.find(directory_id);
      activity != directories_.end() &&
      std::exchange(activity->second.subdirectory_change_time, TimePoint::min()) >
          context_.runtime.get_time() - kActivityTimeout) {
    unshared_directory_ids.push_back(directory_id);
  }
}

std::vector<KeyRange> ActivityTracker::decline_active_ranges(
    proto::Recall& recall, absl::FunctionRef<bool(InodeId)> is_file_open,
    std::vector<InodeId>& unshared_directory_ids) {
  ActiveSubtrees subtrees(*this, recall.speculation(), context_.runtime.get_time());
  const bool follows_listing = recall.speculation().follows_listing();
  std::vector<KeyRange> declined_ranges;
  google::protobuf::RepeatedPtrField<proto::Lease> accepted_limits;
  for (const proto::Lease& limit : recall.limits()) {
    const KeyRange range = get_range(limit);
    Key accepted_begin = range.begin;
    const auto accept_keys_before = [&](Key end) {
      if (accepted_begin < end) {
        accepted_limits.Add(make_lease({accepted_begin, end}, limit.mode()));
      }
    };
    bool is_previous_declined = false;
    cache_.visit_inodes(range, [&](const Inode& inode) {
      // A destroyed object has no parent, and its release would wait for a flush.
      const bool is_declined =
          inode.is_destroyed ||
          (follows_listing ? !inode.is_directory() && is_file_open(inode.inode_id)
                           : subtrees.contains_object(inode, limit.mode()));
      if (is_declined) {
        const KeyRange object = make_object_range(inode.inode_id);
        // The unused ids between two declined objects stay too, which keeps the lease one range.
        if (!is_previous_declined) {
          accept_keys_before(object.begin);
          declined_ranges.push_back({.begin = std::max(object.begin, range.begin)});
        }
        accepted_begin = declined_ranges.back().end = std::min(object.end, range.end);
      } else if (inode.is_directory() && !follows_listing) {
        end_sharing(inode.inode_id, unshared_directory_ids);
      }
      is_previous_declined = is_declined;
    });
    accept_keys_before(range.end);
  }
  if (!declined_ranges.empty()) {
    PROBE("client.speculative_recall_declined");
  }
  *recall.mutable_limits() = std::move(accepted_limits);
  return declined_ranges;
}

}  // namespace epochfs::client
