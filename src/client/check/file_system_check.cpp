#include "client/check/file_system_check.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "model/tree_check.h"

namespace epochfs::client {
namespace {

constexpr int kMinRoundCount = 3;
// For a defect whose version changes, because other entries of its directory do.
constexpr int kMaxRoundCount = 10;
// The shards take their snapshots at different times, so a defect counts only if it persists.
constexpr Duration kRoundDelay = std::chrono::seconds(3);

std::string append_version(const std::string& defect, const proto::Version& version) {
  return fmt::format("{} (version {}:{})", defect, version.session_id(), version.sequence());
}

std::string remove_version(const std::string& defect) {
  return defect.substr(0, defect.rfind(" (version "));
}

}  // namespace

std::set<std::string> find_remote_link_defects(const std::vector<proto::RemoteLink>& links) {
  absl::btree_map<std::tuple<InodeId, InodeId, int>, int64_t> balances;
  absl::btree_map<InodeId, InodeId> ancestor_ids;
  const auto get_balance = [&](const proto::RemoteLink& link) -> int64_t& {
    return balances[{link.parent_id(), link.child_id(), link.child_type()}];
  };
  for (const proto::RemoteLink& link : links) {
    get_balance(link) += link.count();
    if (link.top_id() != 0) {
      ancestor_ids[link.child_id()] = link.top_id();
    }
  }
  std::set<std::string> defects;
  for (const proto::RemoteLink& link : links) {
    if (const int64_t balance = get_balance(link); balance * link.count() > 0) {
      defects.insert(append_version(
          describe_link_imbalance(link.parent_id(), link.child_id(), balance), link.version()));
    } else if (link.top_id() != 0 && find_top_directory(ancestor_ids, link.child_id()) == 0) {
      defects.insert(append_version(
          fmt::format("directory inode_id={} is on or beneath a cycle", link.child_id()),
          link.version()));
    }
  }
  return defects;
}

FileSystemCheck::FileSystemCheck(Runtime& runtime, proto::ClusterMap cluster_map,
                                 std::function<void(Result<CheckReport>)> on_done)
    : runtime_(runtime),
      cluster_map_(std::move(cluster_map)),
      on_done_(std::move(on_done)),
      timer_(runtime) {
  start_round();
}

void FileSystemCheck::start_round() {
  shards_.clear();
  running_shard_count_ = static_cast<size_t>(cluster_map_.shards_size());
  for (ShardId shard_id = 0; shard_id < running_shard_count_; ++shard_id) {
    shards_.push_back(
        std::make_unique<ShardCheck>(runtime_, cluster_map_, shard_id, suspect_buckets_, [this] {
          if (--running_shard_count_ == 0) {
            finish_round();
          }
        }));
  }
}

void FileSystemCheck::update_suspicions(const std::set<std::string>& defects,
                                        const std::set<std::string>& unexplained_defects) {
  std::map<std::string, Suspicion> previous = std::exchange(suspicions_, {});
  for (const std::string& defect : defects) {
    const std::string key = remove_version(defect);
    if (round_count_ == 0 || previous.contains(key)) {
      Suspicion& suspicion = suspicions_[key] = previous[key];
      suspicion.has_changed_version |= round_count_ != 0 && suspicion.versioned_defect != defect;
      suspicion.versioned_defect = defect;
      suspicion.unexplained_count += unexplained_defects.contains(defect) ? 1 : 0;
    }
  }
}

void FileSystemCheck::finish_round() {
  for (const auto& shard : shards_) {
    shard->collect_damage(damage_defects_);
    if (shard->get_cluster_map().version() > cluster_map_.version()) {
      cluster_map_ = shard->get_cluster_map();
    }
  }
  if (std::cmp_greater(cluster_map_.shards_size(), shards_.size())) {
    timer_.start_once(Duration::zero(), [this] { start_round(); });
    return;
  }
  CheckReport report{.defects = {damage_defects_.begin(), damage_defects_.end()}};
  std::vector<proto::RemoteLink> links;
  std::set<InodeId> pending_ids;
  for (const auto& shard : shards_) {
    if (const Result<void> result = shard->collect_findings(report, links); !result) {
      report.defects.push_back(result.error().message);
      std::exchange(on_done_, nullptr)(
          damage_defects_.empty() ? Result<CheckReport>(tl::unexpected(result.error())) : report);
      return;
    }
    shard->collect_pending_ids(pending_ids);
  }
  if (suspect_buckets_.none()) {
    LinkSummary summary;
    for (const auto& shard : shards_) {
      summary.merge_summary(shard->take_link_summary());
    }
    suspect_buckets_ = summary.find_suspect_buckets();
    if (suspect_buckets_.any()) {
      timer_.start_once(Duration::zero(), [this] { start_round(); });
      return;
    }
  }
  const std::set<std::string> unfiltered_defects = find_remote_link_defects(links);
  const auto is_pending = [&](const proto::RemoteLink& link) {
    return pending_ids.contains(link.child_id());
  };
  if (std::erase_if(links, is_pending) != 0) {
    report.warnings.push_back(
        fmt::format("the links of {} objects were not checked, because their committed changes are "
                    "being applied",
                    pending_ids.size()));
  }
  update_suspicions(unfiltered_defects, find_remote_link_defects(links));
  ++round_count_;
  const bool is_decided = std::ranges::all_of(suspicions_, [this](const auto& entry) {
    const Suspicion& suspicion = entry.second;
    return round_count_ >= kMinRoundCount && !suspicion.has_changed_version &&
           (suspicion.unexplained_count == 0 || suspicion.unexplained_count >= kMinRoundCount);
  });
  if (!is_decided && round_count_ < kMaxRoundCount) {
    timer_.start_once(kRoundDelay, [this] { start_round(); });
    return;
  }
  for (const auto& [defect, suspicion] : suspicions_) {
    if (suspicion.unexplained_count != 0) {
      report.defects.push_back(suspicion.versioned_defect);
    }
  }
  std::exchange(on_done_, nullptr)(std::move(report));
}

}  // namespace epochfs::client
