#pragma once

#include <cstdint>
#include <map>

#include "model/identifiers.h"
#include "proto/peer.pb.h"
#include "server/requester.h"
#include "storage/record_store.h"

namespace epochfs::server {

// Admits one connection from each other shard: the latest one of its latest term. A delayed request
// therefore never takes effect after a later request of the same shard.
class PeerFence {
 public:
  explicit PeerFence(storage::RecordStore& records) : records_(records) {}

  // Closes the shard's previous connection and returns true, or refuses the connection of
  // `requester` if it is the older one.
  [[nodiscard]] bool admit_connection(const proto::PeerHello& hello, const Requester& requester);
  [[nodiscard]] bool is_admitted(const Requester& requester) const;

 private:
  struct Peer {
    uint64_t connection_number = 0;
    Requester requester;
  };

  storage::RecordStore& records_;
  std::map<ShardId, Peer> peers_;
};

}  // namespace epochfs::server
