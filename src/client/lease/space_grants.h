#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "client/lease/inode_allocator.h"
#include "client/link/shard_requester.h"
#include "client/overlay/inode.h"
#include "model/space.h"

namespace epochfs::client {

struct ShardCost {
  ShardId shard_id = 0;
  Space space;
  uint64_t reservation_bytes = 0;  // The part that fallocate reserves.
  bool may_overdraw = false;       // See proto::SpaceRequest.
};

// The cost for which an operation has repeated its request. While the claim exists, that much of
// the grant is not returned. With `may_overdraw`, only costs that may overdraw can use it.
using SpaceClaim = std::shared_ptr<const ShardCost>;

struct SpaceRequestOptions {
  // The operations of the unanswered requests run first, and consume the same grant.
  bool covers_earlier_requests = true;
  bool includes_window = true;  // Whether it also desires space for later operations.
  Sequence after_sequence = 0;  // The shard decides after this commit.
};

// The session's space grants. It tops them up before they run out, and tells the allocator
// which shards have space for new objects.
class SpaceGrants {
 public:
  SpaceGrants(ShardRequester& requester, EpochPipeline& pipeline, InodeAllocator& allocator)
      : requester_(requester), pipeline_(pipeline), allocator_(allocator) {}

  [[nodiscard]] Space get_unused_grant(ShardId shard_id) const;
  [[nodiscard]] Space get_total_unused_grant() const;
  // Whether the part of the unused grant that `cost` may use covers it.
  [[nodiscard]] bool covers_cost(const ShardCost& cost) const;
  // From the shard's last reply. It is OVERDRAFT_EXHAUSTED before the first one, and while
  // draw_credit has left too little for further unreserved pages.
  [[nodiscard]] proto::OverdraftState get_overdraft_state(ShardId shard_id) const;
  // Whether reserved pages hold a part of the grant.
  [[nodiscard]] bool has_held_space(ShardId shard_id) const;
  // Consumes `cost`, which the unused grant must cover, for the current mutation of `epoch`.
  void charge_grant(ShardId shard_id, const Space& cost, OpenEpoch& epoch);
  // Sets how much of the grant is held for the reserved pages of `inode`, and so is not unused. The
  // unused grant must cover an increase.
  void set_held_bytes(Inode& inode, uint64_t held_bytes);

  // Enlarges the unused grant to `cost` without a request, if the session's overdraft credit covers
  // that. The shard grants the difference when it applies the charge.
  [[nodiscard]] bool draw_credit(const ShardCost& cost);
  // Asks for an unused grant of at least `cost`. The outcome is ENOSPC if the shard refuses.
  SharedOutcome request_space(const ShardCost& cost, const SpaceRequestOptions& options);
  [[nodiscard]] SpaceClaim claim_space(const ShardCost& cost);
  // Starts to obtain `cost` for an operation that is still waiting for leases.
  void prepare_space(ShardId shard_id, const Space& cost);
  // Returns the whole unclaimed grant to the shard, which has granted `granted_total`.
  void return_grant(ShardId shard_id, const Space& granted_total);
  // Returns up to `limit` of the unclaimed grant with the next epoch, and ends the top-ups.
  void return_space(ShardId shard_id, const Space& limit);

 private:
  struct Grant {
    Space granted_total;
    Space charged_total;
    Space held;
    Space requested;  // The costs of the unanswered requests, without reservations.
    // How far ahead to ask. It grows when a writer has to wait, and shrinks when a shard grants
    // less.
    Space window{16 * kMiB, 16384};
    // False while space is scarce, so that the session holds no more than it needs.
    bool may_top_up = false;
    proto::OverdraftState overdraft_state = proto::OVERDRAFT_EXHAUSTED;
    uint64_t credit_total_bytes = 0;  // The shard accepts charges up to this total.
    uint64_t drawn_total_bytes = 0;   // `granted_total` after the last draw_credit.
    int request_count = 0;
  };

  [[nodiscard]] Space get_claimed_space(ShardId shard_id, bool only_overdraft) const;
  // The claims that `cost` must not use.
  [[nodiscard]] Space get_unusable_space(const ShardCost& cost) const;
  void request_top_up(ShardId shard_id);

  ShardRequester& requester_;
  EpochPipeline& pipeline_;
  InodeAllocator& allocator_;
  absl::btree_map<ShardId, Grant> grants_;
  std::vector<SpaceClaim::weak_type> claims_;
};

}  // namespace epochfs::client
