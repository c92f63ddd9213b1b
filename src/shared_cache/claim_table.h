#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <utility>

#include "disk_cache/disk_cache.h"

namespace epochfs::shared_cache {

// Records which peer is fetching each missing value, so that the other peers wait for it.
class ClaimTable {
 public:
  // Returns false if another peer has the claim.
  bool claim_record(const disk_cache::RecordName& name, uint64_t peer_id, TimePoint now);
  void release_record(const disk_cache::RecordName& name) { claims_.erase(name); }
  // Has no effect if another peer has the claim.
  void release_claim(const disk_cache::RecordName& name, uint64_t peer_id);
  void release_peer(uint64_t peer_id);

 private:
  absl::flat_hash_map<disk_cache::RecordName, uint64_t> claims_;  // The value is the peer id.
  std::deque<std::pair<TimePoint, disk_cache::RecordName>> expiries_;
};

}  // namespace epochfs::shared_cache
