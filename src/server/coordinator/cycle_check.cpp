#include "server/coordinator/cycle_check.h"

#include <utility>

#include "base/probe.h"
#include "model/tree_check.h"

namespace epochfs::server {
namespace {

tl::unexpected<Error> make_cycle_error(InodeId inode_id) {
  return make_error(std::errc::invalid_argument, "the ancestors of inode_id={} form a cycle",
                    inode_id);
}

}  // namespace

std::optional<Result<void>> CycleCheck::check_batch(const BatchParts& parts) {
  std::vector<InodeId> created_ids;
  for (const auto& [shard_id, part] : parts) {
    for (const proto::ObjectChange& change : part.objects()) {
      const proto::Access& access = change.access();
      if (access.type() == proto::FILE_TYPE_DIRECTORY && !access.parent_ids().empty() &&
          change.inode_id() != kRootInodeId) {
        ancestor_ids_[change.inode_id()] = access.parent_ids(0);
        (change.has_expected_version() ? changed_ids_ : created_ids).push_back(change.inode_id());
      }
    }
  }
  // A cycle consists of new directories alone, or else it contains a moved one.
  for (const InodeId inode_id : created_ids) {
    if (find_top_directory(ancestor_ids_, inode_id) == 0) {
      return make_cycle_error(inode_id);
    }
  }
  return follow_parents();
}

std::optional<Result<void>> CycleCheck::follow_parents() {
  absl::btree_set<InodeId> top_ids;
  for (const InodeId inode_id : changed_ids_) {
    const InodeId top_id = find_top_directory(ancestor_ids_, inode_id);
    if (top_id == 0) {
      return make_cycle_error(inode_id);
    }
    if (requested_ids_.contains(top_id) ||
        std::cmp_greater_equal(get_shard_id(top_id), context_.get_cluster_map().shards_size())) {
      return make_error(std::errc::no_lock_available,
                        "ancestor inode_id={} of inode_id={} is not a leased directory", top_id,
                        inode_id);
    }
    if (top_id != kRootInodeId) {
      top_ids.insert(top_id);
    }
  }
  if (top_ids.empty()) {
    return Result<void>();
  }
  PROBE("coordinator.ancestors_requested");
  std::map<ShardId, proto::PeerRequest> requests;
  for (const InodeId top_id : top_ids) {
    requested_ids_.insert(top_id);
    requests[get_shard_id(top_id)].mutable_ancestors()->add_directory_ids(top_id);
  }
  for (auto& [shard_id, request] : requests) {
    request.mutable_ancestors()->set_session_id(session_id_);
    calls_[shard_id] = context_.call_shard(
        shard_id, std::move(request), std::bind_front(&CycleCheck::handle_reply, this, shard_id));
  }
  return std::nullopt;
}

void CycleCheck::handle_reply(ShardId shard_id, const proto::PeerReply& reply) {
  for (const proto::ParentLink& link : reply.ancestors().links()) {
    ancestor_ids_.try_emplace(link.directory_id(), link.parent_id());  // The batch overrides it.
  }
  calls_.erase(shard_id);
  if (!calls_.empty()) {
    return;
  }
  if (const std::optional<Result<void>> result = follow_parents()) {
    std::exchange(on_done_, nullptr)(*result);
  }
}

}  // namespace epochfs::server
