#include "server/space/pool_client.h"

#include <bit>
#include <utility>

namespace epochfs::server {

void PoolClient::start_exchange(const Demand& demand) {
  ++started_number_;
  proto::PeerRequest peer_request;
  proto::AllowanceRequest& request = *peer_request.mutable_allowance();
  request.set_shard_id(context_.get_shard_id());
  *request.mutable_returned_total() = encode_space(accounts_.get_returned_total());
  *request.mutable_required_total() =
      encode_space(accounts_.get_borrowed_total() + demand.required);
  *request.mutable_desired_total() = encode_space(accounts_.get_borrowed_total() + demand.desired);
  request.mutable_server_capacity_bytes()->Assign(server_capacity_bytes_.begin(),
                                                  server_capacity_bytes_.end());
  request.set_disk_headroom_bytes(disk_headroom_bytes_);
  call_ = context_.call_shard(
      kRootShardId, std::move(peer_request), [this](const proto::PeerReply& reply) {
        call_.reset();
        completed_number_ = started_number_;
        accounts_.raise_borrowed_total(decode_space(reply.allowance().lent_total()));
        last_reply_ = reply.allowance();
        on_exchange_completed_();
      });
}

Space PoolClient::get_allowance(ShardId shard_id) const {
  return std::cmp_less(shard_id, last_reply_.allowances_size())
             ? decode_space(last_reply_.allowances(static_cast<int>(shard_id)))
             : Space{};
}

void PoolClient::set_server_capacities(const std::vector<uint64_t>& capacity_bytes) {
  if (server_capacity_bytes_ != capacity_bytes) {
    server_capacity_bytes_ = capacity_bytes;
    request_exchange();
  }
}

// The pool only compares orders of magnitude, so a small change does not cause an exchange.
void PoolClient::set_disk_headroom(uint64_t headroom_bytes) {
  if (std::bit_width(std::exchange(disk_headroom_bytes_, headroom_bytes)) !=
      std::bit_width(headroom_bytes)) {
    request_exchange();
  }
}

}  // namespace epochfs::server
