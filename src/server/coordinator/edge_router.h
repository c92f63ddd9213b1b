#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "runtime/connection.h"
#include "runtime/revocation_set.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Finds a member of the shard that relays to an edge which the leader cannot reach. All links to
// one edge share the search, because a network partition fails those of many sessions at once.
class EdgeRouter {
 public:
  EdgeRouter(ShardContext& context, const RevocationSet& revocations)
      : context_(context), revocations_(revocations) {}

  // The member that has most recently reached the edge, until report_failure names it.
  [[nodiscard]] std::optional<ServerId> find_relay(const std::string& address) const;
  // The caller checks the edge's credential, which is that of the result's peer.
  [[nodiscard]] std::unique_ptr<Connection> connect_through_relay(const std::string& address,
                                                                  ServerId relay_id);
  // A connection through `relay_id`, or a direct one, has failed or is silent. Asks all members at
  // once, so that the search does not delay an eviction.
  void report_failure(const std::string& address, std::optional<ServerId> relay_id);

 private:
  struct Route {
    std::optional<ServerId> relay_id;
    std::optional<TimePoint> search_time;
    std::map<ServerId, std::unique_ptr<Connection>> probes;  // By relay.
  };

  void send_probe(const std::string& address, ServerId relay_id);

  ShardContext& context_;
  const RevocationSet& revocations_;
  std::map<std::string, Route> routes_;  // By edge address.
};

}  // namespace epochfs::server
