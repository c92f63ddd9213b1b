#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <utility>

#include "client/operation/exposed_ancestors.h"
#include "client/operation/extended_attributes.h"
#include "client/operation/former_ancestors.h"
#include "client/operation/mutation.h"
#include "client/operation/operation_attempt.h"
#include "model/limits.h"
#include "model/name.h"

namespace epochfs::client {
namespace {

constexpr uint32_t kSetGroupIdBit = 02000;

tl::unexpected<Error> make_absent_error(std::string_view name) {
  return make_error(std::errc::no_such_file_or_directory, "name={:?} does not exist", name);
}

tl::unexpected<Error> make_exists_error(std::string_view name) {
  return make_error(std::errc::file_exists, "name={:?} exists", name);
}

bool is_directory(const EntryTarget& target) {
  return target.child_type == proto::FILE_TYPE_DIRECTORY;
}

Result<void> check_removable_type(const EntryTarget& target, bool is_directory_expected) {
  if (is_directory(target) == is_directory_expected) {
    return {};
  }
  return make_error(is_directory_expected ? std::errc::not_a_directory : std::errc::is_a_directory,
                    "inode_id={} is {}a directory", target.child_id,
                    is_directory_expected ? "not " : "");
}

Result<void> check_empty(const Inode& inode) {
  if (inode.status.entry_count() > 0) {
    return make_error(std::errc::directory_not_empty, "inode_id={} has entry_count={}",
                      inode.inode_id, inode.status.entry_count());
  }
  return {};
}

// Whether `ancestor_id` is `directory_id` or above it. The directory's ancestors must be pinned.
bool is_ancestor(const ObjectCache& cache, InodeId ancestor_id, InodeId directory_id) {
  for (const Inode* inode = cache.find_inode(directory_id); inode != nullptr;
       inode = cache.find_inode(inode->get_parent_id())) {
    if (inode->inode_id == ancestor_id) {
      return true;
    }
  }
  return false;
}

// `access` has the group that it inherits from `parent`, if any.
Result<void> authorize_creation(CredentialRights rights, const proto::Access& parent,
                                const proto::Access& access) {
  RETURN_IF_ERROR(rights.authorize_entry_change(parent));
  if (!rights.has_group(access.group_id()) && !is_set_group_id_directory(parent)) {
    return make_error(std::errc::operation_not_permitted, "group_id={} is not in the credential",
                      access.group_id());
  }
  return rights.authorize_update({.after = access});
}

Result<void> authorize_removal(CredentialRights rights, const Inode& parent, const Inode& child) {
  // Shards that were restored from different copies can disagree.
  if (!std::ranges::binary_search(child.access.parent_ids(), parent.inode_id)) {
    return make_error(std::errc::io_error,
                      "inode_id={} lacks the link to parent_id={}; run `epochfs fsck`",
                      child.inode_id, parent.inode_id);
  }
  RETURN_IF_ERROR(rights.authorize_entry_change(parent.access));
  if (rights.must_own_removed_child(parent.access) && !rights.is_owner(child.access)) {
    return make_error(std::errc::operation_not_permitted,
                      "only its owner may remove inode_id={} from a sticky directory",
                      child.inode_id);
  }
  return {};
}

Result<void> authorize_rename(CredentialRights rights, const Inode& source_parent,
                              const Inode& target_parent, const Inode& moved) {
  RETURN_IF_ERROR(authorize_removal(rights, source_parent, moved));
  RETURN_IF_ERROR(rights.authorize_entry_change(target_parent.access));
  return &source_parent == &target_parent ? Result<void>() : rights.authorize_move(moved.access);
}

void finish_removal(const Session& session, Mutation& mutation, const Inode& parent, Inode& child) {
  // No other session can have opened an object whose creation has not been sent.
  if (child.is_orphan() &&
      child.creation_sequence <= session.pipeline.get_backlog().get_sent_sequence()) {
    record_former_ancestors(session.cache, parent, child.access);
    if (!child.access.former_ancestors().empty()) {
      mutation.change_access(child);  // They count toward the size of the epoch.
    }
  }
  mutation.destroy_if_unused(child);
}

Result<proto::Access> build_access(const CreateOptions& options) {
  if (options.type == proto::FILE_TYPE_UNSPECIFIED || !proto::FileType_IsValid(options.type)) {
    return make_error(std::errc::invalid_argument, "type={} is not a file type",
                      static_cast<int>(options.type));
  }
  proto::Access access;
  access.set_type(options.type);
  access.set_mode(options.mode & kModeMask);
  access.set_user_id(options.user_id);
  access.set_group_id(options.group_id);
  if (options.type == proto::FILE_TYPE_SYMLINK) {
    const size_t size_bytes = options.symlink_target.size();
    if (size_bytes == 0 || size_bytes > kMaxSymlinkTargetBytes) {
      return make_error(
          size_bytes == 0 ? std::errc::no_such_file_or_directory : std::errc::filename_too_long,
          "symlink_target has {} bytes, outside 1 to {}", size_bytes, kMaxSymlinkTargetBytes);
    }
    access.set_symlink_target(std::string(options.symlink_target));
  }
  if (options.type == proto::FILE_TYPE_CHARACTER_DEVICE ||
      options.type == proto::FILE_TYPE_BLOCK_DEVICE) {
    access.set_device_number(options.device_number);
  }
  for (const proto::ExtendedAttribute& attribute : options.extended_attributes) {
    RETURN_IF_ERROR(change_extended_attribute({attribute.name(), attribute.value()}, access));
  }
  return access;
}

void inherit_group(const proto::Access& parent, proto::Access& child) {
  if ((parent.mode() & kSetGroupIdBit) != 0) {
    child.set_group_id(parent.group_id());
    if (child.type() == proto::FILE_TYPE_DIRECTORY) {
      child.set_mode(child.mode() | kSetGroupIdBit);
    }
  }
}

}  // namespace

Result<EntryTarget> OperationAttempt::prepare_entry_change(LeaseCheck& check, InodeId parent_id,
                                                           const EntryName& name, bool is_adding) {
  RETURN_IF_ERROR(validate_name(name.name));
  check.require_entry_change(parent_id, name, is_adding);
  return read_entry(check, parent_id, name);
}

Result<EntryTarget> OperationAttempt::read_entry(const LeaseCheck& check, InodeId parent_id,
                                                 const EntryName& name) {
  // `check` has looked for pending mutations only on the keys whose leases suffice for the change.
  const auto is_usable = [&](uint64_t position) {
    return is_readable(session_->cache.get_mode({parent_id, position})) &&
           !session_->pending_mutations.is_blocked(make_key_range(parent_id, position));
  };
  if (!check.is_satisfied() &&
      (check.is_blocked() || !is_usable(name.position) || !is_usable(kAccessPosition))) {
    return wait_for_retry();
  }
  ASSIGN_OR_RETURN(const Inode* parent, get_directory(parent_id));
  return parent->get_entry(name);
}

Result<InodeView> OperationAttempt::create_object(InodeId parent_id, std::string_view name,
                                                  const CreateOptions& options) {
  ASSIGN_OR_RETURN(proto::Access access, build_access(options));
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const ShardId creation_shard_id = session_->allocator.get_creation_shard_id();
  absl::InlinedVector<ShardCost, 2> costs = {{creation_shard_id, get_object_cost(access)}};
  if (get_shard_id(parent_id) == creation_shard_id) {
    costs.front().space += get_entry_cost(name);
  } else {
    costs.push_back({get_shard_id(parent_id), get_entry_cost(name)});
  }
  for (const ShardCost& cost : costs) {
    session_->grants.prepare_space(cost.shard_id, cost.space);
  }

  const EntryName entry_name = make_entry_name(name);
  ASSIGN_OR_RETURN(const EntryTarget existing, prepare_entry_change(check, parent_id, entry_name,
                                                                    /*is_adding=*/true));
  if (existing.child_id != 0) {
    return make_exists_error(name);
  }
  RETURN_IF_ERROR(wait_for_leases(check));
  const std::optional<InodeId> inode_id = session_->allocator.peek_id(parent_id, options.type);
  if (!inode_id) {
    state_.requests.push_back(session_->allocator.request_ids());
    return wait_for_retry();
  }

  ASSIGN_OR_RETURN(Inode* const parent, get_directory(parent_id));
  inherit_group(parent->access, access);
  RETURN_IF_ERROR(authorize_creation(session_->rights, parent->access, access));
  RETURN_IF_ERROR(wait_for_space(costs));
  session_->allocator.consume_id(parent_id, options.type);
  Mutation mutation = begin_mutation(check, costs);
  Inode& inode = mutation.create_inode(*inode_id, std::move(access));
  mutation.add_link(*parent, entry_name, inode);
  return finish_mutation(mutation, inode, /*is_creation=*/true);
}

Result<InodeView> OperationAttempt::link_object(InodeId inode_id, InodeId parent_id,
                                                std::string_view name) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const EntryName entry_name = make_entry_name(name);
  check.require_object_change(inode_id, true);
  ASSIGN_OR_RETURN(const EntryTarget existing,
                   prepare_entry_change(check, parent_id, entry_name, /*is_adding=*/true));
  if (existing.child_id != 0) {
    return make_exists_error(name);
  }
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode, get_inode(inode_id));
  if (inode->is_directory()) {
    return make_error(std::errc::operation_not_permitted, "inode_id={} is a directory", inode_id);
  }
  if (inode->is_orphan()) {
    return make_error(std::errc::no_such_file_or_directory, "inode_id={} was unlinked", inode_id);
  }
  if (std::cmp_greater_equal(inode->access.parent_ids_size(), kMaxLinkCount)) {
    return make_error(std::errc::too_many_links, "inode_id={} has {} links", inode_id,
                      kMaxLinkCount);
  }
  const std::array<ShardCost, 1> costs = {{{get_shard_id(parent_id), get_entry_cost(name)}}};

  ASSIGN_OR_RETURN(Inode* const parent, get_directory(parent_id));
  RETURN_IF_ERROR(session_->rights.authorize_link(inode->access));
  RETURN_IF_ERROR(session_->rights.authorize_entry_change(parent->access));
  RETURN_IF_ERROR(wait_for_space(costs));
  Mutation mutation = begin_mutation(check, costs);
  mutation.add_link(*parent, entry_name, *inode);
  return finish_mutation(mutation, *inode);
}

