#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "model/space.h"
#include "server/shard_context.h"
#include "server/space/space_accounts.h"

namespace epochfs::server {

// A shard's exchanges with the pool, one at a time. Each reports what the shard has returned and
// the capacities of its servers, and borrows.
class PoolClient {
 public:
  // What the shard asks to borrow in addition to its allowance.
  struct Demand {
    Space required;
    Space desired;
  };

  PoolClient(ShardContext& context, SpaceAccounts& accounts, Task on_exchange_completed)
      : context_(context),
        accounts_(accounts),
        on_exchange_completed_(std::move(on_exchange_completed)) {}

  // Returns the number of the next exchange to start, and makes it due.
  uint64_t request_exchange() { return requested_number_ = started_number_ + 1; }
  [[nodiscard]] bool is_completed(uint64_t exchange_number) const {
    return exchange_number <= completed_number_;
  }
  [[nodiscard]] bool is_exchange_due() const {
    return call_ == nullptr && requested_number_ > started_number_;
  }
  // Whether no exchange is due or running.
  [[nodiscard]] bool is_idle() const { return is_completed(requested_number_); }
  // Requires is_exchange_due().
  void start_exchange(const Demand& demand);

  void set_server_capacities(const std::vector<uint64_t>& capacity_bytes);
  void set_disk_headroom(uint64_t headroom_bytes);
  // What the pool could lend at the last exchange.
  [[nodiscard]] Space get_available_space() const { return decode_space(last_reply_.available()); }
  [[nodiscard]] bool should_reclaim() const { return last_reply_.should_reclaim(); }
  [[nodiscard]] const auto& get_creation_shard_ids() const {
    return last_reply_.creation_shard_ids();
  }
  // What the pool had lent to `shard_id` at the last exchange.
  [[nodiscard]] Space get_allowance(ShardId shard_id) const;

 private:
  ShardContext& context_;
  SpaceAccounts& accounts_;
  Task on_exchange_completed_;
  std::vector<uint64_t> server_capacity_bytes_;
  uint64_t disk_headroom_bytes_ = UINT64_MAX;
  proto::AllowanceReply last_reply_;
  uint64_t requested_number_ = 0;
  uint64_t started_number_ = 0;
  uint64_t completed_number_ = 0;
  std::unique_ptr<PeerCall> call_;
};

}  // namespace epochfs::server
