#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/lifetime.h"
#include "raft/replica.h"
#include "server/coordinator/coordinator.h"
#include "server/jobs/job_table.h"
#include "server/leader_context.h"
#include "server/node/group_commit.h"
#include "server/node/peer_caller.h"
#include "server/node/peer_fence.h"
#include "server/node/shard_history.h"
#include "server/packs/pack_service.h"
#include "server/participant.h"
#include "server/placement/placement_controller.h"
#include "server/requester.h"
#include "server/shard_node.h"
#include "server/snapshot/snapshot_controller.h"
#include "server/space/shard_ledger.h"
#include "server/space/space_pool.h"

namespace epochfs::server {

// The services of a shard's leader and their context, for one term.
class LeaderTerm final : public LeaderContext {
 public:
  // All references must outlive this object. `on_peer_loss` is that of ShardHistory.
  LeaderTerm(Runtime& runtime, raft::Replica& replica, const storage::KeyValueReader& store,
             const ShardNodeOptions& options, uint64_t term, Task on_peer_loss,
             const PackTransport::Node& node);

  void handle_client_message(proto::Message message, const proto::Credential& credential,
                             const Requester& requester);
  void start_check(const proto::StartCheckRequest& request, const proto::Credential& credential,
                   const Requester& requester);
  // Has no effect unless `map` is newer. The shard stores it, so no later term uses an older one.
  void adopt_cluster_map(const proto::ClusterMap& map);
  // Whether the shard may be the home of sessions.
  [[nodiscard]] bool is_open() const;
  void handle_peer_message(proto::PeerRequest request, const Requester& requester);
  // `capacity_bytes` is indexed by server_id, and 0 where the capacity is unknown.
  void report_server_limits(const std::vector<uint64_t>& capacity_bytes,
                            const DiskState& fullest_disk);
  [[nodiscard]] proto::ShardStatus get_status(const proto::ClusterStatusRequest& request) const;

  [[nodiscard]] PackService& get_packs() { return *packs_; }
  [[nodiscard]] const ShardHistory& get_history() const { return history_; }

  [[nodiscard]] Runtime& get_runtime() override { return runtime_; }
  [[nodiscard]] storage::RecordStore& get_records() override { return group_commit_; }
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const override { return cluster_map_; }
  [[nodiscard]] ShardId get_shard_id() const override { return options_.shard_id; }
  [[nodiscard]] uint64_t get_term() const override { return term_; }
  [[nodiscard]] PackContext* find_pack_context() override {
    return packs_ != nullptr ? &packs_->get_context() : nullptr;
  }
  void run_after_commit(Task task) override;
  void allow_proposal_split(uint64_t upcoming_bytes) override;
  [[nodiscard]] ParticipantQueue& get_participant_queue() override { return participant_queue_; }
  void report_batch(const CommittedBatch& batch) override {
    if (options_.on_batch_committed) {
      options_.on_batch_committed(batch);
    }
  }
  [[nodiscard]] std::unique_ptr<PeerCall> call_shard(
      ShardId shard_id, proto::PeerRequest request,
      std::function<void(proto::PeerReply)> on_reply) override;

 private:
  // Fails if the credential is revoked.
  [[nodiscard]] Result<void> check_credential(const proto::Credential& credential) const {
    return coordinator_->get_revocations().check_credential(credential.credential_id());
  }
  Result<void> call_controller(const proto::Message& message, const proto::Credential& credential,
                               const Requester& requester);
  Result<void> handle_snapshot_message(const proto::Message& message,
                                       const proto::Credential& credential,
                                       const Requester& requester);
  // Sends `reply` once this coordinator's parts of the snapshot are applied.
  void send_after_drain(SnapshotNumber number, const PeerResponder& responder,
                        const proto::PeerReply& reply);
  [[nodiscard]] proto::ShardReport make_report() const;
  void handle_peer_hello(const proto::PeerHello& hello, const Requester& requester);
  // Ends the term in a later task.
  void skip_terms(uint64_t term);
  void handle_peer_request(proto::PeerRequest request, PeerResponder responder);
  void dispatch_peer_request(proto::PeerRequest request, PeerResponder responder);
  // Handles a request that never waits.
  proto::PeerReply execute_peer_request(const proto::PeerRequest& request);

  Runtime& runtime_;
  raft::Replica& replica_;
  const ShardNodeOptions& options_;
  const uint64_t term_;
  bool is_disk_full_ = false;
  GroupCommit group_commit_;
  proto::ClusterMap cluster_map_;
  PeerCaller peer_caller_;
  ShardHistory history_;
  PeerFence peer_fence_;
  std::unique_ptr<PackService> packs_;
  std::unique_ptr<SpacePool> space_pool_;  // Only on the root shard.
  std::unique_ptr<ShardLedger> ledger_;
  std::unique_ptr<Participant> participant_;
  ParticipantQueue participant_queue_;
  std::unique_ptr<Coordinator> coordinator_;
  std::unique_ptr<PlacementController> controller_;          // Only on the root shard.
  std::unique_ptr<SnapshotController> snapshot_controller_;  // The same.
  std::unique_ptr<JobTable> jobs_;                           // The same.
  Lifetime lifetime_;
};

}  // namespace epochfs::server
