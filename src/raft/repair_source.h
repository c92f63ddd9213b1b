#pragma once

#include <map>
#include <memory>
#include <utility>

#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Answers the requests of the peers' StoreRepairers, one at a time for each peer.
class RepairSource {
 public:
  // `on_reply` runs when a reply has been queued.
  RepairSource(RaftContext& context, ReplicatedStore& store, Task on_reply)
      : context_(context), store_(store), on_reply_(std::move(on_reply)) {}

  void receive_request(ServerId peer_id, const proto::RaftRepairRequest& request);
  // Starts to read for the requests whose index the store has applied.
  void serve_requests();

 private:
  void start_read(ServerId peer_id, const proto::RaftRepairRequest& request);

  RaftContext& context_;
  ReplicatedStore& store_;
  Task on_reply_;
  std::map<ServerId, proto::RaftRepairRequest> waiting_requests_;
  // Of the running reads. They do not own their snapshots, which must not outlive the store.
  std::map<ServerId, std::shared_ptr<const storage::KeyValueReader>> snapshots_;
};

}  // namespace epochfs::raft
