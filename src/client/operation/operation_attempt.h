#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "client/operation.h"
#include "client/operation/condition_queues.h"
#include "client/operation/discarded_changes.h"
#include "client/operation/lease_check.h"
#include "client/operation/mutation.h"
#include "client/operation/operation_state.h"
#include "client/session.h"

namespace epochfs::client {

// The state of the client that decides whether calls may proceed.
struct ClientGate {
  Session* session = nullptr;       // Null while no session is usable.
  std::optional<Error> call_error;  // Fails every call.
  // Until it is acknowledged, it fails mutations, saves, and the reads that it affects.
  std::optional<DiscardedChanges> discarded_changes;
  bool is_shutting_down = false;  // Fails mutations.

  [[nodiscard]] Result<void> check_nothing_discarded() const {
    return discarded_changes ? discarded_changes->get_error() : Result<void>();
  }
};

// One attempt of an operation. Its methods are grouped in read_calls.cpp, namespace_calls.cpp,
// file_calls.cpp and data_calls.cpp.
class OperationAttempt final : public Operation {
 public:
  OperationAttempt(const ClientGate& gate, ConditionQueues& conditions, OperationState& state,
                   bool has_waited);

  // Whether a call failed with kWouldBlock.
  [[nodiscard]] bool is_waiting() const { return is_waiting_; }
  // Requests the leases that the calls lacked.
  void request_leases(uint64_t priority);
  // Adds `waiter` to the queue of each event that the attempt waits for. Call it last.
  void enqueue_waiter(const std::shared_ptr<Waiter>& waiter);

  [[nodiscard]] bool has_waited() const override { return has_waited_; }
  [[nodiscard]] bool depends_on_other_clients() const override { return depends_on_other_clients_; }
  [[nodiscard]] bool is_waiting_for_space() const override { return is_waiting_ && lacks_space_; }
  [[nodiscard]] const PendingMutation* get_pending_mutation() const override {
    return state_.replay ? state_.replay->get_pending_mutation() : nullptr;
  }
  void set_status_lease_optional(bool is_optional) override {
    is_status_lease_optional_ = is_optional;
  }
  void require_save() override { is_save_required_ = true; }
  [[nodiscard]] bool has_listed_snapshot() const override { return has_listed_snapshot_; }
  void set_entry_check(const EntryCheck& check) override { entry_check_ = check; }
  Result<InodeView> get_attributes(InodeId inode_id) override;
  Result<InodeView> get_access_attributes(InodeId inode_id) override;
  Result<const proto::Access*> get_access(InodeId inode_id) override;
  Result<void> authorize_access(InodeId inode_id, uint32_t mask) override;
  Result<InodeView> look_up_entry(InodeId parent_id, std::string_view name) override;
  Result<void> list_entries(InodeId directory_id, uint64_t first_position,
                            const EntryVisitor& visitor) override;
  std::optional<InodeView> peek_attributes(InodeId inode_id) override;
  Result<std::string> read_data(InodeId inode_id, uint64_t offset, uint64_t size_bytes) override;
  Result<std::vector<uint64_t>> list_stored_blocks(InodeId inode_id, uint64_t first_index,
                                                   uint32_t block_count) override;
  Result<void> reserve_pages(InodeId inode_id, uint64_t offset, uint64_t size_bytes) override;
  Result<void> reserve_write(InodeId inode_id, const std::optional<ByteRange>& range) override;
  Result<CacheCapacity> prefetch_data(std::span<const DataRange> ranges) override;
  Result<SpaceUsage> get_space_usage() override;
  Result<InodeView> create_object(InodeId parent_id, std::string_view name,
                                  const CreateOptions& options) override;
  Result<InodeView> link_object(InodeId inode_id, InodeId parent_id,
                                std::string_view name) override;
  Result<void> unlink_file(InodeId parent_id, std::string_view name) override;
  Result<void> remove_directory(InodeId parent_id, std::string_view name) override;
  Result<void> rename_entry(InodeId source_parent_id, std::string_view source_name,
                            InodeId target_parent_id, std::string_view target_name,
                            RenameMode mode) override;
  Result<InodeView> set_attributes(InodeId inode_id, const AttributeChanges& changes) override;
  Result<uint64_t> write_data(InodeId inode_id, uint64_t offset, std::string_view data,
                              const WriteOptions& options) override;
  Result<void> allocate_range(InodeId inode_id, uint64_t offset, uint64_t size_bytes,
                              const AllocationOptions& options) override;
  Result<std::optional<FileLock>> lock_range(const FileLock& lock, LockAction action) override;
  tl::unexpected<Error> wait_for_lock_reclaim() override;
  Result<void> update_watchers(std::span<const InodeId> inode_ids) override;
  Result<void> save_mutations() override;
  Result<void> flush_mutations() override;

