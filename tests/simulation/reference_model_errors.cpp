// Decides which calls must fail in the state of the model, and which may.
#include <algorithm>
#include <initializer_list>
#include <utility>

#include "simulation/reference_model.h"

namespace epochfs {
namespace {

using std::errc;

constexpr auto kStale = static_cast<errc>(ESTALE);

std::set<errc> collect_errors(std::initializer_list<std::pair<bool, errc>> conditions) {
  std::set<errc> errors;
  for (const auto& [is_met, error] : conditions) {
    if (is_met) {
      errors.insert(error);
    }
  }
  return errors;
}

bool can_add_usage(const FileSystemCall& call) {
  if (call.kind == CallKind::kSetAttributes) {
    return call.changes.extended_attribute && call.changes.extended_attribute->value;
  }
  return call.is_mutation() && call.kind != CallKind::kUnlink &&
         call.kind != CallKind::kRemoveDirectory;
}

bool removes_absent_attribute(const client::AttributeChanges& changes,
                              const proto::Access& access) {
  const auto& change = changes.extended_attribute;
  return change && !change->value &&
         std::ranges::none_of(access.extended_attributes(), [&](const auto& attribute) {
           return attribute.name() == change->name;
         });
}

}  // namespace

ReferenceModel::ErrorSet ReferenceModel::get_required_errors(const FileSystemCall& call) const {
  if (!objects_.contains(call.inode_id) ||
      (call.other_id != 0 && !objects_.contains(call.other_id))) {
    // A directory that does not exist may also answer as a removed one.
    ErrorSet errors = collect_errors({{true, kStale},
                                      {!call.name.empty(), errc::no_such_file_or_directory},
                                      {call.kind == CallKind::kList, errc{}}});
    if (call.kind == CallKind::kLink) {
      errors.insert({errc::file_exists, errc::operation_not_permitted});
    }
    return errors;
  }
  const Object& object = objects_.at(call.inode_id);
  if (!call.name.empty() || call.kind == CallKind::kList) {
    if (!object.is_directory()) {
      return {errc::not_a_directory};
    }
    return call.kind == CallKind::kRename ? get_rename_errors(call) : get_entry_errors(call);
  }
  const bool uses_data = call.kind == CallKind::kRead || call.kind == CallKind::kWrite ||
                         call.kind == CallKind::kAllocate || call.changes.size_bytes;
  const bool is_regular = object.access.type() == proto::FILE_TYPE_REGULAR;
  return collect_errors(
      {{uses_data && object.is_directory(), errc::is_a_directory},
       {uses_data && !object.is_directory() && !is_regular, errc::invalid_argument},
       {removes_absent_attribute(call.changes, object.access), errc::no_message_available}});
}

ReferenceModel::ErrorSet ReferenceModel::get_entry_errors(const FileSystemCall& call) const {
  if (call.kind == CallKind::kList) {
    return {};
  }
  const InodeId child_id = find_child(call.inode_id, call.name);
  if (call.kind == CallKind::kCreate || call.kind == CallKind::kLink) {
    const Object* linked = call.kind == CallKind::kLink ? &objects_.at(call.other_id) : nullptr;
    return collect_errors(
        {{child_id != 0, errc::file_exists},
         {objects_.at(call.inode_id).is_orphan(), errc::no_such_file_or_directory},
         {linked != nullptr && linked->is_orphan(), errc::no_such_file_or_directory},
         {linked != nullptr && linked->is_directory(), errc::operation_not_permitted}});
  }
  if (child_id == 0) {
    return {errc::no_such_file_or_directory};
  }
  const Object& child = objects_.at(child_id);
  const bool is_rmdir = call.kind == CallKind::kRemoveDirectory;
  return collect_errors(
      {{call.kind == CallKind::kUnlink && child.is_directory(), errc::is_a_directory},
       {is_rmdir && !child.is_directory(), errc::not_a_directory},
       {is_rmdir && !child.entries.empty(), errc::directory_not_empty}});
}

ReferenceModel::ErrorSet ReferenceModel::get_rename_errors(const FileSystemCall& call) const {
  const InodeId source_id = find_child(call.inode_id, call.name);
  const InodeId target_id = find_child(call.other_id, call.other_name);
  const bool is_exchange = call.rename_mode == client::RenameMode::kExchange;
  ErrorSet errors = collect_errors(
      {{source_id == 0 || objects_.at(call.other_id).is_orphan() || (is_exchange && target_id == 0),
        errc::no_such_file_or_directory},
       {call.rename_mode == client::RenameMode::kNoReplace && target_id != 0, errc::file_exists},
       {is_ancestor_or_self(source_id, call.other_id), errc::invalid_argument},
       {is_exchange && is_ancestor_or_self(target_id, call.inode_id), errc::invalid_argument}});
  if (source_id != 0 && target_id != 0 && source_id != target_id && !is_exchange) {
    const Object& source = objects_.at(source_id);
    const Object& target = objects_.at(target_id);
    errors.merge(
        collect_errors({{source.is_directory() && !target.is_directory(), errc::not_a_directory},
                        {!source.is_directory() && target.is_directory(), errc::is_a_directory},
                        {!target.entries.empty(), errc::directory_not_empty}}));
  }
  return errors;
}

bool ReferenceModel::is_error_permitted(const FileSystemCall& call, errc error,
                                        const PermittedErrors& permitted_errors) const {
  const auto is_orphan = [&](InodeId inode_id) {
    return objects_.contains(inode_id) && objects_.at(inode_id).is_orphan();
  };
  if (error == kStale ||
      (error == errc::permission_denied && permitted_errors.is_denial_permitted)) {
    return permitted_errors.is_stale_permitted &&
           (is_orphan(call.inode_id) || is_orphan(call.other_id));
  }
  if (error == errc::no_space_on_device) {
    return permitted_errors.is_no_space_permitted && can_add_usage(call);
  }
  const CallTargets* lost = permitted_errors.lost_targets;
  if (error != errc::io_error || lost == nullptr) {
    return false;
  }
  return call.is_mutation() || !objects_.contains(call.inode_id) || is_orphan(call.inode_id) ||
         lost->names.contains({call.inode_id, call.name}) ||
         lost->inode_ids.contains(call.inode_id) ||
         lost->inode_ids.contains(find_child(call.inode_id, call.name));
}

void ReferenceModel::add_targets(const FileSystemCall& call, CallTargets& targets) const {
  for (const auto& [inode_id, name] :
       {std::pair(call.inode_id, call.name), std::pair(call.other_id, call.other_name)}) {
    if (!objects_.contains(inode_id)) {
      continue;
    }
    if (!name.empty()) {
      targets.names.emplace(inode_id, name);
    }
    if (const InodeId target_id = name.empty() ? inode_id : find_child(inode_id, name);
        target_id != 0) {
      targets.inode_ids.insert(target_id);
    }
  }
}

bool ReferenceModel::is_ancestor_or_self(InodeId ancestor_id, InodeId directory_id) const {
  while (directory_id != ancestor_id) {
    const Object& directory = objects_.at(directory_id);
    if (directory_id == kRootInodeId || directory.is_orphan()) {
      return false;
    }
    directory_id = directory.access.parent_ids(0);
  }
  return true;
}

}  // namespace epochfs
