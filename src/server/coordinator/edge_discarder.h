#pragma once

#include <map>
#include <string>
#include <vector>

#include "proto/coordinator_records.pb.h"
#include "server/coordinator/edge_link.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Tells the edges to discard the logs of ended sessions. A discard is stored until its edge has
// confirmed it, however long the edge is away.
//
// Each round first lists the edge's logs. That finds those which a restored edge has regained. It
// also spares a log whose client has used a later state of the shard: this shard is then a restored
// copy, and the session may continue on the original.
class EdgeDiscarder {
 public:
  EdgeDiscarder(ShardContext& context, const RevocationSet& revocations)
      : context_(context), revocations_(revocations) {
    resume_discards();
    // The mounts of a replaced cluster must not continue to save on the edges.
    if (context.get_cluster_map().has_restore_plan()) {
      list_logs_of_all_edges();
    }
    listing_timer_.start_periodic(kListingInterval, [this] { list_logs_of_all_edges(); });
  }

  // Sends the stored discards to the edges of the cluster map, and stops trying other edges.
  void resume_discards();
  // The end of `session` must be committed.
  void discard_logs(const proto::SessionRecord& session);

 private:
  static constexpr Duration kListingInterval = std::chrono::minutes(1);

  [[nodiscard]] std::vector<proto::EdgeDiscardRequest> load_discards(
      const std::string& address) const;
  void store_discard(const std::string& address, SessionId session_id, uint64_t credential_id,
                     bool is_final);
  // Starts a round if the edge has stored discards, and otherwise closes its link.
  void continue_discards(const std::string& address);
  void list_logs_of_all_edges();
  void list_logs(const std::string& address);
  void send_discards(const std::string& address, const proto::EdgeRecoverReply& listing);

  ShardContext& context_;
  const RevocationSet& revocations_;
  std::map<std::string, EdgeLink> links_;  // By address. Only during a round.
  Timer listing_timer_{context_.get_runtime()};
};

}  // namespace epochfs::server
