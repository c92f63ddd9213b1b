#include "server/participant/ancestor_walk.h"

#include <algorithm>

namespace epochfs::server {
namespace {

// Charged against kMaxLoadedBytes, in addition to the size of an access record.
constexpr uint64_t kNodeBytes = 256;
constexpr uint64_t kParentLinkBytes = 32;
// The entries that one walk reads in directories that the session cannot list.
constexpr uint64_t kMaxNamedChildCount = 262144;
// Beyond this many links, or AncestorWalk::kMaxLoadedBytes, a reply has only those of the requested
// directories themselves.
constexpr int kMaxAncestorLinkCount = 4096;

}  // namespace

void AncestorWalk::add_known_name(const KeyRange& range) {
  const Key key = range.begin;
  if (get_shard_id(key.inode_id) == shard_id_ && key.position >= kFirstEntryPosition &&
      range == make_key_range(key.inode_id, key.position) &&
      is_readable(tables_.leases.get_mode(session_id_, key))) {
    tables_.objects.visit_entries(range, [&](const EntryRecord& entry) {
      known_links_.emplace(key.inode_id, entry.child_id);
      return true;
    });
  }
}

AncestorWalk::Verdict AncestorWalk::judge_object(InodeId inode_id) {
  // Without recursion, because a client chooses the depth of the tree.
  std::vector<InodeId> path;
  const auto visit_ancestor = [&](InodeId ancestor_id) {
    const bool is_new = !nodes_.contains(ancestor_id) && !is_remote(ancestor_id);
    if (is_new) {
      nodes_.emplace(ancestor_id, load_node(ancestor_id, ancestor_bytes_));
      path.push_back(ancestor_id);
    }
    return is_new;
  };
  if (get_shard_id(inode_id) != shard_id_) {
    return Verdict::kUnreachable;
  }
  if (is_continuation_) {
    if (!visit_ancestor(inode_id) && !nodes_.contains(inode_id)) {
      return judge_remote_directory(inode_id);
    }
  } else if (!nodes_.contains(inode_id)) {
    if (object_bytes_ >= kMaxLoadedBytes) {
      return Verdict::kUnreachable;
    }
    nodes_.emplace(inode_id, load_node(inode_id, object_bytes_));
    path.push_back(inode_id);
  }
  while (!path.empty()) {
    const InodeId child_id = path.back();
    Node& node = nodes_.at(child_id);
    if (node.verdict == Verdict::kReachable || node.pending_parent_ids.empty()) {
      path.pop_back();
    } else if (const InodeId parent_id = node.pending_parent_ids.back();
               !visit_ancestor(parent_id)) {
      node.verdict = std::max(node.verdict, judge_link(parent_id, child_id));
      node.pending_parent_ids.pop_back();
    }
  }
  return nodes_.at(inode_id).verdict;
}

bool AncestorWalk::is_remote(InodeId directory_id) const {
  return get_shard_id(directory_id) != shard_id_ || ancestor_bytes_ >= kMaxLoadedBytes ||
         remote_directories_.contains(directory_id);
}

AncestorWalk::Verdict AncestorWalk::judge_remote_directory(InodeId directory_id) {
  const auto answer = remote_directories_.find(directory_id);
  if (answer == remote_directories_.end()) {
    unknown_ids_.insert(directory_id);
    return Verdict::kUndecided;
  }
  return answer->second ? Verdict::kReachable : Verdict::kUnreachable;
}

bool AncestorWalk::has_reached(InodeId inode_id) const {
  const auto node = nodes_.find(inode_id);
  return node != nodes_.end() && node->second.verdict == Verdict::kReachable;
}

std::optional<proto::SearchableDirectory> AncestorWalk::describe_directory(InodeId inode_id) {
  if (const auto answer = remote_directories_.find(inode_id); answer != remote_directories_.end()) {
    return answer->second;
  }
  if (!has_reached(inode_id) || !nodes_.at(inode_id).is_searchable) {
    return std::nullopt;
  }
  proto::SearchableDirectory directory;
  directory.set_inode_id(inode_id);
  directory.set_is_listable(nodes_.at(inode_id).is_listable);
  if (!directory.is_listable()) {
    const std::vector<InodeId>& child_ids = get_named_child_ids(inode_id);
    directory.mutable_named_child_ids()->Add(child_ids.begin(), child_ids.end());
  }
  return directory;
}

bool AncestorWalk::has_hard_link(Verdict verdict) const {
  return std::ranges::any_of(nodes_, [verdict](const auto& element) {
    return element.second.has_multiple_links && element.second.verdict == verdict;
  });
}

std::vector<InodeId> AncestorWalk::list_visited_ids() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(nodes_.size());
  for (const auto& [inode_id, node] : nodes_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

AncestorWalk::Node AncestorWalk::load_node(InodeId inode_id, uint64_t& loaded_bytes) {
  loaded_bytes += kNodeBytes;
  if (inode_id != committed_id_ &&
      tables_.leases.has_conflict(session_id_, make_key_range(inode_id, kAccessPosition),
                                  proto::LEASE_MODE_SHARED)) {
    contested_ids_.push_back(inode_id);
    return {.verdict = Verdict::kUndecided};
  }
  proto::Object record;
  if (!tables_.objects.read_inode(inode_id, record)) {
    // Another shard may be ahead of this one in applying the session's own batch.
    const bool is_own_directory = is_exclusive(get_access_mode(inode_id));
    return {.verdict = Verdict::kReachable,
            .is_searchable = is_own_directory,
            .is_listable = is_own_directory};
  }
  const proto::Access& access = record.access();
  loaded_bytes += access.ByteSizeLong() + (kParentLinkBytes * access.parent_ids_size());
  Node node{
      .is_searchable = access.type() == proto::FILE_TYPE_DIRECTORY && rights_.may_search(access),
      .is_listable = rights_.may_read(access),
      .has_multiple_links = access.parent_ids_size() > 1};
  if (inode_id == kRootInodeId ||
      (access.parent_ids().empty() &&
       (get_access_mode(inode_id) != proto::LEASE_MODE_NONE ||
        tables_.open_files.is_retained(inode_id, rights_.get_credential_id())) &&
       may_search_former_ancestors(inode_id, access))) {
    node.verdict = Verdict::kReachable;
  } else {
    node.pending_parent_ids.assign(access.parent_ids().begin(), access.parent_ids().end());
  }
  return node;
}

bool AncestorWalk::may_search_former_ancestors(InodeId orphan_id, const proto::Access& access) {
  const auto [chain, is_new] =
      searchable_chains_.try_emplace(tables_.former_ancestors.get_chain_id(orphan_id), true);
  bool& is_searchable = chain->second;
  if (is_new) {
    tables_.former_ancestors.visit_chain(chain->first, [&](const proto::Access& ancestor) {
      object_bytes_ += ancestor.ByteSizeLong();
      is_searchable = is_searchable && rights_.may_search(ancestor);
    });
  }
  // In format version 3 the record itself holds them.
  return is_searchable &&
         std::ranges::all_of(access.former_ancestors(), [&](const proto::Access& ancestor) {
           return rights_.may_search(ancestor);
         });
}

AncestorWalk::Verdict AncestorWalk::judge_link(InodeId parent_id, InodeId child_id) {
  // A session that holds the child has reached it by name before.
  bool is_named = child_id == proven_id_ || get_access_mode(child_id) != proto::LEASE_MODE_NONE;
  if (nodes_.contains(parent_id)) {
    const Node& parent = nodes_.at(parent_id);
    if (parent.verdict != Verdict::kReachable) {
      return parent.verdict;
    }
    is_named = parent.is_searchable &&
               (is_named || parent.is_listable || known_links_.contains({parent_id, child_id}) ||
                std::ranges::binary_search(get_named_child_ids(parent_id), child_id));
  } else {
    if (judge_remote_directory(parent_id) == Verdict::kUndecided) {
      return Verdict::kUndecided;
    }
    const std::optional<proto::SearchableDirectory>& parent = remote_directories_.at(parent_id);
    is_named = parent && (is_named || parent->is_listable() ||
                          std::ranges::binary_search(parent->named_child_ids(), child_id));
  }
  return is_named ? Verdict::kReachable : Verdict::kUnreachable;
}

const std::vector<InodeId>& AncestorWalk::get_named_child_ids(InodeId directory_id) {
  std::optional<std::vector<InodeId>>& child_ids = nodes_.at(directory_id).named_child_ids;
  if (child_ids) {
    return *child_ids;
  }
  std::vector<InodeId>& loaded_ids = child_ids.emplace();
  for (auto link = known_links_.lower_bound({directory_id, 0});
       link != known_links_.end() && link->first == directory_id; ++link) {
    loaded_ids.push_back(link->second);
  }
  const auto add_child = [&](const EntryRecord& entry) {
    loaded_ids.push_back(entry.child_id);
    return ++named_child_count_ < kMaxNamedChildCount;
  };
  KeyRange entries = make_object_range(directory_id, kFirstEntryPosition);
  entries.end = tables_.leases.consume_segments(entries, segment_budget_);
  tables_.leases.visit_leases(session_id_, entries, [&](const KeyRange& run, LeaseMode mode) {
    if (is_readable(mode) && named_child_count_ < kMaxNamedChildCount) {
      tables_.objects.visit_entries(run, add_child);
    }
  });
  std::ranges::sort(loaded_ids);
  return loaded_ids;
}

LeaseMode AncestorWalk::get_access_mode(InodeId inode_id) const {
  return tables_.leases.get_mode(session_id_, {inode_id, kAccessPosition});
}

proto::AncestorReply list_directory_ancestors(
    const ShardTables& tables, const proto::AncestorRequest& request,
    absl::FunctionRef<bool(const KeyRange&)> is_recalled) {
  proto::AncestorReply reply;
  absl::btree_set<InodeId> visited_ids;
  proto::Object record;
  uint64_t loaded_bytes = 0;
  const bool checks_search = request.has_credential();
  for (InodeId inode_id : request.directory_ids()) {
    while (visited_ids.insert(inode_id).second) {
      const KeyRange access_key = make_key_range(inode_id, kAccessPosition);
      const bool is_leased =
          is_readable(tables.leases.get_mode(request.session_id(), access_key.begin));
      if ((!checks_search && (inode_id == kRootInodeId || !is_leased)) ||
          !tables.objects.read_inode(inode_id, record) || record.access().parent_ids().empty()) {
        break;
      }
      if (checks_search && (!CredentialRights(request.credential()).may_search(record.access()) ||
                            tables.leases.has_conflict(request.session_id(), access_key,
                                                       proto::LEASE_MODE_SHARED))) {
        reply.set_closed_directory_id(inode_id);
        return reply;
      }
      if (checks_search && (!is_leased || is_recalled(access_key))) {
        reply.set_has_unleased_directory(true);
      }
      proto::ParentLink& link = *reply.add_links();
      link.set_directory_id(inode_id);
      inode_id = record.access().parent_ids(0);
      link.set_parent_id(inode_id);
      loaded_bytes += record.access().ByteSizeLong();
      if (reply.links_size() >= kMaxAncestorLinkCount ||
          loaded_bytes >= AncestorWalk::kMaxLoadedBytes) {
        break;
      }
    }
  }
  return reply;
}

}  // namespace epochfs::server
