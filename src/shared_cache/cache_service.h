#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "disk_cache/disk_cache.h"
#include "runtime/revocation_set.h"
#include "runtime/timer.h"
#include "shared_cache/cache_key.h"
#include "shared_cache/claim_table.h"

namespace epochfs::shared_cache {

struct CacheServiceOptions {
  disk_cache::DiskCacheOptions disk;
  proto::Role peer_role = proto::ROLE_CLIENT;  // Any other role is refused.
};

// One node of a cache, as specified in proto/cache.proto. It needs a runtime of its own, for
// kCacheServiceId, because it decompresses and hashes values in its tasks.
class CacheService {
 public:
  // Opens the disk cache in the background. Refuses connections until then, and for good if that
  // fails or the cache is disabled. Must be called from a task of `runtime`.
  CacheService(Runtime& runtime, const CacheServiceOptions& options);

  void add_revocations(const proto::CredentialRevocations& revocations) {
    revocations_.add_revocations(revocations);
  }
  [[nodiscard]] uint64_t get_stored_bytes() const {
    return cache_ ? cache_->get_stored_bytes() : 0;
  }

 private:
  struct Peer {
    uint64_t peer_id = 0;
    std::unique_ptr<Connection> connection;
    uint64_t reply_bytes = 0;  // All values that were sent to it or are being read for it.
    Lifetime lifetime;
  };

  void start_serving(std::unique_ptr<disk_cache::DiskCache> cache);
  void add_peer(std::unique_ptr<Connection> connection);
  // An error closes the connection.
  Result<void> handle_request(Peer& peer, const proto::Message& message);
  Result<void> store_entries(const proto::CacheRequest& request);
  Result<void> look_up_keys(Peer& peer, uint64_t request_id, const proto::CacheRequest& request);

  Runtime& runtime_;
  const proto::Role peer_role_;
  std::unique_ptr<disk_cache::DiskCache> cache_;
  std::map<uint64_t, Peer> peers_;
  uint64_t next_peer_id_ = 0;
  RevocationSet revocations_;
  ClaimTable claims_;
  Lifetime lifetime_;
};

}  // namespace epochfs::shared_cache