Result<void> OperationAttempt::unlink_file(InodeId parent_id, std::string_view name) {
  return remove_entry(parent_id, name, false);
}

Result<void> OperationAttempt::remove_directory(InodeId parent_id, std::string_view name) {
  return remove_entry(parent_id, name, true);
}

Result<void> OperationAttempt::run_entry_check(InodeId parent_id, std::string_view name,
                                               const Inode* child, InodeId new_parent_id) {
  if (!entry_check_) {
    return {};
  }
  return entry_check_({parent_id, name,
                       child == nullptr ? std::nullopt : std::optional(make_view(*child)),
                       new_parent_id});
}

Result<void> OperationAttempt::wait_for_reachable_pages(const LeaseCheck& check, const Inode& child,
                                                        InodeId parent_id) {
  if (!session_->rights.is_restricted() || child.page_reservation == nullptr ||
      child.access.parent_ids_size() != 2 || check.has_other_searchable_link(child, parent_id)) {
    return {};
  }
  // The recall writes the pages back.
  proto::ShardRequest request;
  *request.mutable_relinquish()->add_limits() =
      make_lease(make_object_range(child.inode_id), proto::LEASE_MODE_SHARED);
  state_.lease_needs.needs.clear();
  state_.requests.push_back(session_->requester.send_request(
      std::move(request), {.shard_id = get_shard_id(child.inode_id)},
      [](const Result<proto::ShardReply>&) {}));
  depends_on_other_clients_ = true;
  return wait_for_retry();
}

