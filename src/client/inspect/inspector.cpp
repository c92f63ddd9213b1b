#include "client/inspect/inspector.h"

#include <algorithm>
#include <utility>

#include "client/link/cluster_status_query.h"
#include "client/link/replica_reply.h"

namespace epochfs::client {
namespace {

// Each path costs a scan of its directories.
constexpr size_t kMaxPathCount = 10;
// Records that were cached at different times can form a cycle.
constexpr int kMaxPathDepth = 2048;

// `directory_id` is the object's directory, for an object whose records are not cached, or 0.
std::string find_cached_path(const ObjectCache& cache, InodeId inode_id, InodeId directory_id = 0) {
  std::string suffix;
  for (int depth = 0; inode_id != kRootInodeId; ++depth) {
    const Inode* inode = cache.find_inode(inode_id);
    const InodeId parent_id =
        inode != nullptr && inode->has_access ? inode->get_parent_id() : directory_id;
    const Inode* parent = cache.find_inode(parent_id);
    const std::optional<EntryTable::Entry> entry =
        parent != nullptr ? parent->entries.find_child(inode_id) : std::nullopt;
    if (!entry || depth == kMaxPathDepth) {
      return fmt::format("<inode {}>{}", inode_id, suffix);
    }
    suffix = fmt::format("/{}{}", entry->name, suffix);
    inode_id = parent_id;
    directory_id = 0;
  }
  return suffix.empty() ? "." : suffix.substr(1);
}

// A removed object counts as a change to its directory.
void add_unsaved_objects(const Session& session, Inspection& inspection) {
  const Sequence saved_sequence = session.pipeline.get_saved_sequence();
  if (saved_sequence == session.pipeline.get_accepted_sequence()) {
    return;
  }
  session.cache.visit_inodes(kAllKeys, [&](const Inode& inode) {
    if (inode.last_change_sequence > saved_sequence && !inode.is_orphan() &&
        ++inspection.unsaved_object_count <= kMaxPathCount) {
      inspection.unsaved_paths.push_back(find_cached_path(session.cache, inode.inode_id));
    }
  });
}

WaitReason get_wait_reason(const Session* session, const OperationState& state) {
  const auto is_pending = [](const SharedOutcome& request) {
    return request != nullptr && !request->is_finished();
  };
  if (state.save_sequence) {
    return WaitReason::kSave;
  }
  if (session == nullptr || !session->lease.is_valid()) {
    return WaitReason::kSession;
  }
  if (!std::ranges::all_of(state.lease_needs.needs, &LeaseNeed::is_held)) {
    return WaitReason::kLease;
  }
  if (std::ranges::any_of(state.block_requests, is_pending)) {
    return WaitReason::kFileData;
  }
  if (is_pending(state.space_request)) {
    return WaitReason::kSpace;
  }
  return state.lock_call ? WaitReason::kLock : WaitReason::kOther;
}

// Follows the cached entries, which include those that are not committed yet.
proto::PathQuery resolve_cached_names(const ObjectCache& cache,
                                      const std::vector<std::string>& names) {
  proto::PathQuery query;
  query.set_inode_id(kRootInodeId);
  for (const std::string& name : names) {
    const Inode* directory = query.names().empty() ? cache.find_inode(query.inode_id()) : nullptr;
    const InodeId child_id =
        directory != nullptr ? directory->get_entry(make_entry_name(name)).child_id : 0;
    if (child_id != 0) {
      query.set_inode_id(child_id);
    } else {
      query.add_names(name);
    }
  }
  return query;
}

}  // namespace

void Inspector::start_inspection(const std::vector<std::string>& path_names,
                                 std::function<void(Inspection)> on_done) {
  const auto pending = std::make_shared<PendingInspection>();
  pending->on_done = std::move(on_done);
  const Session* session = sessions_.get_session();
  sessions_.get_operations().visit_states([&](const OperationState& state) {
    ++pending->result.wait_counts[get_wait_reason(session, state)];
  });
  if (session != nullptr) {
    add_unsaved_objects(*session, pending->result);
    pending->query = resolve_cached_names(session->cache, path_names);
    pending->resolved_name_count = path_names.size() - pending->query.names_size();
    const Inode* inode = session->cache.find_inode(pending->query.inode_id());
    const bool has_type = inode != nullptr && inode->has_access;
    pending->result.is_path_cached = has_type && pending->query.names().empty();
    if (has_type && inode->access.type() == proto::FILE_TYPE_SYMLINK) {
      pending->result.symlink = {pending->resolved_name_count - 1, inode->access.symlink_target()};
    }
  }
  send_query(pending);
}

void Inspector::send_query(const std::shared_ptr<PendingInspection>& pending) {
  const Session* session = sessions_.get_session();
  query_cluster_status(
      runtime_, session != nullptr ? session->link.get() : nullptr, pending->query,
      lifetime_.guard_callback([this, pending](Result<proto::ClusterStatusReply> cluster) {
        pending->result.cluster = std::move(cluster);
        if (pending->result.cluster && advance_query(*pending)) {
          send_query(pending);
          return;
        }
        add_blocked_paths(pending->result);
        finish_inspection(pending);
      }));
}

void Inspector::finish_inspection(const std::shared_ptr<PendingInspection>& pending) {
  const Result<proto::ClusterStatusReply>& cluster = pending->result.cluster;
  if (cluster &&
      std::ranges::all_of(cluster->shards(), &proto::ShardStatus::has_leader_server_id)) {
    pending->on_done(std::move(pending->result));
    return;
  }
  proto::Message request;
  request.mutable_leader_request();
  const auto survey = surveys_.emplace(surveys_.end());
  survey->emplace(runtime_, sessions_.get_cluster_map(), request,
                  [this, pending, survey](const std::vector<ReplicaReply>& replies) {
                    pending->result.awaited_servers =
                        list_awaited_servers(sessions_.get_cluster_map(), replies);
                    surveys_.erase(survey);
                    pending->on_done(std::move(pending->result));
                  });
}

bool Inspector::advance_query(PendingInspection& pending) {
  const auto& shards = pending.result.cluster->shards();
  const auto shard = std::ranges::find_if(shards, &proto::ShardStatus::has_path_report);
  if (shard == shards.end()) {
    return false;
  }
  const proto::PathReport& report = shard->path_report();
  auto& names = *pending.query.mutable_names();
  const int name_count =
      static_cast<int>(std::min<uint64_t>(report.resolved_name_count(), names.size()));
  names.DeleteSubrange(0, name_count);
  pending.resolved_name_count += name_count;
  pending.query.set_inode_id(report.inode_id());
  if (get_shard_id(report.inode_id()) != shard->shard_id()) {
    return name_count != 0;
  }
  if (report.has_symlink_target() && pending.resolved_name_count != 0) {
    pending.result.symlink = {pending.resolved_name_count - 1, report.symlink_target()};
  }
  pending.result.path_holders = {pending.resolved_name_count,
                                 {report.holders().begin(), report.holders().end()}};
  return false;
}

void Inspector::add_blocked_paths(Inspection& inspection) const {
  const Session* session = sessions_.get_session();
  if (session == nullptr || !inspection.cluster) {
    return;
  }
  std::map<InodeId, InodeId> directory_ids;
  sessions_.get_operations().visit_states([&](const OperationState& state) {
    const LeaseMiss& miss = state.lease_needs.first_miss;
    directory_ids.emplace(miss.inode_id, miss.directory_id);
  });
  const SessionId session_id = session->context.session_id;
  for (const proto::ShardStatus& shard : inspection.cluster->shards()) {
    for (const proto::Blocker& blocker : shard.blockers()) {
      const InodeId inode_id = blocker.inode_id();
      if ((blocker.waiter_session_id() == session_id ||
           blocker.holder_session_id() == session_id) &&
          inspection.blocked_paths.size() < kMaxPathCount &&
          !inspection.blocked_paths.contains(inode_id)) {
        inspection.blocked_paths[inode_id] =
            find_cached_path(session->cache, inode_id, directory_ids[inode_id]);
      }
    }
  }
}

}  // namespace epochfs::client
