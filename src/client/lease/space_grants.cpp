#include "client/lease/space_grants.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr Space kMinWindow{kMiB, 256};
constexpr Space kMaxWindow{512 * kMiB, 262144};
// Covers the stores to the unreserved pages that a mount caches at one time.
constexpr uint64_t kMinCreditBytes = kStoreOverdraftBytes / 4 * 3;

}  // namespace

Space SpaceGrants::get_unused_grant(ShardId shard_id) const {
  const auto grant = grants_.find(shard_id);
  return grant == grants_.end()
             ? Space{}
             : grant->second.granted_total - grant->second.charged_total - grant->second.held;
}

Space SpaceGrants::get_total_unused_grant() const {
  Space total;
  for (const auto& [shard_id, grant] : grants_) {
    total += get_unused_grant(shard_id);
  }
  return total;
}

Space SpaceGrants::get_claimed_space(ShardId shard_id, bool only_overdraft) const {
  Space total;
  for (const SpaceClaim::weak_type& reference : claims_) {
    if (const SpaceClaim claim = reference.lock();
        claim && claim->shard_id == shard_id && (claim->may_overdraw || !only_overdraft)) {
      total += claim->space;
    }
  }
  return total;
}

Space SpaceGrants::get_unusable_space(const ShardCost& cost) const {
  return cost.may_overdraw ? Space{} : get_claimed_space(cost.shard_id, /*only_overdraft=*/true);
}

bool SpaceGrants::covers_cost(const ShardCost& cost) const {
  return (get_unused_grant(cost.shard_id) - get_unusable_space(cost)).covers(cost.space);
}

SpaceClaim SpaceGrants::claim_space(const ShardCost& cost) {
  std::erase_if(claims_, std::mem_fn(&SpaceClaim::weak_type::expired));
  SpaceClaim claim = std::make_shared<const ShardCost>(cost);
  claims_.push_back(claim);
  return claim;
}

proto::OverdraftState SpaceGrants::get_overdraft_state(ShardId shard_id) const {
  const auto grant = grants_.find(shard_id);
  if (grant == grants_.end() ||
      (grant->second.drawn_total_bytes != 0 &&
       grant->second.drawn_total_bytes + kMinCreditBytes > grant->second.credit_total_bytes)) {
    return proto::OVERDRAFT_EXHAUSTED;
  }
  return grant->second.overdraft_state;
}

bool SpaceGrants::has_held_space(ShardId shard_id) const {
  const auto grant = grants_.find(shard_id);
  return grant != grants_.end() && grant->second.held != Space{};
}

void SpaceGrants::charge_grant(ShardId shard_id, const Space& cost, OpenEpoch& epoch) {
  if (cost == Space{}) {
    return;
  }
  Grant& grant = grants_[shard_id];
  grant.charged_total += cost;
  CHECK(grant.granted_total.covers(grant.charged_total));
  epoch.record_charge(shard_id, cost);
  request_top_up(shard_id);
}

void SpaceGrants::set_held_bytes(Inode& inode, uint64_t held_bytes) {
  const ShardId shard_id = get_shard_id(inode.inode_id);
  const uint64_t previous_bytes = std::exchange(inode.page_reservation->held_bytes, held_bytes);
  if (held_bytes != previous_bytes) {
    grants_[shard_id].held.bytes += held_bytes - previous_bytes;
    request_top_up(shard_id);
  }
}

void SpaceGrants::request_top_up(ShardId shard_id) {
  const Grant& grant = grants_[shard_id];
  const Space unused = get_unused_grant(shard_id);
  if (grant.may_top_up && grant.request_count == 0 && !(unused + unused).covers(grant.window)) {
    request_space({.shard_id = shard_id}, {});
  }
}

bool SpaceGrants::draw_credit(const ShardCost& cost) {
  Grant& grant = grants_[cost.shard_id];
  const Space total =
      get_maximum(grant.granted_total, grant.charged_total + grant.held + cost.space);
  if (!Space{grant.credit_total_bytes, grant.granted_total.inodes}.covers(total)) {
    return false;
  }
  PROBE("client.overdraft_credit_drawn");
  grant.granted_total = total;
  grant.drawn_total_bytes = total.bytes;
  return true;
}

