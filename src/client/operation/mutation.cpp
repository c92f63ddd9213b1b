#include "client/operation/mutation.h"

#include <algorithm>

#include "base/check.h"
#include "client/operation/privileges.h"
#include "client/operation/space_plan.h"
#include "model/hot_object.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

void release_reservations(Session& session, Inode& inode, const ByteRange& range) {
  SpacePlan plan(session.blocks, inode);
  plan.add_removal(range);
  plan.update_pages(session.grants);
  plan.update_status();
}

}  // namespace

Mutation::Mutation(Session& session, const LeaseCheck& check, std::span<const ShardCost> costs)
    : session_(session),
      epoch_(check.must_wait_for_commit()
                 ? session.pipeline.begin_pending_mutation()
                 : session.pipeline.begin_mutation(check.is_edge_backed(),
                                                   check.must_wait_for_save())),
      start_time_(check.get_start_time()),
      time_ns_(session.context.clock.take_timestamp(start_time_)) {
  if (check.must_wait_for_save()) {
    pending_changes_ = PendingMutations::Changes{.awaits_save = !check.must_wait_for_commit()};
    pending_changes_->watched_file_id = check.get_watched_file_id();
  }
  if (check.lacks_pin()) {
    session_.recalls.record_unpinned_mutation(epoch_.get_accepted_sequence());
  }
  for (const ShardCost& cost : costs) {
    session_.grants.charge_grant(cost.shard_id, cost.space, epoch_);
  }
}

Mutation::~Mutation() { session_.pipeline.end_mutation(); }

std::shared_ptr<CommitWait> Mutation::start_commit() {
  // A mutation beneath a changed directory must check its ancestors again, and wait.
  session_.cache.advance_pin_generation();
  for (const KeyRange& range : pending_changes_.value().keys) {
    if (const Inode* inode = session_.cache.find_inode(range.begin.inode_id);
        inode != nullptr && inode->page_reservation) {
      pending_changes_.value().reserved_file_ids.insert(inode->inode_id);
    }
  }
  return session_.pending_mutations.add_mutation(epoch_.get_accepted_sequence(),
                                                 std::move(pending_changes_.value()));
}

void Mutation::record_changed_keys(const KeyRange& range) {
  if (pending_changes_ && std::ranges::none_of(pending_changes_->keys, [&](const KeyRange& keys) {
        return keys.contains(range);
      })) {
    pending_changes_->keys.push_back(range);
  }
}

Inode& Mutation::create_inode(InodeId inode_id, proto::Access access) {
  record_changed_keys(make_object_range(inode_id));
  Inode& inode = session_.cache.create_inode(inode_id);
  inode.access = std::move(access);
  inode.status.set_access_time_ns(time_ns_);
  session_.cache.update_access_bytes(inode);
  epoch_.record_creation(inode);
  change_content(inode);
  return inode;
}

void Mutation::add_link(Inode& parent, const EntryName& name, Inode& child) {
  auto& parent_ids = *child.access.mutable_parent_ids();
  parent_ids.Add(parent.inode_id);
  std::rotate(std::upper_bound(parent_ids.begin(), parent_ids.end() - 1, parent.inode_id),
              parent_ids.end() - 1, parent_ids.end());
  change_entry(parent, name, child, true);
  session_.record_path(child.inode_id, {parent.inode_id, name.position});
  if (awaits_commit() && should_end_edge_backing(child)) {
    end_edge_backing(child);
  }
}

// Other offices may need whatever appears in a shared directory. Only a file that is being written
// keeps its edge backing there.
bool Mutation::should_end_edge_backing(const Inode& child) const {
  const bool is_new = child.creation_sequence == epoch_.get_accepted_sequence();
  if (child.is_directory()) {
    return is_new && session_.sharing.is_shared(child.inode_id, start_time_);
  }
  return child.access.type() != proto::FILE_TYPE_REGULAR || (!is_new && !child.page_reservation);
}

// A separate request could be lost in a cut that follows the commit.
void Mutation::end_edge_backing(Inode& inode) {
  const KeyRange range = make_object_range(inode.inode_id);
  epoch_.record_change(inode).ends_edge_backing = true;
  session_.cache.limit_leases(range, proto::LEASE_MODE_EXCLUSIVE);
  session_.acquirer.add_barrier({.range = range,
                                 .limit = proto::LEASE_MODE_EXCLUSIVE,
                                 .sequence = epoch_.get_accepted_sequence()});
}

void Mutation::remove_link(Inode& parent, const EntryName& name, Inode& child) {
  auto& parent_ids = *child.access.mutable_parent_ids();
  const auto parent_id = std::lower_bound(parent_ids.begin(), parent_ids.end(), parent.inode_id);
  CHECK(parent_id != parent_ids.end() && *parent_id == parent.inode_id, "inode_id={} parent_id={}",
        child.inode_id, parent.inode_id);
  parent_ids.erase(parent_id);
  change_entry(parent, name, child, false);
  if (child.is_directory() && child.status.entry_count() > 0) {
    session_.cache.advance_pin_generation();
  }
  child.pin_generation = 0;
}

