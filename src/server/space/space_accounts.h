#pragma once

#include <cstddef>
#include <map>

#include "model/identifiers.h"
#include "model/space.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The stored space counters of one shard. Each update writes its record.
class SpaceAccounts {
 public:
  struct Grant {
    Space granted_total;
    Space charged_total;
    bool may_free_space = false;

    [[nodiscard]] Space get_unused_space() const { return granted_total - charged_total; }
  };

  explicit SpaceAccounts(storage::RecordStore& records);

  [[nodiscard]] Space get_used_space() const { return used_; }
  // The used space that counts against the allowance, which is space on each of the shard's
  // servers.
  [[nodiscard]] Space get_charged_space() const { return used_ - Space{saved_bytes_}; }
  // See get_saved_bytes. It is not stored.
  void set_saved_bytes(uint64_t saved_bytes) { saved_bytes_ = saved_bytes; }
  // The sum of the unused grants.
  [[nodiscard]] Space get_granted_space() const { return granted_; }
  // The part of the allowance that is neither used nor granted.
  [[nodiscard]] Space get_free_space() const {
    return borrowed_total_ - returned_total_ - get_charged_space() - granted_;
  }
  // By how much the used and granted space exceeds the allowance; see kStoreOverdraftBytes.
  [[nodiscard]] Space get_overdrawn_space() const {
    return {(get_charged_space() + granted_ - (borrowed_total_ - returned_total_)).bytes, 0};
  }
  [[nodiscard]] uint64_t get_overdraft_bytes() const { return overdraft_bytes_; }
  [[nodiscard]] Space get_borrowed_total() const { return borrowed_total_; }
  [[nodiscard]] Space get_returned_total() const { return returned_total_; }
  [[nodiscard]] Grant get_grant(SessionId session_id) const;
  [[nodiscard]] const std::map<SessionId, Grant>& get_grants() const { return grants_; }
  // Counts the sessions whose granted total is not 0.
  [[nodiscard]] size_t get_grantee_count() const { return grantee_count_; }

  void update_usage(const Space& added, const Space& removed);
  void raise_borrowed_total(const Space& borrowed_total);
  void return_free_space();
  void set_overdraft_bytes(uint64_t overdraft_bytes);
  // Adds to the session's totals.
  void update_grant(SessionId session_id, const Space& granted, const Space& charged);
  void add_writer(SessionId session_id);
  void erase_grant(SessionId session_id);

 private:
  void store_shard_record();
  void store_grant(SessionId session_id, const Grant& grant);

  storage::RecordStore& records_;
  Space used_;
  uint64_t saved_bytes_ = 0;
  Space granted_;
  Space borrowed_total_;
  Space returned_total_;
  uint64_t overdraft_bytes_ = 0;  // See proto::ShardSpaceRecord.
  std::map<SessionId, Grant> grants_;
  size_t grantee_count_ = 0;
};

}  // namespace epochfs::server
