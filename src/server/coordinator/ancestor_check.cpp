#include "server/coordinator/ancestor_check.h"

#include <algorithm>

#include "base/probe.h"
#include "model/lease_mode.h"

namespace epochfs::server {
namespace {

// A directory's record has up to 128 KiB, so this bounds the task that answers a request.
constexpr int kMaxRequestedDirectoryCount = 256;
constexpr size_t kMaxVerifiedDirectoryCount = 65536;
constexpr size_t kMaxRecallCount = 1024;

}  // namespace

void AncestorCheck::add_part(const proto::ValidateReply& reply) {
  std::ranges::for_each(reply.parent_ids(), std::bind_front(&AncestorCheck::add_directory, this));
}

void AncestorCheck::add_directory(InodeId directory_id) {
  if (!verified_ids_.contains(directory_id) && !searchable_ids_.contains(directory_id)) {
    unrequested_ids_.insert(directory_id);
  }
}

void AncestorCheck::start_check(Callback on_done) {
  on_done_ = std::move(on_done);
  request_ancestors();
}

void AncestorCheck::request_ancestors() {
  std::map<ShardId, proto::PeerRequest> requests;
  absl::erase_if(unrequested_ids_, [&](InodeId inode_id) {
    proto::AncestorRequest& request = *requests[get_shard_id(inode_id)].mutable_ancestors();
    const bool is_requested = request.directory_ids_size() < kMaxRequestedDirectoryCount;
    if (is_requested) {
      request.add_directory_ids(inode_id);
    }
    return is_requested;
  });
  for (auto& [shard_id, request] : requests) {
    request.mutable_ancestors()->set_session_id(session_.get_session_id());
    *request.mutable_ancestors()->mutable_credential() = session_.record.credential();
    calls_[shard_id] =
        session_.leader.call_shard(shard_id, std::move(request),
                                   std::bind_front(&AncestorCheck::handle_reply, this, shard_id));
  }
}

void AncestorCheck::handle_reply(ShardId shard_id, const proto::PeerReply& reply) {
  const proto::AncestorReply& ancestors = reply.ancestors();
  calls_.erase(shard_id);
  if (ancestors.closed_directory_id() != 0) {
    PROBE("coordinator.closed_ancestor");
    std::exchange(on_done_, nullptr)(make_error(
        std::errc::permission_denied,
        "the credential may not search the ancestor inode_id={}, or another session is changing it",
        ancestors.closed_directory_id()));
    return;
  }
  has_unleased_directory_ = has_unleased_directory_ || ancestors.has_unleased_directory();
  for (const proto::ParentLink& link : ancestors.links()) {
    searchable_ids_.insert(link.directory_id());
    unrequested_ids_.erase(link.directory_id());
    add_directory(link.parent_id());
  }
  if (!calls_.empty()) {
    return;
  }
  if (has_unverified_directories()) {
    request_ancestors();
    return;
  }
  if (!has_unleased_directory_) {
    verified_ids_.insert(searchable_ids_.begin(), searchable_ids_.end());
  }
  std::exchange(on_done_, nullptr)({});
}

void AncestorCheck::reset_batch() {
  calls_.clear();
  unrequested_ids_.clear();
  searchable_ids_.clear();
  has_unleased_directory_ = false;
  if (verified_ids_.size() > kMaxVerifiedDirectoryCount) {
    verified_ids_.clear();
  }
}

void AncestorCheck::record_recall(ShardId shard_id, const proto::Recall& recall) {
  if (session_.record.credential().may_act_as_root()) {
    return;
  }
  // A recall ends without a release if its shard changes leaders.
  if (dropped_ranges_.size() >= kMaxRecallCount) {
    dropped_ranges_.clear();
  }
  std::vector<KeyRange> ranges;
  for (const proto::Lease& limit : recall.limits()) {
    if (!is_readable(limit.mode())) {
      ranges.push_back(get_range(limit));
    }
  }
  dropped_ranges_[{shard_id, recall.generation()}] = std::move(ranges);
}

void AncestorCheck::record_release(ShardId shard_id, uint64_t generation) {
  const auto has_verified_key = [this](const KeyRange& range) {
    const auto inode_id = verified_ids_.lower_bound(
        range.begin.inode_id + (range.begin.position == kAccessPosition ? 0 : 1));
    return inode_id != verified_ids_.end() && range.contains(Key{*inode_id, kAccessPosition});
  };
  if (const auto recall = dropped_ranges_.extract({shard_id, generation});
      !recall || std::ranges::any_of(recall.mapped(), has_verified_key)) {
    verified_ids_.clear();
  }
}

void AncestorCheck::record_commit(const proto::ChangeSet& part) {
  if (!verified_ids_.empty() &&
      std::ranges::any_of(part.objects(), [this](const proto::ObjectChange& change) {
        return change.has_access() && verified_ids_.contains(change.inode_id());
      })) {
    verified_ids_.clear();
  }
}

}  // namespace epochfs::server
