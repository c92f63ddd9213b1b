#pragma once

#include <functional>
#include <list>
#include <optional>

#include "base/result.h"
#include "runtime/timer.h"
#include "server/coordinator/revocation_list.h"
#include "server/placement/server_monitor.h"
#include "server/placement/shard_monitor.h"
#include "server/placement/upgrade_finalizer.h"
#include "server/requester.h"
#include "server/shard_node.h"
#include "server/space/space_pool.h"

namespace epochfs::server {

// The service of the root shard that creates every version of the cluster map. Its decisions are
// all in the map, so a new leader continues them from the reports of servers and shards.
class PlacementController {
 public:
  struct Dependencies {
    ShardContext& context;
    const ShardNodeOptions& options;
    SpacePool& pool;
    const RevocationList& revocations;
    // Makes the argument the map of `context`, and publishes it once that is committed.
    std::function<void(proto::ClusterMap)> set_map;
    std::function<void(const Task&)> reclaim_idle_space;  // See ShardLedger.
  };

  explicit PlacementController(Dependencies dependencies);

  [[nodiscard]] Result<void> handle_request(const proto::MembershipRequest& request,
                                            const proto::Credential& credential,
                                            const Requester& requester);
  [[nodiscard]] Result<void> check_format_version(uint32_t format_version,
                                                  const Requester& requester) const;
  [[nodiscard]] Result<void> finalize_upgrade(const proto::Credential& credential,
                                              const Requester& requester);
  void assign_home_shard(const proto::HomeShardRequest& request, const Requester& requester);

 private:
  void send_status(std::vector<proto::ShardReport> reports, const Requester& requester);
  void schedule_round(Duration interval);
  void raise_format_version_early();
  void run_round(Duration interval);
  void reclaim_space_for_moves(const proto::MembershipStatus& status);
  // Whether a move waits only for unused grants and allowances. No other step may be due.
  [[nodiscard]] bool is_blocked_by_idle_space(const proto::MembershipStatus& status) const;
  // Without `is_settled`.
  [[nodiscard]] proto::MembershipStatus collect_status() const;
  [[nodiscard]] std::optional<proto::ClusterMap> plan_step(
      const proto::MembershipStatus& status) const;

  Dependencies dependencies_;
  const proto::ClusterMap& map_;
  ServerMonitor servers_;
  ShardMonitor shards_;
  std::list<UpgradeFinalizer> finalizers_;
  Timer timer_;
  TimePoint next_reclaim_time_;
  Timer origin_timer_;
};

}  // namespace epochfs::server
