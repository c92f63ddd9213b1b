#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>
#include <utility>

#include "client/cache/lease_needs.h"
#include "client/cache/object_cache.h"
#include "client/epoch/pending_mutations.h"
#include "client/operation.h"

namespace epochfs::client {

// The last attempt of an operation whose mutation had to wait for its commit. It answers the calls
// of the attempt that applied the mutation from copies, and so works after a recall and without a
// session. A call that this attempt did not make fails.
class MutationReplay final : public Operation {
 public:
  // Copies the records that `needs` name. Call it before the mutation is applied.
  MutationReplay(const ObjectCache& cache, const LeaseNeedList& needs, bool has_waited);

  // Each stores what the call of the mutation returns.
  void record_result(const InodeView& inode, bool is_creation);
  void record_result(uint64_t write_offset) { mutation_.write_offset = write_offset; }
  void set_commit_wait(SessionId session_id, std::shared_ptr<CommitWait> wait);
  [[nodiscard]] CommitWait& get_commit_wait() { return *wait_; }

  // Like every other answer, that of the attempt which applied the mutation.
  [[nodiscard]] bool has_waited() const override { return has_waited_; }
  [[nodiscard]] bool depends_on_other_clients() const override { return false; }
  [[nodiscard]] const PendingMutation* get_pending_mutation() const override { return &mutation_; }
  Result<InodeView> get_attributes(InodeId inode_id) override;
  Result<InodeView> get_access_attributes(InodeId inode_id) override;
  Result<const proto::Access*> get_access(InodeId inode_id) override;
  Result<InodeView> look_up_entry(InodeId parent_id, std::string_view name) override;
  Result<void> list_entries(InodeId directory_id, uint64_t first_position,
                            const EntryVisitor& visitor) override;
  std::optional<InodeView> peek_attributes(InodeId inode_id) override;
  Result<std::string> read_data(InodeId inode_id, uint64_t offset, uint64_t size_bytes) override;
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
  Result<void> save_mutations() override;
  Result<void> flush_mutations() override;

 private:
  struct Records {
    proto::Access access;
    proto::Status status;
  };

  // Each returns the result of the mutation.
  Result<void> replay_mutation();
  Result<InodeView> replay_object_mutation();

  absl::btree_map<InodeId, Records> objects_;
  absl::btree_map<std::pair<InodeId, std::string>, InodeId> child_ids_;
  Records result_;
  PendingMutation mutation_;
  std::shared_ptr<CommitWait> wait_;
  bool has_waited_;
  bool is_creation_ = false;
};

}  // namespace epochfs::client
