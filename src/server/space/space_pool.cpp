#include "server/space/space_pool.h"

#include <algorithm>
#include <cerrno>
#include <string>
#include <utility>

#include "base/serialization.h"
#include "model/cluster_map.h"
#include "model/limits.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

// The overdraft is this fraction of a server's capacity, and comes out of its reserve.
constexpr uint64_t kOverdraftDivisor = 32;
// It is lent in amounts that cover any directory entry, but hardly any file data.
constexpr Space kMaxOverdraftLoan{get_entry_cost("").bytes + kMaxNameBytes, 0};

}  // namespace

SpacePool::SpacePool(storage::RecordStore& records, const proto::ClusterMap& cluster_map)
    : records_(records),
      cluster_map_(cluster_map),
      record_(load_message_record<proto::SpacePoolRecord>(
                  records, encode_record_key(RecordPrefix::kSpacePool))
                  .value_or(proto::SpacePoolRecord())) {
  handle_map_change();
}

void SpacePool::handle_map_change() {
  while (record_.loans_size() < cluster_map_.shards_size()) {
    record_.add_loans();
  }
  record_.mutable_server_capacity_bytes()->Resize(cluster_map_.server_addresses_size(), 0);
  used_bytes_.resize(cluster_map_.shards_size());
  disk_headroom_bytes_.resize(cluster_map_.shards_size(), UINT64_MAX);
  share_bytes_ = compute_shard_shares(cluster_map_, record_.server_capacity_bytes());
}

void SpacePool::set_server_capacity(int server_id, uint64_t capacity_bytes) {
  if (capacity_bytes != 0 && capacity_bytes != record_.server_capacity_bytes(server_id)) {
    record_.set_server_capacity_bytes(server_id, capacity_bytes);
    share_bytes_ = compute_shard_shares(cluster_map_, record_.server_capacity_bytes());
    records_.put_record(encode_record_key(RecordPrefix::kSpacePool), serialize_message(record_));
  }
}

bool SpacePool::has_capacity(ServerId server_id, ShardId shard_id) const {
  // A shard that joins the map in the same step has no allowance yet.
  return std::cmp_greater_equal(shard_id, record_.loans_size()) ||
         list_unlent_spaces(/*includes_overdraft=*/true)[server_id].covers(
             get_allowance(static_cast<int>(shard_id)));
}

bool SpacePool::has_capacity_for_used_bytes(ServerId server_id, ShardId shard_id) const {
  uint64_t total_bytes = used_bytes_[shard_id];
  for (int other_id = 0; other_id < cluster_map_.shards_size(); ++other_id) {
    total_bytes +=
        is_hosted_on(cluster_map_.shards(other_id), server_id) ? used_bytes_[other_id] : 0;
  }
  const uint64_t capacity_bytes = record_.server_capacity_bytes(static_cast<int>(server_id));
  return total_bytes <= capacity_bytes + (capacity_bytes / kOverdraftDivisor);
}

proto::PeerReply SpacePool::handle_request(const proto::AllowanceRequest& request) {
  proto::PeerReply reply;
  if (std::cmp_greater_equal(request.shard_id(), cluster_map_.shards_size()) ||
      request.server_capacity_bytes_size() > record_.server_capacity_bytes_size()) {
    reply.mutable_failure()->set_error_number(EINVAL);
    reply.mutable_failure()->set_message(
        fmt::format("shard_id={} or server_count={} is outside the cluster map", request.shard_id(),
                    request.server_capacity_bytes_size()));
    return reply;
  }
  for (int server_id = 0; server_id < request.server_capacity_bytes_size(); ++server_id) {
    set_server_capacity(server_id, request.server_capacity_bytes(server_id));
  }
  const int shard_id = static_cast<int>(request.shard_id());
  if (request.has_disk_headroom_bytes()) {
    disk_headroom_bytes_[shard_id] = request.disk_headroom_bytes();
  }
  proto::Loan& loan = *record_.mutable_loans(shard_id);
  *loan.mutable_returned_total() = encode_space(
      get_maximum(decode_space(loan.returned_total()), decode_space(request.returned_total())));

  const Space available = list_available_spaces()[shard_id];
  Space lent_total = decode_space(loan.lent_total());
  if (const Space required = decode_space(request.required_total()) - lent_total;
      available.covers(required) || get_loan_limit(shard_id).covers(required)) {
    lent_total += required;
    lent_total += get_minimum(decode_space(request.desired_total()) - lent_total,
                              get_speculative_share(available - required));
    *loan.mutable_lent_total() = encode_space(lent_total);
  }
  records_.put_record(encode_record_key(RecordPrefix::kSpacePool), serialize_message(record_));
  *reply.mutable_allowance()->mutable_lent_total() = encode_space(lent_total);
  *reply.mutable_allowance()->mutable_available() = encode_space(get_loan_limit(shard_id));
  for (int other_id = 0; other_id < cluster_map_.shards_size(); ++other_id) {
    *reply.mutable_allowance()->add_allowances() = encode_space(get_allowance(other_id));
  }
  const std::vector<ShardFill> fills = list_shard_fills();
  reply.mutable_allowance()->set_should_reclaim(reclaim_schedule_.update_fill(fills));
  for (const ShardId creation_shard_id : select_creation_shards(fills)) {
    reply.mutable_allowance()->add_creation_shard_ids(creation_shard_id);
  }
  return reply;
}

