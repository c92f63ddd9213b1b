#pragma once

#include <functional>
#include <map>
#include <span>
#include <vector>

#include "server/packs/pack_records.h"
#include "server/packs/pack_transport.h"

namespace epochfs::server {

// What the components of a PackService share, for one term.
struct PackContext {
  ShardContext& shard;
  const ShardNodeOptions& options;
  PackTransport transport;
  std::function<std::vector<ServerId>()> list_healthy_replicas;
  // Each term has its own ids, which exceed those of all earlier terms.
  PackId next_pack_id = shard.get_term() << kGenerationCounterBits;
  // The packs that are being written. Any other id below `next_pack_id` never gets a new record.
  std::map<PackId, proto::PackRecord> unrecorded_packs{};
  Lifetime lifetime{};

  [[nodiscard]] storage::RecordStore& get_records() const { return shard.get_records(); }
  [[nodiscard]] bool may_create_packs() const;
  // Whether the server is to keep its replica of the shard.
  [[nodiscard]] bool is_target(ServerId server_id) const;
  // Whether a request to the server is likely to succeed.
  [[nodiscard]] bool is_available(ServerId server_id) const;
  // Any minority of the shard's servers leaves one of these copies.
  [[nodiscard]] size_t get_copy_count() const;
  // The available targets. Those that store the fewest bytes come first.
  [[nodiscard]] std::vector<ServerId> list_destinations() const;
  // Schedules the repair of the copy if `reply` reports a live slot as damaged. Returns those
  // slots.
  std::vector<int> record_damage(ServerId server_id, PackId pack_id,
                                 const proto::PackReply& reply) const;
};

// The result has one range for each of `slot_indexes`, without data.
[[nodiscard]] proto::PackRequest make_pack_request(proto::PackOperation operation,
                                                   const proto::PackRecord& pack,
                                                   std::span<const int> slot_indexes);

// Returns a task whose call number `call_count` runs `on_done`.
[[nodiscard]] Task make_countdown(size_t call_count, Task on_done);

}  // namespace epochfs::server
