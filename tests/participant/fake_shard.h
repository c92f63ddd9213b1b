#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/cluster_map.h"
#include "model/key.h"
#include "model/lease_mode.h"
#include "server/participant.h"
#include "server/record_prefix.h"
#include "support/memory_key_value_store.h"
#include "support/simulated_world.h"

namespace epochfs::server {

inline constexpr LeaseMode kNone = proto::LEASE_MODE_NONE;
inline constexpr LeaseMode kReferenced = proto::LEASE_MODE_REFERENCED;
inline constexpr LeaseMode kShared = proto::LEASE_MODE_SHARED;
inline constexpr LeaseMode kPinned = proto::LEASE_MODE_PINNED;
inline constexpr LeaseMode kExclusive = proto::LEASE_MODE_EXCLUSIVE;
inline constexpr LeaseMode kEdgeBacked = proto::LEASE_MODE_EDGE_BACKED;

// Gives every session the same unused grant.
class FakeLedger final : public SpaceLedger {
 public:
  void handle_space_request(SessionId, const proto::SpaceRequest&, PeerResponder) override {}
  [[nodiscard]] Space get_unused_grant(SessionId) const override { return unused_grant; }
  [[nodiscard]] Space get_overdraft_credit(SessionId) const override { return {}; }
  void consume_grant(SessionId, const Space& charge) override { consumed += charge; }
  void update_usage(const Space& added, const Space& removed) override;
  void add_writer(SessionId) override {}
  void set_erasure_pending(bool) override {}
  void end_session(SessionId session_id) override { ended_session_ids.push_back(session_id); }
  [[nodiscard]] Space get_used_space() const override { return used; }
  [[nodiscard]] Space get_granted_space() const override { return {}; }
  [[nodiscard]] bool is_disk_full() const override { return false; }

  Space unused_grant{1024 * kGiB, kGiB};
  Space consumed;
  Space used;
  std::vector<SessionId> ended_session_ids;
};

// Is filled when the participant answers.
using PendingReply = std::shared_ptr<std::optional<proto::PeerReply>>;

// The root shard with a real participant and record store. Writes commit at once, and recalls are
// collected until the test answers them.
class FakeShard final : public ShardContext {
 public:
  explicit FakeShard(const LeaseTableOptions& lease_options = {},
                     uint32_t format_version = kLatestFormatVersion);

  Runtime& get_runtime() override {
    if (calls_until_stall && --*calls_until_stall == 0) {
      calls_until_stall.reset();
      process_.rewind_clocks(-std::chrono::minutes(1));
    }
    return process_;
  }
  storage::RecordStore& get_records() override { return *records_; }
  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const override { return cluster_map_; }
  [[nodiscard]] ShardId get_shard_id() const override { return kRootShardId; }
  [[nodiscard]] uint64_t get_term() const override { return term_; }
  void run_after_commit(Task task) override { process_.post_task(std::move(task)); }
  std::unique_ptr<PeerCall> call_shard(ShardId shard_id, proto::PeerRequest request,
                                       std::function<void(proto::PeerReply)> on_reply) override;

  [[nodiscard]] Participant& get_participant() { return *participant_; }
  // Replaces the participant by one that knows only the stored records.
  void start_next_term();
  void set_format_version(uint32_t version) { cluster_map_.set_format_version(version); }
  void run_for(Duration duration = std::chrono::milliseconds(1)) { world_.run_for(duration); }

  // Each of these runs the tasks that follow from the request. `request_id` 0 picks a new id.
  PendingReply send_request(SessionId session_id, proto::ShardRequest request,
                            uint64_t request_id = 0);
  PendingReply send_acquire(SessionId session_id, const proto::AcquireRequest& request,
                            uint64_t request_id = 0);
  PendingReply send_acquire(SessionId session_id, const KeyRange& range, LeaseMode mode,
                            uint64_t priority = 0);
  void send_release(SessionId session_id, uint64_t generation,
                    const std::vector<InodeId>& referenced_inode_ids = {});
  void revoke_recall(SessionId session_id, uint64_t generation);
  void end_session(SessionId session_id);

  // Returns and forgets the recalls sent to the session.
  std::vector<proto::Recall> take_recalls(SessionId session_id);
  // Answers recalls until none is left.
  void release_recalled_leases();
  // Sends the request, answers all recalls, and returns the reply.
  proto::PeerReply await_acquire(SessionId session_id, const proto::AcquireRequest& request);
  proto::AcquireReply acquire_range(SessionId session_id, const KeyRange& range, LeaseMode mode);
  void relinquish_range(SessionId session_id, const KeyRange& range,
                        const std::vector<InodeId>& referenced_inode_ids = {});
  proto::PeerReply read_blocks(SessionId session_id, InodeId inode_id, uint64_t first_block_index,
                               uint32_t block_count);

  void apply_part(SessionId session_id, proto::ChangeSet part);
  [[nodiscard]] proto::ValidateReply validate_part(SessionId session_id,
                                                   const proto::ChangeSet& part);
  // Returns the rejection, or an empty string after applying the part.
  [[nodiscard]] std::string commit_part(SessionId session_id, const proto::ChangeSet& part);

  [[nodiscard]] size_t count_records(RecordPrefix prefix) const;
  // Counts the blocks that have a content record or a patch.
  [[nodiscard]] size_t count_blocks_with_data() const;
  // Counts the stored runs of keys that the session holds in one mode.
  [[nodiscard]] size_t count_lease_runs(SessionId session_id);
  // Sums the costs of the stored objects, entries and blocks.
  [[nodiscard]] Space measure_stored_space() const;

  FakeLedger ledger;
  // After this many calls of get_runtime, the clock advances by a minute within the running task.
  std::optional<int> calls_until_stall;
  // Coordinators answer recalls of these sessions with `is_session_ended`.
  std::vector<SessionId> unknown_session_ids;
  // Coordinators answer notifications of these sessions with `is_session_expired`.
  std::vector<SessionId> expired_session_ids;
  // The callbacks of the SearchCheckRequests to other shards, which the test answers.
  std::vector<std::function<void(proto::PeerReply)>> search_checks;
  // Sent with each request. A session without one may act as root.
  std::map<SessionId, proto::Credential> credentials;

 private:
  [[nodiscard]] proto::Credential get_credential(SessionId session_id) const;

  SimulatedWorld world_{1};
  SimulatedProcess& process_;
  MemoryStoreDisk disk_;
  MemoryKeyValueStore store_{disk_};
  proto::ClusterMap cluster_map_;
  LeaseTableOptions lease_options_;
  uint64_t term_ = 0;
  uint64_t last_request_id_ = 1000;
  std::map<SessionId, std::vector<proto::Recall>> recalls_;
  std::unique_ptr<storage::RecordStore> records_;
  std::unique_ptr<Participant> participant_;
};

[[nodiscard]] proto::AcquireRequest make_acquire(const KeyRange& range, LeaseMode mode,
                                                 uint64_t priority = 0);
[[nodiscard]] proto::AcquireRequest make_prefetch(InodeId root_id, LeaseMode mode,
                                                  uint32_t record_limit = 10000);
// Returns the mode of `key` in `leases`.
[[nodiscard]] LeaseMode find_mode(const google::protobuf::RepeatedPtrField<proto::Lease>& leases,
                                  Key key);
[[nodiscard]] std::vector<InodeId> list_object_ids(const proto::AcquireReply& grant);

}  // namespace epochfs::server