 private:
  // Removes the denied lease requests of the previous attempt from the state.
  void take_lease_denial();
  // Marks the attempt as waiting, unless a request that it waited for has failed.
  tl::unexpected<Error> wait_for_retry();
  // The same, for an event other than the end of a request in the state.
  tl::unexpected<Error> wait_in_queue(WaitQueue& queue);
  // Each starts a call, and fails unless the client can serve it now.
  Result<LeaseCheck> begin_read();
  // `file_id` names the changed object if it may have reserved pages.
  Result<LeaseCheck> begin_write(InodeId file_id = 0, bool is_write_back = false);
  Result<void> wait_for_leases(const LeaseCheck& check);
  // Succeeds once the grants cover `costs`, which must name distinct shards. After a refusal it
  // waits until the UpperCache has released the space of its pages, unless
  // `may_block_page_release`.
  Result<void> wait_for_space(std::span<const ShardCost> costs,
                              bool may_block_page_release = false);
  // Succeeds once the reserved pages of the file, if any, can still be written back after its size
  // has changed to `size_bytes`.
  Result<void> adjust_page_reservation(Inode& inode, uint64_t size_bytes,
                                       bool is_truncation = false);
  // Like wait_for_blocks, for the partial blocks of a write.
  Result<void> wait_for_written_blocks(Inode& inode, std::span<const BlockRun> runs);
  // Succeeds once the result has the lengths of `run`. A call may ask for only one run.
  Result<const StoredLengthQuery*> wait_for_stored_lengths(const Inode& inode, const BlockRun& run,
                                                           bool must_be_exact = false);
  // Returns the most that the file's reservation needs once the data of `range` is removed.
  Result<uint64_t> get_remaining_reservation(const Inode& inode, const ByteRange& range);
  // Succeeds once the blocks in `runs` are in memory. A call must name all its blocks at once, or
  // they could keep evicting each other.
  Result<void> wait_for_blocks(Inode& inode, std::span<const BlockRun> runs);
  // Prefetches `ranges`, whose attributes are leased, and keeps the requests in the state.
  void request_ranges(std::span<const DataRange> ranges);
  Result<void> wait_for_sequence(bool (EpochPipeline::*request_sequence)(Sequence),
                                 std::map<Sequence, WaitQueue>& queues);

  // These bracket the changes of a call. Each finish_mutation returns its argument, or waits for
  // the commit of a pending mutation.
  Mutation begin_mutation(LeaseCheck check, std::span<const ShardCost> costs = {});
  Result<void> finish_mutation(Mutation& mutation);
  Result<InodeView> finish_mutation(Mutation& mutation, const Inode& inode,
                                    bool is_creation = false);
  Result<uint64_t> finish_mutation(Mutation& mutation, uint64_t write_offset);

  // The caller has checked the leases on the records that it will use.
  Result<Inode*> get_inode(InodeId inode_id);
  Result<Inode*> get_directory(InodeId inode_id);
  Result<Inode*> get_regular_file(InodeId inode_id);
  // Reports the file to ActiveReads if the operation has just waited for a lease.
  void start_active_read(const LeaseCheck& check, InodeId inode_id);
  Result<InodeView> read_attributes(LeaseCheck& check, InodeId inode_id, InodeId directory_id,
                                    bool needs_current_status);
  // Returns null if the listing, which continues at `first_key`, must acquire the lease.
  Result<const ListingSnapshot*> wait_for_listing_snapshot(const LeaseCheck& check, Key first_key);
  // Requires the leases for changing the name. Returns its target as soon as that is known, so
  // that the call can fail without them or name further leases.
  Result<EntryTarget> prepare_entry_change(LeaseCheck& check, InodeId parent_id,
                                           const EntryName& name, bool is_adding);
  Result<EntryTarget> read_entry(const LeaseCheck& check, InodeId parent_id, const EntryName& name);
  Result<void> remove_entry(InodeId parent_id, std::string_view name, bool is_directory_expected);
  // Succeeds once `child` has no reserved pages that the removal of its link in `parent_id` could
  // leave beneath a closed directory, where the servers would reject their write-back.
  Result<void> wait_for_reachable_pages(const LeaseCheck& check, const Inode& child,
                                        InodeId parent_id);
  // `child` is null for an absent name; see ChangedEntry.
  Result<void> run_entry_check(InodeId parent_id, std::string_view name, const Inode* child,
                               InodeId new_parent_id);

  const ClientGate& gate_;
  ConditionQueues& conditions_;
  Session* session_;
  OperationState& state_;
  std::optional<Error> request_error_;
  absl::InlinedVector<WaitQueue*, 2> wait_queues_;
  EntryCheck entry_check_;
  bool has_waited_;
  bool depends_on_other_clients_ = false;
  bool lacks_space_ = false;
  bool is_waiting_ = false;
  bool has_mutated_ = false;
  bool is_status_lease_optional_ = false;
  bool is_save_required_ = false;
  bool has_listed_snapshot_ = false;
};

// Fails with EFBIG if the range ends after kMaxFileBytes.
[[nodiscard]] Result<void> check_file_range(uint64_t offset, uint64_t size_bytes);

[[nodiscard]] inline InodeView make_view(const Inode& inode) {
  return {inode.inode_id, &inode.access, &inode.status, /*is_status_leased=*/!inode.is_hot};
}

}  // namespace epochfs::client
