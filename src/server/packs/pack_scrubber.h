#pragma once

#include <functional>
#include <map>

#include "proto/check.pb.h"
#include "proto/storage.pb.h"
#include "server/packs/pack_context.h"

namespace epochfs::server {

// Makes the servers verify their copies, and marks the damaged ones for repair: in the background
// at the scrub rate of the replica's options, and at full speed for a check.
class PackScrubber {
 public:
  explicit PackScrubber(PackContext& context) : context_(context) {}

  void start_due_work();
  // Verifies some packs from `first_pack_id` on. The reply has `pack_damage` and `next_pack_id`.
  void verify_packs(PackId first_pack_id, size_t max_count,
                    std::function<void(proto::ReplicaCheckReply)> on_done);
  // Adds the scrub's progress and the damaged copies of `health.server_id`.
  void add_health(proto::StoreHealth& health) const;

 private:
  [[nodiscard]] proto::PackScrubRecord load_record() const;

  PackContext& context_;
  bool is_verifying_ = false;
  TimePoint next_start_time_;
};

}  // namespace epochfs::server
