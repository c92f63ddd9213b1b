#pragma once

#include <map>
#include <set>
#include <utility>

#include "server/packs/pack_context.h"
#include "server/packs/pack_reader.h"

namespace epochfs::server {

// Restores missing and damaged copies from intact ones, and moves the copies of the servers that
// leave the shard to those that stay. It writes only verified slots, so it never harms a copy.
class PackRepairer {
 public:
  explicit PackRepairer(PackContext& context) : context_(context) {}

  void start_due_work();
  // Whether a server that is to leave the shard still has a copy that counts.
  [[nodiscard]] bool has_leaving_copies() const;

 private:
  struct Repair {
    PackId pack_id = 0;
    ServerId source_id = 0;  // Whose copy is replaced.
    ServerId destination_id = 0;
  };
  // A pass over the packs that one index lists for one server. A failed repair waits for the next.
  struct Pass {
    PackId next_pack_id = 0;
    TimePoint start_time;
  };

  void continue_pass(PackIndex index, ServerId server_id);
  void start_repair(PackId pack_id, ServerId server_id);
  void write_slots(const Repair& repair, proto::PackRequest request, FetchedSlots slots);
  void record_repair(const Repair& repair, const proto::PackReply& lost_slots);
  void finish_repair(PackId pack_id);

  PackContext& context_;
  std::map<std::pair<PackIndex, ServerId>, Pass> passes_;
  std::set<PackId> repairing_pack_ids_;
  std::set<PackId> lost_pack_ids_;  // Those whose loss is logged.
};

}  // namespace epochfs::server