std::vector<ShardId> SpacePool::list_creation_shards() const {
  return select_creation_shards(list_shard_fills());
}

std::vector<ShardFill> SpacePool::list_shard_fills() const {
  const std::vector<Space> available = list_available_spaces();
  std::vector<ShardFill> shards;
  for (ShardId shard_id = 0; shard_id < count_open_shards(cluster_map_); ++shard_id) {
    // The scarcer resource decides. make_capacity relates the two.
    const Space allowance = get_allowance(static_cast<int>(shard_id));
    shards.push_back(
        {.share_bytes = share_bytes_[shard_id],
         .allowance_bytes = std::max(allowance.bytes, allowance.inodes * kBytesPerInode),
         .available_bytes =
             std::min({available[shard_id].bytes, available[shard_id].inodes * kBytesPerInode,
                       disk_headroom_bytes_[shard_id]})});
  }
  return shards;
}

Space SpacePool::get_capacity() const {
  const auto sum_shares = [this](const std::vector<uint64_t>& shares) {
    uint64_t total_bytes = 0;
    for (const uint64_t share_bytes : shares) {
      total_bytes = std::min(total_bytes + share_bytes, get_configured_capacity_bytes());
    }
    return total_bytes;
  };
  const std::vector<uint64_t> reachable_bytes =
      compute_shard_shares(cluster_map_, record_.server_capacity_bytes(), used_bytes_);
  return make_capacity(std::max(sum_shares(share_bytes_), sum_shares(reachable_bytes)));
}

uint64_t SpacePool::get_configured_capacity_bytes() const {
  return cluster_map_.capacity_bytes() == 0 ? kUnlimitedCapacityBytes
                                            : cluster_map_.capacity_bytes();
}

Space SpacePool::get_allowance(int shard_id) const {
  const proto::Loan& loan = record_.loans(shard_id);
  return decode_space(loan.lent_total()) - decode_space(loan.returned_total());
}

std::vector<Space> SpacePool::list_unlent_spaces(bool includes_overdraft) const {
  std::vector<Space> unlent;
  for (const uint64_t capacity_bytes : record_.server_capacity_bytes()) {
    unlent.push_back(make_capacity(capacity_bytes == 0 ? UINT64_MAX : capacity_bytes) +
                     Space{includes_overdraft ? capacity_bytes / kOverdraftDivisor : 0});
  }
  for (int shard_id = 0; shard_id < cluster_map_.shards_size(); ++shard_id) {
    for (const ServerId server_id : list_host_ids(cluster_map_.shards(shard_id))) {
      unlent[server_id] = unlent[server_id] - get_allowance(shard_id);
    }
  }
  return unlent;
}

Space SpacePool::get_loan_limit(int shard_id) const {
  const std::vector<Space> available = list_available_spaces();
  if (available[shard_id].covers(kMaxOverdraftLoan) ||
      std::ranges::none_of(available, [](const Space& space) {
        return space.covers(make_capacity(kBytesPerInode));
      })) {
    return available[shard_id];
  }
  return get_maximum(
      available[shard_id],
      get_minimum(kMaxOverdraftLoan, list_available_spaces(/*includes_overdraft=*/true)[shard_id]));
}

std::vector<Space> SpacePool::list_available_spaces(bool includes_overdraft) const {
  Space cluster_unlent = make_capacity(get_configured_capacity_bytes());
  for (int shard_id = 0; shard_id < cluster_map_.shards_size(); ++shard_id) {
    cluster_unlent = cluster_unlent - get_allowance(shard_id);
  }
  const std::vector<Space> unlent = list_unlent_spaces(includes_overdraft);
  std::vector<Space> available(cluster_map_.shards_size(), cluster_unlent);
  for (int shard_id = 0; shard_id < cluster_map_.shards_size(); ++shard_id) {
    for (const ServerId server_id : list_host_ids(cluster_map_.shards(shard_id))) {
      available[shard_id] = get_minimum(available[shard_id], unlent[server_id]);
    }
  }
  return available;
}

}  // namespace epochfs::server
