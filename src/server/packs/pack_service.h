#pragma once

#include <functional>
#include <memory>

#include "server/packs/pack_collector.h"
#include "server/packs/pack_inventory.h"
#include "server/packs/pack_migrator.h"
#include "server/packs/pack_repairer.h"
#include "server/packs/pack_scrubber.h"
#include "server/packs/patch_merger.h"

namespace epochfs::server {

// The packs of one shard, for one term of its leader. Its background work is listed in the records,
// which it polls, so a later term continues it.
class PackService {
 public:
  // `on_poll` runs whenever background work may have changed the totals.
  PackService(ShardContext& shard, Participant& participant, const PackTransport::Node& node,
              std::function<std::vector<ServerId>()> list_healthy_replicas, Task on_poll);

  [[nodiscard]] PackContext& get_context() { return context_; }
  [[nodiscard]] bool has_had_packs() const;
  [[nodiscard]] std::vector<ServerId> list_damaged_servers() const;

  // Call it for each new connection from a replica, whose disk may have changed.
  void handle_replica_connection(ServerId server_id);
  // The open connection to the replica may lead to a replaced machine.
  void handle_moved_replica(ServerId server_id);
  // Removes the servers that may lack copies from the healthy `server_ids`.
  void remove_incomplete_servers(google::protobuf::RepeatedField<uint32_t>& server_ids) const;
  // Adds the state of the copies, and withholds the end of a move until they have moved too.
  void update_report(proto::ShardReport& report) const;
  // See proto::StartCheckRequest.
  void check_packs(PackId first_pack_id, std::function<void(proto::ReplicaCheckReply)> on_done);

 private:
  void start_due_work();

  PackContext context_;
  PackInventory inventory_{context_};
  PackCollector collector_{context_};
  PackRepairer repairer_{context_};
  PackScrubber scrubber_{context_};
  PackMigrator migrator_{context_};
  PatchMerger merger_;
  Timer timer_;
};

}  // namespace epochfs::server
