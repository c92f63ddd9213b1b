#pragma once

#include <map>
#include <string>

#include "proto/coordinator_records.pb.h"
#include "server/coordinator/edge_link.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Tells the edges to discard the logs of ended sessions. A discard is stored until its edge has
// confirmed it, however long the edge is away.
class EdgeDiscarder {
 public:
  EdgeDiscarder(ShardContext& context, const RevocationSet& revocations)
      : context_(context), revocations_(revocations) {
    resume_discards();
  }

  // Sends the stored discards to the edges of the cluster map, and stops trying other edges.
  void resume_discards();
  // The end of `session` must be committed.
  void discard_logs(const proto::SessionRecord& session);

 private:
  void send_discards(const std::string& address);

  ShardContext& context_;
  const RevocationSet& revocations_;
  std::map<std::string, EdgeLink> links_;  // By address. Only to edges with stored discards.
};

}  // namespace epochfs::server