Result<void> OperationAttempt::remove_entry(InodeId parent_id, std::string_view name,
                                            bool is_directory_expected) {
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const EntryName entry_name = make_entry_name(name);
  ASSIGN_OR_RETURN(const EntryTarget target, prepare_entry_change(check, parent_id, entry_name,
                                                                  /*is_adding=*/false));
  if (target.child_id == 0) {
    return make_absent_error(name);
  }
  RETURN_IF_ERROR(check_removable_type(target, is_directory_expected));
  check.require_object_change(target.child_id, true, parent_id);
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const parent, get_directory(parent_id));
  ASSIGN_OR_RETURN(Inode* const child, get_inode(target.child_id));
  RETURN_IF_ERROR(authorize_removal(session_->rights, *parent, *child));
  RETURN_IF_ERROR(check_empty(*child));
  RETURN_IF_ERROR(wait_for_reachable_pages(check, *child, parent_id));
  RETURN_IF_ERROR(run_entry_check(parent_id, name, child, /*new_parent_id=*/0));

  Mutation mutation = begin_mutation(check);
  mutation.remove_link(*parent, entry_name, *child);
  finish_removal(*session_, mutation, *parent, *child);
  return finish_mutation(mutation);
}

Result<void> OperationAttempt::rename_entry(InodeId source_parent_id, std::string_view source_name,
                                            InodeId target_parent_id, std::string_view target_name,
                                            RenameMode mode) {
  RETURN_IF_ERROR(validate_name(source_name));
  RETURN_IF_ERROR(validate_name(target_name));
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write());
  const EntryName source_entry = make_entry_name(source_name);
  const EntryName target_entry = make_entry_name(target_name);
  check.require_entry_change(source_parent_id, source_entry, /*is_adding=*/false);
  check.require_entry_change(target_parent_id, target_entry, /*is_adding=*/true);
  ASSIGN_OR_RETURN(const EntryTarget source, read_entry(check, source_parent_id, source_entry));
  ASSIGN_OR_RETURN(const EntryTarget target, read_entry(check, target_parent_id, target_entry));
  const bool is_exchange = mode == RenameMode::kExchange;
  if (source.child_id == 0 || (is_exchange && target.child_id == 0)) {
    return make_absent_error(source.child_id == 0 ? source_name : target_name);
  }
  if (mode == RenameMode::kNoReplace && target.child_id != 0) {
    return make_exists_error(target_name);
  }
  if (source.child_id == target.child_id && !entry_check_) {
    return {};
  }
  check.require_object_change(source.child_id, true, source_parent_id);
  if (source.child_id == target.child_id) {
    // Nothing changes, but the kernel moves the dentries that it has found, which may be outdated.
    RETURN_IF_ERROR(wait_for_leases(check));
    ASSIGN_OR_RETURN(const Inode* const child, get_inode(source.child_id));
    RETURN_IF_ERROR(run_entry_check(source_parent_id, source_name, child, target_parent_id));
    return run_entry_check(target_parent_id, target_name, child,
                           is_exchange ? source_parent_id : 0);
  }
  if (target.child_id != 0) {
    check.require_object_change(target.child_id, true, target_parent_id);
  }
  RETURN_IF_ERROR(wait_for_leases(check));

  const ObjectCache& cache = session_->cache;
  if (is_directory(source) && is_ancestor(cache, source.child_id, target_parent_id)) {
    return make_error(std::errc::invalid_argument, "inode_id={} would contain itself",
                      source.child_id);
  }
  if (is_directory(target) && is_ancestor(cache, target.child_id, source_parent_id)) {
    return make_error(is_exchange ? std::errc::invalid_argument : std::errc::directory_not_empty,
                      "inode_id={} contains the source", target.child_id);
  }
  ASSIGN_OR_RETURN(Inode* const source_parent, get_directory(source_parent_id));
  ASSIGN_OR_RETURN(Inode* const target_parent, get_directory(target_parent_id));
  ASSIGN_OR_RETURN(Inode* const moved, get_inode(source.child_id));
  const CredentialRights rights = session_->rights;
  RETURN_IF_ERROR(authorize_rename(rights, *source_parent, *target_parent, *moved));
  Inode* displaced = nullptr;
  absl::InlinedVector<ShardCost, 1> costs;
  if (target.child_id == 0) {
    costs.push_back({get_shard_id(target_parent_id), get_entry_cost(target_name)});
    RETURN_IF_ERROR(wait_for_space(costs));
  } else {
    ASSIGN_OR_RETURN(displaced, get_inode(target.child_id));
    if (is_exchange) {
      RETURN_IF_ERROR(authorize_rename(rights, *target_parent, *source_parent, *displaced));
    } else {
      RETURN_IF_ERROR(authorize_removal(rights, *target_parent, *displaced));
      RETURN_IF_ERROR(check_removable_type(target, is_directory(source)));
      RETURN_IF_ERROR(check_empty(*displaced));
      RETURN_IF_ERROR(wait_for_reachable_pages(check, *displaced, target_parent_id));
    }
  }
  RETURN_IF_ERROR(run_entry_check(source_parent_id, source_name, moved, target_parent_id));
  RETURN_IF_ERROR(run_entry_check(target_parent_id, target_name, displaced,
                                  is_exchange ? source_parent_id : 0));

  if (is_directory(source)) {
    check.record_owner_or_path_change(*moved);
  }
  if (is_exchange && displaced != nullptr && displaced->is_directory()) {
    check.record_owner_or_path_change(*displaced);
  }
  Mutation mutation = begin_mutation(check, costs);
  mutation.remove_link(*source_parent, source_entry, *moved);
  if (displaced != nullptr) {
    mutation.remove_link(*target_parent, target_entry, *displaced);
    if (is_exchange) {
      mutation.add_link(*source_parent, source_entry, *displaced);
      record_exposed_ancestor(*session_, *displaced, target_parent_id);
    }
    finish_removal(*session_, mutation, *target_parent, *displaced);
  }
  mutation.add_link(*target_parent, target_entry, *moved);
  record_exposed_ancestor(*session_, *moved, source_parent_id);
  return finish_mutation(mutation);
}

}  // namespace epochfs::client
