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

  // Answers `hello` and closes the shard's previous connection, or closes the connection of
  // `requester` if it is the older one.
  void handle_hello(const proto::PeerHello& hello, const Requester& requester);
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
