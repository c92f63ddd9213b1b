#pragma once

#include <list>

#include "runtime/timer.h"
#include "server/coordinator/edge_link.h"
#include "server/coordinator/session_edges.h"
#include "server/requester.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Answers one ReadEvictedEpochsRequest from the edges of an evicted session.
class EvictedEpochQuery {
 public:
  // `on_finished` may destroy this object.
  EvictedEpochQuery(ShardContext& context, const RevocationSet& revocations, EdgeRouter& router,
                    const proto::SessionRecord& session, Sequence after_sequence,
                    Requester requester, Task on_finished);

 private:
  void handle_reply(size_t edge_index, uint64_t credential_id, proto::EdgeRecoverReply reply);
  void finish_query(proto::EdgeRecoverReply reply);

  Requester requester_;
  Task on_finished_;
  std::list<EdgeLink> links_;
  EdgeQuorumCounter exhausted_edges_;
  Timer timer_;
};

}  // namespace epochfs::server
