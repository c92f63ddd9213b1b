#pragma once

#include <set>

#include "server/requester.h"
#include "server/shard_node.h"

namespace epochfs::server {

// Closes a replica's connection that is meant for another server, so that its sender resolves the
// host name again.
class DestinationFilter {
 public:
  // `options` must outlive this object.
  explicit DestinationFilter(const ShardNodeOptions& options) : options_(options) {}

  // Returns whether it has closed the connection of `requester`.
  bool refuse_message(const proto::Message& message, const Requester& requester);

 private:
  const ShardNodeOptions& options_;
  std::set<ServerId> logged_destination_ids_;
};

}  // namespace epochfs::server
