#include "server/space/space_pool.h"

#include <algorithm>
#include <cerrno>
#include <string>
#include <utility>

#include "base/serialization.h"
#include "model/cluster_map.h"
#include "server/message_record.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kUnlimitedCapacityBytes = uint64_t{1} << 56U;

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
}

void SpacePool::set_server_capacity(int server_id, uint64_t capacity_bytes) {
  if (capacity_bytes != 0 && capacity_bytes != record_.server_capacity_bytes(server_id)) {
    record_.set_server_capacity_bytes(server_id, capacity_bytes);
    records_.put_record(encode_record_key(RecordPrefix::kSpacePool), serialize_message(record_));
  }
}

bool SpacePool::has_capacity(ServerId server_id, ShardId shard_id) const {
  // A shard that joins the map in the same step has no allowance yet.
  return std::cmp_greater_equal(shard_id, record_.loans_size()) ||
         get_unlent_space(server_id).covers(get_allowance(static_cast<int>(shard_id)));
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
  proto::Loan& loan = *record_.mutable_loans(shard_id);
  *loan.mutable_returned_total() = encode_space(
      get_maximum(decode_space(loan.returned_total()), decode_space(request.returned_total())));

  const Space available = get_available_space(shard_id);
  Space lent_total = decode_space(loan.lent_total());
  if (const Space required = decode_space(request.required_total()) - lent_total;
      available.covers(required)) {
    lent_total += required;
    lent_total += get_minimum(decode_space(request.desired_total()) - lent_total,
                              get_speculative_share(available - required));
    *loan.mutable_lent_total() = encode_space(lent_total);
  }
  records_.put_record(encode_record_key(RecordPrefix::kSpacePool), serialize_message(record_));
  *reply.mutable_allowance()->mutable_lent_total() = encode_space(lent_total);
  *reply.mutable_allowance()->mutable_available() = encode_space(get_available_space(shard_id));
  for (int other_id = 0; other_id < cluster_map_.shards_size(); ++other_id) {
    *reply.mutable_allowance()->add_allowances() = encode_space(get_allowance(other_id));
  }
  return reply;
}

Space SpacePool::get_capacity() const {
  uint64_t capacity_bytes = get_configured_capacity_bytes();
  for (int server_id = 0; server_id < record_.server_capacity_bytes_size(); ++server_id) {
    uint64_t hosted_shard_count = 0;
    for (int shard_id = 0; shard_id < cluster_map_.shards_size(); ++shard_id) {
      hosted_shard_count +=
          contains_server(cluster_map_.shards(shard_id).server_ids(), server_id) ? 1 : 0;
    }
    const uint64_t server_bytes =
        std::min(record_.server_capacity_bytes(server_id), kUnlimitedCapacityBytes);
    if (server_bytes != 0 && hosted_shard_count != 0) {
      const uint64_t shard_count = cluster_map_.shards_size();
      capacity_bytes = std::min(capacity_bytes, (server_bytes / hosted_shard_count * shard_count) +
                                                    (server_bytes % hosted_shard_count));
    }
  }
  return make_capacity(capacity_bytes);
}

uint64_t SpacePool::get_configured_capacity_bytes() const {
  return cluster_map_.capacity_bytes() == 0 ? kUnlimitedCapacityBytes
                                            : cluster_map_.capacity_bytes();
}

Space SpacePool::get_allowance(int shard_id) const {
  const proto::Loan& loan = record_.loans(shard_id);
  return decode_space(loan.lent_total()) - decode_space(loan.returned_total());
}

Space SpacePool::get_available_space(int shard_id) const {
  Space available = make_capacity(get_configured_capacity_bytes());
  for (int other_id = 0; other_id < cluster_map_.shards_size(); ++other_id) {
    available = available - get_allowance(other_id);
  }
  for (const ServerId server_id : list_host_ids(cluster_map_.shards(shard_id))) {
    available = get_minimum(available, get_unlent_space(server_id));
  }
  return available;
}

Space SpacePool::get_unlent_space(ServerId server_id) const {
  const uint64_t capacity_bytes = record_.server_capacity_bytes(static_cast<int>(server_id));
  Space unlent = make_capacity(capacity_bytes == 0 ? UINT64_MAX : capacity_bytes);
  for (int shard_id = 0; shard_id < cluster_map_.shards_size(); ++shard_id) {
    if (is_hosted_on(cluster_map_.shards(shard_id), server_id)) {
      unlent = unlent - get_allowance(shard_id);
    }
  }
  return unlent;
}

}  // namespace epochfs::server
