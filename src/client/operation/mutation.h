#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "client/operation.h"
#include "client/operation/lease_check.h"
#include "client/session.h"
#include "model/file_allocation.h"

namespace epochfs::client {

// Applies one validated mutation to the cache and records it in the open epoch. The caller holds
// the exclusive leases and the grants, so nothing here can fail.
class Mutation {
 public:
  Mutation(Session& session, const LeaseCheck& check, std::span<const ShardCost> costs = {});
  Mutation(const Mutation&) = delete;
  Mutation& operator=(const Mutation&) = delete;
  ~Mutation();

  // Starts the commit of a mutation whose check required that. Call it after the last change.
  [[nodiscard]] std::shared_ptr<CommitWait> start_commit();

  // Returns a new object that has no entry yet.
  Inode& create_inode(InodeId inode_id, proto::Access access);
  // Each updates the entry, the child's parents, and the counts and times of both objects.
  void add_link(Inode& parent, const EntryName& name, Inode& child);
  void remove_link(Inode& parent, const EntryName& name, Inode& child);
  // Destroys the object if it has neither an entry nor a reference.
  void destroy_if_unused(Inode& inode);

  // Each sets the change time. Call change_access after modifying inode.access.
  void change_status(Inode& inode);
  void change_access(Inode& inode);
  // Applies the access and modification times of `changes`. Requires change_status.
  void set_times(Inode& inode, const AttributeChanges& changes);
  // Applies remove_privileges. Changes nothing unless has_privileges holds.
  void drop_privileges(Inode& inode, uint32_t mode_bits);
  // Each sets the modification time too. The blocks that a write covers in part must be loaded.
  void change_content(Inode& inode);
  // Precedes a change of a regular file's data or size, and implies change_content.
  void change_data(Inode& inode);
  void resize_file(Inode& inode, uint64_t size_bytes);
  void write_data(Inode& inode, uint64_t offset, std::string_view data);
  // Removes the blocks that `range` covers entirely. Requires change_content.
  void punch_range(Inode& inode, const ByteRange& range);

 private:
  [[nodiscard]] bool awaits_commit() const {
    return pending_changes_ && !pending_changes_->awaits_save;
  }
  // Tells the components that adapt to the workload. Call it before the epoch records the change.
  [[nodiscard]] bool should_end_edge_backing(const Inode& child) const;
  void end_edge_backing(Inode& inode);
  void report_change(Inode& inode);
  void record_changed_keys(const KeyRange& range);
  void change_entry(Inode& parent, const EntryName& name, Inode& child, bool is_added);

  Session& session_;
  OpenEpoch& epoch_;
  TimePoint start_time_;
  int64_t time_ns_;
  std::optional<PendingMutations::Changes> pending_changes_;
};

}  // namespace epochfs::client
