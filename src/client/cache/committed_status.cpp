#include "client/cache/committed_status.h"

#include <algorithm>
#include <map>
#include <utility>

#include "model/limits.h"

namespace epochfs::client {
namespace {

bool is_status_leased(const Session& session, InodeId inode_id) {
  return is_readable(session.cache.get_mode(Key{inode_id, kStatusPosition}));
}

SharedOutcome send_query(Session& session, ShardId shard_id, const std::vector<InodeId>& inode_ids,
                         const Client::StatusCallback& on_status) {
  proto::ShardRequest request;
  ShardRequestOptions options{.shard_id = shard_id};
  for (const InodeId inode_id : inode_ids) {
    request.mutable_read_blocks()->add_status_inode_ids(inode_id);
    // The status must not predate a change by this session.
    options.after_sequence =
        std::max(options.after_sequence,
                 session.acquirer.get_released_sequence(make_object_range(inode_id)));
  }
  return session.requester.send_request(
      std::move(request), options,
      [&session, inode_ids, on_status](const Result<proto::ShardReply>& reply) {
        if (!reply || std::cmp_not_equal(reply->read_blocks().statuses_size(), inode_ids.size())) {
          return;
        }
        for (int index = 0; index < reply->read_blocks().statuses_size(); ++index) {
          if (!is_status_leased(session, inode_ids[index])) {
            on_status(inode_ids[index], reply->read_blocks().statuses(index));
          }
        }
      });
}

}  // namespace

void query_committed_statuses(Session& session, const std::vector<InodeId>& inode_ids,
                              const Client::StatusCallback& on_status) {
  std::map<ShardId, std::vector<InodeId>> ids_by_shard;
  for (const InodeId inode_id : inode_ids) {
    if (!is_status_leased(session, inode_id) &&
        ids_by_shard[get_shard_id(inode_id)].size() < kMaxGrantRecordCount) {
      ids_by_shard[get_shard_id(inode_id)].push_back(inode_id);
    }
  }
  for (const auto& [shard_id, shard_inode_ids] : ids_by_shard) {
    if (SharedOutcome& query = session.status_queries[shard_id]; !query || query->is_finished()) {
      query = send_query(session, shard_id, shard_inode_ids, on_status);
    }
  }
}

}  // namespace epochfs::client
