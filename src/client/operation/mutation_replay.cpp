#include "client/operation/mutation_replay.h"

namespace epochfs::client {
namespace {

tl::unexpected<Error> make_unrecorded_error(std::string_view call_name) {
  return make_error(std::errc::io_error,
                    "call={} did not precede the mutation in the attempt that applied it",
                    call_name);
}

}  // namespace

MutationReplay::MutationReplay(const ObjectCache& cache, const LeaseNeedList& needs,
                               bool has_waited)
    : has_waited_(has_waited) {
  for (const LeaseNeed& need : needs) {
    const Key key = need.range.begin;
    const Inode* inode = cache.find_inode(key.inode_id);
    if (inode == nullptr) {
      continue;
    }
    if (inode->has_access && !objects_.contains(key.inode_id)) {
      objects_[key.inode_id] = {inode->access, inode->status};
    }
    if (key.position >= kFirstEntryPosition) {
      inode->entries.visit_entries(key.position, [&](const EntryTable::Entry& entry) {
        if (entry.position == key.position) {
          child_ids_[{key.inode_id, std::string(entry.name)}] = entry.target.child_id;
        }
        return entry.position == key.position;
      });
    }
  }
}

void MutationReplay::record_result(const InodeView& inode, bool is_creation) {
  result_ = {*inode.access, *inode.status};
  mutation_.inode = {inode.inode_id, &result_.access, &result_.status, inode.is_status_leased};
  is_creation_ = is_creation;
}

void MutationReplay::set_commit_wait(SessionId session_id, std::shared_ptr<CommitWait> wait) {
  mutation_.session_id = session_id;
  mutation_.sequence = wait->sequence;
  wait_ = std::move(wait);
}

Result<InodeView> MutationReplay::get_attributes(InodeId inode_id) {
  if (const std::optional<InodeView> changed = peek_attributes(inode_id)) {
    return *changed;
  }
  const auto object = objects_.find(inode_id);
  if (object == objects_.end()) {
    return make_unrecorded_error("get_attributes");
  }
  return InodeView{inode_id, &object->second.access, &object->second.status,
                   /*is_status_leased=*/false};
}

Result<InodeView> MutationReplay::get_access_attributes(InodeId inode_id) {
  return get_attributes(inode_id);
}

Result<const proto::Access*> MutationReplay::get_access(InodeId inode_id) {
  return get_attributes(inode_id).map([](const InodeView& inode) { return inode.access; });
}

Result<InodeView> MutationReplay::look_up_entry(InodeId parent_id, std::string_view name) {
  const auto entry = child_ids_.find({parent_id, std::string(name)});
  if (entry == child_ids_.end()) {
    return make_error(std::errc::no_such_file_or_directory, "name={:?} does not exist", name);
  }
  return get_attributes(entry->second);
}

Result<void> MutationReplay::list_entries(InodeId /*directory_id*/, uint64_t /*first_position*/,
                                          const EntryVisitor& /*visitor*/) {
  return make_unrecorded_error("list_entries");
}

std::optional<InodeView> MutationReplay::peek_attributes(InodeId inode_id) {
  return wait_->has_returned && mutation_.inode && mutation_.inode->inode_id == inode_id
             ? mutation_.inode
             : std::nullopt;
}

Result<std::string> MutationReplay::read_data(InodeId /*inode_id*/, uint64_t /*offset*/,
                                              uint64_t /*size_bytes*/) {
  return make_unrecorded_error("read_data");
}

Result<void> MutationReplay::reserve_pages(InodeId /*inode_id*/, uint64_t /*offset*/,
                                           uint64_t /*size_bytes*/) {
  return make_unrecorded_error("reserve_pages");
}

Result<void> MutationReplay::reserve_write(InodeId /*inode_id*/,
                                           const std::optional<ByteRange>& /*range*/) {
  return make_unrecorded_error("reserve_write");
}

Result<CacheCapacity> MutationReplay::prefetch_data(std::span<const DataRange> /*ranges*/) {
  return make_unrecorded_error("prefetch_data");
}

Result<SpaceUsage> MutationReplay::get_space_usage() {
  return make_unrecorded_error("get_space_usage");
}

// An open that finds its name taken goes on to truncate that file, which is then the mutation.
Result<InodeView> MutationReplay::create_object(InodeId /*parent_id*/, std::string_view name,
                                                const CreateOptions& /*options*/) {
  if (!is_creation_) {
    return make_error(std::errc::file_exists, "name={:?} exists", name);
  }
  return replay_object_mutation();
}

Result<InodeView> MutationReplay::link_object(InodeId /*inode_id*/, InodeId /*parent_id*/,
                                              std::string_view /*name*/) {
  return replay_object_mutation();
}

Result<void> MutationReplay::unlink_file(InodeId /*parent_id*/, std::string_view /*name*/) {
  return replay_mutation();
}

Result<void> MutationReplay::remove_directory(InodeId /*parent_id*/, std::string_view /*name*/) {
  return replay_mutation();
}

Result<void> MutationReplay::rename_entry(InodeId /*source_parent_id*/,
                                          std::string_view /*source_name*/,
                                          InodeId /*target_parent_id*/,
                                          std::string_view /*target_name*/, RenameMode /*mode*/) {
  return replay_mutation();
}

Result<InodeView> MutationReplay::set_attributes(InodeId /*inode_id*/,
                                                 const AttributeChanges& /*changes*/) {
  return replay_object_mutation();
}

Result<uint64_t> MutationReplay::write_data(InodeId /*inode_id*/, uint64_t /*offset*/,
                                            std::string_view /*data*/,
                                            const WriteOptions& /*options*/) {
  return replay_mutation().map([this] { return mutation_.write_offset; });
}

Result<void> MutationReplay::allocate_range(InodeId /*inode_id*/, uint64_t /*offset*/,
                                            uint64_t /*size_bytes*/,
                                            const AllocationOptions& /*options*/) {
  return replay_mutation();
}

Result<std::optional<FileLock>> MutationReplay::lock_range(const FileLock& /*lock*/,
                                                           LockAction /*action*/) {
  return make_unrecorded_error("lock_range");
}

Result<void> MutationReplay::save_mutations() { return make_unrecorded_error("save_mutations"); }

Result<void> MutationReplay::flush_mutations() { return make_unrecorded_error("flush_mutations"); }

Result<void> MutationReplay::replay_mutation() {
  wait_->has_returned = true;
  return {};
}

Result<InodeView> MutationReplay::replay_object_mutation() {
  if (!mutation_.inode) {
    return make_unrecorded_error("a mutation that returns attributes");
  }
  return replay_mutation().map([this] { return *mutation_.inode; });
}

}  // namespace epochfs::client
