#include "shared_cache/claim_table.h"

#include "shared_cache/cache_key.h"

namespace epochfs::shared_cache {
namespace {

// Further claims succeed without a record.
constexpr size_t kMaxClaimCount = 1U << 19U;

}  // namespace

bool ClaimTable::claim_record(const disk_cache::RecordName& name, uint64_t peer_id, TimePoint now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    claims_.erase(expiries_.front().second);
  }
  if (const auto claim = claims_.find(name); claim != claims_.end()) {
    return claim->second == peer_id;
  }
  if (expiries_.size() < kMaxClaimCount) {
    claims_.emplace(name, peer_id);
    expiries_.emplace_back(now + kClaimDuration, name);
  }
  return true;
}

void ClaimTable::release_claim(const disk_cache::RecordName& name, uint64_t peer_id) {
  if (const auto claim = claims_.find(name); claim != claims_.end() && claim->second == peer_id) {
    claims_.erase(claim);
  }
}

void ClaimTable::release_peer(uint64_t peer_id) {
  absl::erase_if(claims_, [&](const auto& claim) { return claim.second == peer_id; });
}

}  // namespace epochfs::shared_cache
