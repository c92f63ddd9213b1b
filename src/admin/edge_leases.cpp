#include "admin/edge_leases.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "proto/message.pb.h"

namespace epochfs::admin {
namespace {

struct Link {
  InodeId parent_id = 0;
  std::string name;
};
using Links = std::multimap<InodeId, Link>;
// A file has an element for each of its directories.
using LeasesByObject = std::multimap<InodeId, proto::EdgeLease>;

Result<proto::PathReport> send_query(AdminConnection& connection, const proto::PathQuery& query) {
  proto::Message request;
  *request.mutable_cluster_status_request()->mutable_path_query() = query;
  ASSIGN_OR_RETURN(const proto::Message reply, connection.call_shard(kRootShardId, request));
  const ShardId shard_id = get_shard_id(query.inode_id());
  const auto& shards = reply.cluster_status_reply().shards();
  const auto shard = std::ranges::find(shards, shard_id, &proto::ShardStatus::shard_id);
  if (shard == shards.end() || !shard->has_leader_server_id()) {
    return make_error(std::errc::timed_out, "no leader of shard_id={} answers", shard_id);
  }
  if (!shard->path_report().has_edge_leases() && !shard->path_report().has_child_names()) {
    return make_error(std::errc::not_supported,
                      "shard_id={} reports no leases: that needs a credential that may act as "
                      "root, and a leader with release 0.4.0 or later",
                      shard_id);
  }
  return shard->path_report();
}

Result<LeasesByObject> read_leases(AdminConnection& connection,
                                   std::span<const SessionId> session_ids) {
  LeasesByObject leases;
  proto::PathQuery query;
  query.mutable_edge_leases()->mutable_session_ids()->Assign(session_ids.begin(),
                                                             session_ids.end());
  for (int shard_id = 0; shard_id < connection.get_cluster_map().shards_size(); ++shard_id) {
    for (query.set_inode_id(make_id(shard_id, 1)); query.inode_id() != 0;) {
      ASSIGN_OR_RETURN(const proto::PathReport report, send_query(connection, query));
      for (const proto::EdgeLease& lease : report.edge_leases().leases()) {
        leases.emplace(lease.inode_id(), lease);
      }
      query.set_inode_id(report.edge_leases().next_inode_id());
    }
  }
  return leases;
}

// Returns the links of the leased objects and of their ancestors.
Result<Links> read_links(AdminConnection& connection, const LeasesByObject& leases) {
  std::map<InodeId, std::set<InodeId>> child_ids_by_directory;
  for (const auto& [inode_id, lease] : leases) {
    if (inode_id != kRootInodeId) {
      child_ids_by_directory[lease.parent_id()].insert(inode_id);
    }
  }
  Links links;
  while (!child_ids_by_directory.empty()) {
    for (const auto& [directory_id, child_ids] : std::exchange(child_ids_by_directory, {})) {
      proto::PathQuery query;
      query.set_inode_id(directory_id);
      proto::ChildNameQuery& names = *query.mutable_child_names();
      names.mutable_child_ids()->Assign(child_ids.begin(), child_ids.end());
      do {
        ASSIGN_OR_RETURN(const proto::PathReport report, send_query(connection, query));
        for (const proto::Entry& entry : report.child_names().entries()) {
          links.emplace(entry.child_id(), Link{directory_id, entry.name()});
        }
        if (const InodeId parent_id = report.child_names().parent_id();
            parent_id != 0 && !links.contains(directory_id)) {
          child_ids_by_directory[parent_id].insert(directory_id);
        }
        names.set_first_position(report.child_names().next_position());
      } while (names.first_position() != 0);
    }
  }
  return links;
}

// `path` is the part beneath `inode_id`.
std::string format_path(const Links& links, InodeId inode_id, std::string path = {}) {
  // Links that were read at different times can form a cycle.
  for (size_t depth = 0; inode_id != kRootInodeId; ++depth) {
    const auto link = links.find(inode_id);
    if (link == links.end() || depth == links.size()) {
      return fmt::format("<inode {}>{}", inode_id, path);
    }
    path.insert(0, "/" + link->second.name);
    inode_id = link->second.parent_id;
  }
  return path.empty() ? "/" : path;
}

}  // namespace

Result<std::vector<LeasedPath>> list_edge_leases(AdminConnection& connection,
                                                 std::span<const SessionId> session_ids) {
  ASSIGN_OR_RETURN(const LeasesByObject leases, read_leases(connection, session_ids));
  // A shard cannot omit the objects whose directory is on another shard.
  LeasesByObject listed_leases;
  for (const auto& [inode_id, lease] : leases) {
    if (const auto parent = leases.find(lease.parent_id());
        parent == leases.end() || parent->second.session_id() != lease.session_id()) {
      listed_leases.emplace(inode_id, lease);
    }
  }
  ASSIGN_OR_RETURN(const Links links, read_links(connection, listed_leases));
  std::vector<LeasedPath> paths;
  paths.reserve(listed_leases.size());
  for (const auto& [inode_id, lease] : listed_leases) {
    const auto [begin, end] = links.equal_range(inode_id);
    if (begin == end) {
      paths.push_back({format_path(links, inode_id), lease.session_id()});
    }
    for (const auto& [child_id, link] : std::ranges::subrange(begin, end)) {
      if (link.parent_id == lease.parent_id()) {
        paths.push_back({format_path(links, link.parent_id, "/" + link.name), lease.session_id()});
      }
    }
  }
  std::ranges::sort(paths);
  paths.erase(std::ranges::unique(paths).begin(), paths.end());
  return paths;
}

}  // namespace epochfs::admin
