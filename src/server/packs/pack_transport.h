#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/lifetime.h"
#include "model/identifiers.h"
#include "runtime/timer.h"
#include "server/packs/pack_holder.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Sends a leader's PackRequests to the replicas of its shard, itself included.
class PackTransport {
 public:
  // The parts of the leader's node, which must outlive the transport.
  struct Node {
    const ShardNodeOptions& options;
    PackHolder& holder;
    std::function<void(ServerId destination, Connection&)> send_replica_hello;
  };

  PackTransport(ShardContext& context, Node node) : context_(context), node_(std::move(node)) {}

  // `on_done` runs once, in a later task. It gets an error after a disconnection or a timeout.
  void send_request(ServerId server_id, proto::PackRequest request, PackCallback on_done);
  void send_message(ServerId server_id, const std::shared_ptr<const proto::Message>& message,
                    PackCallback on_done);
  // The result can be sent once to each server.
  [[nodiscard]] std::shared_ptr<const proto::Message> make_message(proto::PackRequest request);

  // Fails the running calls to the server. The next one connects again.
  void close_connection(ServerId server_id, const Error& error);

  // A server is suspect for some seconds after an error or this call, unless it answers earlier.
  void suspect_server(ServerId server_id);
  void clear_suspicion(ServerId server_id) { peers_[server_id].suspicion_end_time.reset(); }
  [[nodiscard]] bool is_suspect(ServerId server_id) const;

 private:
  struct Call {
    explicit Call(Runtime& runtime) : timer(runtime) {}

    PackCallback on_done;
    Timer timer;
  };
  struct Peer {
    std::unique_ptr<Connection> connection;
    std::map<uint64_t, Call> calls;  // By request id.
    std::optional<TimePoint> suspicion_end_time;
  };

  Connection& get_connection(ServerId server_id);
  void finish_call(ServerId server_id, uint64_t request_id, Result<proto::PackReply> reply);

  ShardContext& context_;
  Node node_;
  std::map<ServerId, Peer> peers_;
  uint64_t last_request_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
