#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "shared_cache/cache_key.h"
#include "shared_cache/cache_link.h"

namespace epochfs::shared_cache {

struct CacheClientOptions {
  proto::Role peer_role = proto::ROLE_EDGE;
  uint64_t max_queued_bytes = 64 * kMiB;  // Of the values of unfinished puts.
};

struct KeyValue {
  std::string key;  // Ignored in KEY_SPACE_CONTENT.
  std::string value;
};

struct LookupResult {
  size_t index = 0;  // Of the key.
  std::optional<std::string> value;
};

// A client of the nodes of one cache. Rendezvous hashing assigns each key, which has kKeyBytes, to
// one of the connected nodes. Any failure is a miss. A call may name any number of keys.
//
// Values are compressed and hashed in the background. Callbacks run as later tasks, and not after
// the destruction.
class CacheClient {
 public:
  // Receives one element for each key. It is absent for a miss.
  using ValueHandler = std::function<void(std::vector<std::optional<std::string>>)>;
  using PartHandler = std::function<void(std::vector<LookupResult>)>;

  // `runtime` and `revocations` must outlive the client.
  CacheClient(Runtime& runtime, const RevocationSet& revocations, CacheClientOptions options)
      : runtime_(runtime), revocations_(revocations), options_(options) {}

  void set_node_addresses(const std::vector<std::string>& addresses);
  // Whether any node is connected.
  [[nodiscard]] bool is_available() const;

  void get_values(proto::KeySpace key_space, std::vector<std::string> keys, ValueHandler on_values);
  // For values that many clients miss at once. The caller is expected to put each value that it
  // misses. A key that another client has missed waits for that put, up to kClaimDuration.
  //
  // Each key is in exactly one part. The first part, which may be empty, has all keys that do not
  // wait. The caller must fetch its misses without waiting for later parts.
  void get_or_claim_values(proto::KeySpace key_space, std::vector<std::string> keys,
                           PartHandler on_part);
  // As get_or_claim_values. Without `claims_misses` no key waits, so there is one part.
  void start_lookup(proto::KeySpace key_space, std::vector<std::string> keys, bool claims_misses,
                    PartHandler on_part);
  // Only announces the put of the values that are missing.
  void claim_values(proto::KeySpace key_space, const std::vector<std::string>& keys);
  // Ends this client's claims on `keys`, for which no put will follow.
  void release_claims(proto::KeySpace key_space, const std::vector<std::string>& keys);
  // Drops the values above kMaxValueBytes, and those beyond `max_queued_bytes`. Puts that overlap
  // in time have no order.
  void put_values(proto::KeySpace key_space, std::vector<KeyValue> entries, Task on_done = [] {});

 private:
  struct Lookup;
  using SharedLookup = std::shared_ptr<Lookup>;

  // Returns null if no node is connected.
  [[nodiscard]] CacheLink* select_link(std::string_view key);
  // Divides the one repeated field of `request` that is not empty among the nodes. Passes each
  // reply to `on_reply` with the indexes of its elements, and finally runs `on_done`.
  void send_requests(
      proto::CacheRequest request,
      const std::function<void(const std::vector<size_t>&, proto::CacheReply)>& on_reply,
      const Task& on_done);
  void request_values(const SharedLookup& lookup, const std::vector<size_t>& key_indexes);
  void decode_values(const SharedLookup& lookup);
  void deliver_part(const SharedLookup& lookup);

  Runtime& runtime_;
  const RevocationSet& revocations_;
  const CacheClientOptions options_;
  std::map<std::string, CacheLink> links_;  // By address.
  uint64_t queued_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace epochfs::shared_cache