void Mutation::change_entry(Inode& parent, const EntryName& name, Inode& child, bool is_added) {
  const EntryTarget target =
      is_added ? EntryTarget{child.inode_id, child.access.type()} : EntryTarget{};
  epoch_.record_entry_change(parent, name.name, is_added ? 0 : child.inode_id, target);
  session_.cache.set_entry(parent, name, target);
  record_changed_keys(make_key_range(parent.inode_id, name.position));
  if (parent.is_hot) {
    pending_changes_.value().hot_shard_ids.insert(get_shard_id(parent.inode_id));
  } else {
    DirectoryDelta delta;
    delta.count_entry(child.access.type(), is_added ? 1 : -1);
    delta.add_counts_to(parent.status);
    if (awaits_commit()) {
      session_.relinquisher.record_shared_directory_change(parent.inode_id);
    }
  }
  change_content(parent);
  change_access(child);
  session_.record_access_grant(child);
}

void Mutation::destroy_if_unused(Inode& inode) {
  if (inode.is_orphan() && !session_.references.contains(inode.inode_id)) {
    epoch_.record_destruction(inode);
  }
}

void Mutation::report_change(Inode& inode) {
  // The cached status of a hot directory only carries the time of the change to its shard.
  if (!inode.is_hot) {
    record_changed_keys(make_key_range(inode.inode_id, kStatusPosition));
  }
  session_.activity.record_change(inode, start_time_);
  // The number of edge-backed writes to a file says nothing about its directory.
  if (inode.is_directory() || awaits_commit()) {
    session_.sharing.record_change(inode, epoch_.get_accepted_sequence());
  }
  if (inode.last_change_sequence == 0) {
    session_.acquirer.get_prefetcher().record_first_change();
  }
}

void Mutation::change_status(Inode& inode) {
  report_change(inode);
  epoch_.record_change(inode);
  inode.status.set_change_time_ns(time_ns_);
}

void Mutation::change_access(Inode& inode) {
  record_changed_keys(make_key_range(inode.inode_id, kAccessPosition));
  session_.cache.update_access_bytes(inode);
  report_change(inode);
  epoch_.record_access_change(inode);
  inode.status.set_change_time_ns(time_ns_);
}

void Mutation::set_times(Inode& inode, const AttributeChanges& changes) {
  const auto resolve_time = [&](std::optional<int64_t> time_ns, int64_t previous_ns) {
    return time_ns == kCurrentTime ? time_ns_ : time_ns.value_or(previous_ns);
  };
  proto::Status& status = inode.status;
  status.set_access_time_ns(resolve_time(changes.access_time_ns, status.access_time_ns()));
  status.set_modification_time_ns(
      resolve_time(changes.modification_time_ns, status.modification_time_ns()));
}

void Mutation::drop_privileges(Inode& inode, uint32_t mode_bits) {
  if (has_privileges(&inode, mode_bits)) {
    remove_privileges(inode.access, mode_bits);
    change_access(inode);
  }
}

void Mutation::change_content(Inode& inode) {
  change_status(inode);
  inode.status.set_modification_time_ns(time_ns_);
}

void Mutation::change_data(Inode& inode) {
  session_.blocks.begin_change(inode,
                               {session_.context.session_id, epoch_.get_accepted_sequence()});
  change_content(inode);
  inode.status.clear_data_version();
}

void Mutation::resize_file(Inode& inode, uint64_t size_bytes) {
  change_data(inode);
  const uint64_t file_bytes = inode.status.size_bytes();
  const uint64_t last_index = size_bytes / kBlockBytes;
  const uint64_t kept_bytes = std::min<uint64_t>(
      {session_.blocks.get_stored_length(inode, last_index),
       session_.blocks.get_data(inode, last_index).size(), size_bytes % kBlockBytes});
  if (size_bytes < file_bytes) {
    epoch_.record_truncation(inode, size_bytes);
    session_.blocks.truncate_file(inode, size_bytes);
  }
  set_file_size(inode.status, size_bytes);
  // Folding may drop the write that has paid for the kept part of the last block. Writing its last
  // byte again keeps that part stored, so overwriting it needs no space.
  if (size_bytes < file_bytes && kept_bytes != 0 && session_.rights.may_read(inode.access)) {
    const std::string last_byte(
        session_.blocks.get_data(inode, last_index).substr(kept_bytes - 1, 1));
    write_data(inode, (last_index * kBlockBytes) + kept_bytes - 1, last_byte);
  }
  if (size_bytes <= file_bytes) {
    release_reservations(session_, inode, {size_bytes, kMaxFileBytes});
  }
}

void Mutation::punch_range(Inode& inode, const ByteRange& range) {
  if (const BlockRun run = get_covered_blocks(inode.status, range); run.begin < run.end) {
    epoch_.record_punch(inode, run);
    session_.blocks.punch_blocks(inode, run);
    mark_punched(inode.status, range);
    release_reservations(session_, inode, {run.begin * kBlockBytes, run.end * kBlockBytes});
  }
}

void Mutation::write_data(Inode& inode, uint64_t offset, std::string_view data) {
  change_data(inode);
  mark_written(inode.status, {offset, offset + data.size()});
  while (!data.empty()) {
    const uint64_t block_offset = offset % kBlockBytes;
    const std::string_view piece = data.substr(0, kBlockBytes - block_offset);
    session_.blocks.write_block(inode, offset / kBlockBytes, block_offset, piece);
    epoch_.record_write(inode, offset / kBlockBytes, {block_offset, block_offset + piece.size()});
    offset += piece.size();
    data.remove_prefix(piece.size());
  }
}

}  // namespace epochfs::client
