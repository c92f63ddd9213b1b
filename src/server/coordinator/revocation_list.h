#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "base/result.h"
#include "runtime/revocation_set.h"
#include "runtime/timer.h"
#include "server/requester.h"
#include "server/shard_context.h"

namespace epochfs::server {

// The revoked credentials. Every shard stores them, so that it refuses one
// without asking another shard. The root shard accepts revocations and sends them to the other
// shards, the servers and the edges, again in each term. The servers answer with their own lists,
// which restores the revocations that a backup lacks.
class RevocationList {
 public:
  // `on_revoked` runs in the task that adds credentials.
  RevocationList(ShardContext& context, Task on_revoked);

  // Fails with EKEYREVOKED.
  [[nodiscard]] Result<void> check_credential(uint64_t credential_id) const;
  [[nodiscard]] const RevocationSet& get_set() const { return revocations_; }
  void add_revocations(const proto::CredentialRevocations& revocations);
  // Sends the list to a client that knows only `known_count` of its ids, before any later reply.
  void update_client(uint64_t known_count, const Requester& requester);
  // Handles an administrator's request, and answers it once every shard has stored the list.
  [[nodiscard]] Result<void> handle_request(const proto::CredentialRevocations& request,
                                            const proto::Credential& sender,
                                            const Requester& requester);
  // Sends the list to the shards, servers and edges that the cluster map has gained.
  void handle_map_change();
  // On the root shard: whether every shard has stored the list.
  [[nodiscard]] bool is_distributed() const { return calls_.empty(); }

 private:
  // An edge may have lost its disk, so it gets the list on each new connection.
  struct NodeFeed {
    NodeFeed(Runtime& runtime, std::string node_address)
        : address(std::move(node_address)), retry_timer(runtime) {}

    std::string address;
    bool is_server = false;
    std::unique_ptr<Connection> connection;
    Timer retry_timer;
  };

  void store_list();
  void adopt_list_of_server(const proto::CredentialRevocations& revocations);
  void distribute_list();
  void send_list_to_node(NodeFeed& feed);

  ShardContext& context_;
  Task on_revoked_;
  RevocationSet revocations_;
  std::map<ShardId, std::unique_ptr<PeerCall>> calls_;  // To shards that lack the current list.
  std::vector<Requester> requesters_;
  std::list<NodeFeed> feeds_;
  int shard_count_ = 0;  // At the last change of the cluster map.
  Lifetime lifetime_;
};

}  // namespace epochfs::server
