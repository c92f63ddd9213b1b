#pragma once

#include <cstdint>
#include <set>

#include "server/requester.h"
#include "server/shard_node.h"

namespace epochfs::server {

// Refuses the messages of processes with another cluster id. See model/restore_plan.h.
class ClusterIdFilter {
 public:
  explicit ClusterIdFilter(const ShardNodeOptions& options) : options_(options) {}

  // Returns true if the node must ignore `message`. Its sender is then told to try another server,
  // and a client of a replaced cluster that its state is lost.
  [[nodiscard]] bool refuse_message(const proto::Message& message, const Connection& connection,
                                    const Requester& requester);

 private:
  const ShardNodeOptions& options_;
  std::set<uint64_t> logged_credential_ids_;
};

}  // namespace epochfs::server
