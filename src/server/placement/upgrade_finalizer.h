#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "runtime/timer.h"
#include "server/coordinator/edge_link.h"
#include "server/requester.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Answers one FinalizeUpgradeRequest. If no shard and no answering edge reports an older release,
// it raises the map's `min_peer_format_version`. It then asks again with that map, because an older
// mount may have opened a session in between.
class UpgradeFinalizer {
 public:
  UpgradeFinalizer(ShardContext& context, const RevocationSet& revocations,
                   std::function<void(proto::ClusterMap)> set_map, Requester requester);

  // Whether it has answered, or the requester has disconnected.
  [[nodiscard]] bool is_finished() const { return is_answered_ || !requester_.is_connected(); }

 private:
  void query_after_commit();
  void send_queries(const proto::ClusterMap& map);
  void check_replies(bool is_map_final);

  ShardContext& context_;
  const RevocationSet& revocations_;
  std::function<void(proto::ClusterMap)> set_map_;
  Requester requester_;
  std::map<ShardId, std::unique_ptr<PeerCall>> shard_calls_;  // Unanswered.
  std::map<std::string, EdgeLink> edge_links_;                // Unanswered, by address.
  std::vector<std::string> older_peers_;                      // Their descriptions.
  bool is_answered_ = false;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