SharedOutcome SpaceGrants::request_space(const ShardCost& cost,
                                         const SpaceRequestOptions& options) {
  const ShardId shard_id = cost.shard_id;
  Grant& grant = grants_[shard_id];
  if (cost.space != Space{} && grant.may_top_up) {
    grant.window = get_minimum(grant.window + grant.window, kMaxWindow);
  }
  ++grant.request_count;
  const Space required_total = grant.charged_total + grant.held + get_unusable_space(cost) +
                               cost.space +
                               (options.covers_earlier_requests ? grant.requested : Space{});
  const Space requested =
      options.covers_earlier_requests ? cost.space - Space{cost.reservation_bytes} : Space{};
  grant.requested += requested;
  const Space desired_total = required_total + (options.includes_window ? grant.window : Space{});
  proto::ShardRequest request;
  request.set_may_free_space(true);
  request.mutable_space()->set_reservation_bytes(cost.reservation_bytes);
  request.mutable_space()->set_may_overdraw(cost.may_overdraw && !options.covers_earlier_requests);
  *request.mutable_space()->mutable_required_total() = encode_space(required_total);
  *request.mutable_space()->mutable_desired_total() = encode_space(desired_total);

  auto outcome = std::make_shared<RequestOutcome>();
  requester_.send_request(
      std::move(request), {.shard_id = shard_id, .after_sequence = options.after_sequence},
      [this, shard_id, requested, required_total, desired_total,
       outcome](const Result<proto::ShardReply>& reply) {
        Grant& updated = grants_[shard_id];
        --updated.request_count;
        updated.requested = updated.requested - requested;
        outcome->finish();
        if (!reply) {
          updated.may_top_up = false;
          outcome->error = reply.error();
          return;
        }
        // Any other shard may not have asked the pool for a long time.
        if (shard_id == allocator_.get_creation_shard_id()) {
          allocator_.select_creation_shard(reply->space().creation_shard_ids());
        }
        const Space total =
            get_maximum(updated.granted_total, decode_space(reply->space().granted_total()));
        updated.may_top_up = total != updated.granted_total || total.covers(desired_total);
        updated.granted_total = total;
        updated.overdraft_state = reply->space().overdraft_state();
        if (updated.overdraft_state == proto::OVERDRAFT_AVAILABLE ||
            updated.overdraft_state == proto::OVERDRAFT_LOW) {
          updated.credit_total_bytes =
              std::max(updated.credit_total_bytes,
                       reply->space().granted_total().bytes() + kStoreOverdraftBytes);
        }
        if (!total.covers(desired_total)) {
          const Space half{updated.window.bytes / 2, updated.window.inodes / 2};
          updated.window = get_minimum(
              updated.window, get_maximum(get_maximum(half, kMinWindow), total - required_total));
        }
        if (!total.covers(required_total)) {
          outcome->error = {std::errc::no_space_on_device,
                            fmt::format("shard_id={} has no free space", shard_id)};
        }
      });
  return outcome;
}

void SpaceGrants::prepare_space(ShardId shard_id, const Space& cost) {
  if (!grants_.contains(shard_id)) {
    // The operation repeats this cost in its own request.
    request_space({shard_id, cost}, {.covers_earlier_requests = false});
  }
}

void SpaceGrants::return_grant(ShardId shard_id, const Space& granted_total) {
  Grant& grant = grants_[shard_id];
  // A reply that is still in flight may carry more. The operation that waits for it gets to use
  // that part first, and the shard repeats the recall.
  if (grant.request_count == 0) {
    grant.granted_total = get_maximum(grant.granted_total, granted_total);
  }
  return_space(shard_id, grant.granted_total);
}

void SpaceGrants::return_space(ShardId shard_id, const Space& limit) {
  grants_[shard_id].may_top_up = false;
  const Space claimed = get_claimed_space(shard_id, /*only_overdraft=*/false);
  if (const Space unused = get_minimum(get_unused_grant(shard_id) - claimed, limit);
      unused != Space{}) {
    PROBE("client.space_returned");
    charge_grant(shard_id, unused, pipeline_.begin_bookkeeping(true));
    pipeline_.end_mutation();
  }
}

}  // namespace epochfs::client
