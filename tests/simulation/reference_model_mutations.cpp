// Applies valid mutations to the state of the model.
#include <sys/stat.h>

#include <algorithm>

#include "simulation/reference_model.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

void change_extended_attribute(const client::ExtendedAttributeChange& change,
                               proto::Access& access) {
  std::map<std::string, std::string> values;
  for (const proto::ExtendedAttribute& attribute : access.extended_attributes()) {
    values[attribute.name()] = attribute.value();
  }
  values.erase(std::string(change.name));
  if (change.value) {
    values.emplace(change.name, *change.value);
  }
  access.clear_extended_attributes();
  for (const auto& [name, value] : values) {
    proto::ExtendedAttribute& attribute = *access.add_extended_attributes();
    attribute.set_name(name);
    attribute.set_value(value);
  }
}

void change_time(std::optional<int64_t> change, std::optional<int64_t>& time_ns) {
  if (change) {
    time_ns = *change == client::kCurrentTime ? std::nullopt : change;
  }
}

uint64_t count_written_bytes(std::string_view content) {
  return content.size() - std::ranges::count(content, '\0');
}

}  // namespace

Result<void> ReferenceModel::apply_mutation(const FileSystemCall& call,
                                            const CallOutcome& outcome) {
  return_index_ = outcome.return_index ? *outcome.return_index : 0;
  if (Object& object = objects_.at(call.inode_id);
      !object.is_directory() && outcome.is_status_leased) {
    object.file_changes.push_back({return_index_, object.content.size()});
  }
  switch (call.kind) {
    case CallKind::kCreate:
      return create_object(call, outcome.inode_id);
    case CallKind::kWrite:
      return write_data(call, outcome.write_offset);
    case CallKind::kAllocate:
      allocate_range(call);
      break;
    case CallKind::kLink:
      add_entry(call.inode_id, call.name, call.other_id);
      break;
    case CallKind::kRename:
      rename_entry(call);
      break;
    case CallKind::kSetAttributes:
      if (outcome.is_status_leased) {
        set_attributes(call);
      } else {
        merge_times(call, outcome);
      }
      break;
    default:
      remove_entry(call.inode_id, call.name);
  }
  return {};
}

Result<void> ReferenceModel::create_object(const FileSystemCall& call, InodeId inode_id) {
  if (objects_.contains(inode_id)) {
    return make_violation("inode_id={} was reused", inode_id);
  }
  const client::CreateOptions& options = call.create_options;
  const proto::Access& parent = objects_.at(call.inode_id).access;
  const bool inherits_group = (parent.mode() & S_ISGID) != 0;
  const bool inherits_bit = inherits_group && options.type == proto::FILE_TYPE_DIRECTORY;
  proto::Access& access = objects_[inode_id].access;
  access.set_type(options.type);
  access.set_mode(options.mode | (inherits_bit ? S_ISGID : 0));
  access.set_user_id(options.user_id);
  access.set_group_id(inherits_group ? parent.group_id() : options.group_id);
  access.set_symlink_target(std::string(options.symlink_target));
  add_entry(call.inode_id, call.name, inode_id);
  return {};
}

void ReferenceModel::rename_entry(const FileSystemCall& call) {
  const InodeId source_id = find_child(call.inode_id, call.name);
  const InodeId target_id = find_child(call.other_id, call.other_name);
  if (source_id == target_id) {
    return;
  }
  remove_entry(call.inode_id, call.name);
  if (target_id != 0) {
    remove_entry(call.other_id, call.other_name);
  }
  add_entry(call.other_id, call.other_name, source_id);
  if (call.rename_mode == client::RenameMode::kExchange) {
    add_entry(call.inode_id, call.name, target_id);
  }
}

void ReferenceModel::set_attributes(const FileSystemCall& call) {
  const client::AttributeChanges& changes = call.changes;
  Object& object = objects_.at(call.inode_id);
  proto::Access& access = object.access;
  const bool had_execute_bit = access.was_executable() || (access.mode() & 0111) != 0;
  access.set_mode(changes.mode.value_or(access.mode()));
  access.set_was_executable(access.type() == proto::FILE_TYPE_REGULAR && had_execute_bit &&
                            (access.mode() & 0111) == 0);
  access.set_user_id(changes.user_id.value_or(access.user_id()));
  access.set_group_id(changes.group_id.value_or(access.group_id()));
  if (changes.extended_attribute) {
    change_extended_attribute(*changes.extended_attribute, access);
  }
  if (changes.size_bytes) {
    object.content.resize(*changes.size_bytes);
    object.written_bytes = count_written_bytes(object.content);
    object.mark_modified();
  }
  change_time(changes.access_time_ns, object.access_time_ns);
  change_time(changes.modification_time_ns, object.modification_time_ns);
  object.mark_changed();
  record_directory_change(object, 0, object);
}

// The shard assigns a current time that is at least the client's.
void ReferenceModel::merge_times(const FileSystemCall& call, const CallOutcome& outcome) {
  Object& object = objects_.at(call.inode_id);
  if (!object.merged_times) {
    object.merged_times = {MergedTime(std::exchange(object.access_time_ns, std::nullopt)),
                           MergedTime(std::exchange(object.modification_time_ns, std::nullopt)),
                           MergedTime(std::exchange(object.change_time_ns, std::nullopt))};
  }
  const auto add_update = [&](std::optional<int64_t> time_ns, MergedTime& time) {
    if (time_ns == client::kCurrentTime) {
      time.add_update({outcome.attributes.value().status.change_time_ns(), INT64_MAX,
                       outcome.start_index, return_index_});
    } else if (time_ns) {
      time.add_update({*time_ns, *time_ns, outcome.start_index, return_index_});
    }
  };
  MergedTimes& times = *object.merged_times;
  add_update(call.changes.access_time_ns, times.access_time);
  add_update(call.changes.modification_time_ns, times.modification_time);
  add_update(client::kCurrentTime, times.change_time);
}

void ReferenceModel::allocate_range(const FileSystemCall& call) {
  Object& object = objects_.at(call.inode_id);
  std::string& content = object.content;
  if (!call.allocation_options.keeps_size) {
    content.resize(std::max<uint64_t>(content.size(), call.offset + call.size_bytes));
  }
  if (call.allocation_options.is_zeroing && call.offset < content.size()) {
    const uint64_t size_bytes = std::min(call.size_bytes, content.size() - call.offset);
    content.replace(call.offset, size_bytes, size_bytes, '\0');
    object.written_bytes = count_written_bytes(content);
  }
  object.mark_modified();
}

Result<void> ReferenceModel::write_data(const FileSystemCall& call, uint64_t reported_offset) {
  Object& object = objects_.at(call.inode_id);
  std::string& content = object.content;
  const uint64_t offset = call.write_options.is_append ? content.size() : call.offset;
  if (offset != reported_offset) {
    return make_violation("expected a write at offset={}, got {}", offset, reported_offset);
  }
  content.resize(std::max<uint64_t>(content.size(), offset + call.size_bytes));
  object.written_bytes += call.size_bytes - count_written_bytes(std::string_view(content).substr(
                                                offset, call.size_bytes));
  content.replace(offset, call.size_bytes, generate_data(call.data_seed, call.size_bytes));
  object.access.set_mode(object.access.mode() & ~call.write_options.mode_bits_to_clear);
  object.mark_modified();
  return {};
}

void ReferenceModel::record_directory_change(Object& directory, int entry_count,
                                             const Object& child) const {
  if (directory.is_directory()) {
    directory.directory_changes.push_back(
        {return_index_, entry_count, child.is_directory() ? entry_count : 0});
  }
}

void ReferenceModel::add_entry(InodeId parent_id, const std::string& name, InodeId child_id) {
  Object& parent = objects_.at(parent_id);
  parent.entries[name] = child_id;
  parent.mark_modified();
  Object& child = objects_.at(child_id);
  child.access.add_parent_ids(parent_id);
  std::sort(child.access.mutable_parent_ids()->begin(), child.access.mutable_parent_ids()->end());
  child.mark_changed();
  record_directory_change(parent, 1, child);
  record_directory_change(child, 0, child);
}

void ReferenceModel::remove_entry(InodeId parent_id, const std::string& name) {
  Object& parent = objects_.at(parent_id);
  Object& child = objects_.at(parent.entries.extract(name).mapped());
  parent.mark_modified();
  auto& parent_ids = *child.access.mutable_parent_ids();
  parent_ids.erase(std::find(parent_ids.begin(), parent_ids.end(), parent_id));
  child.mark_changed();
  record_directory_change(parent, -1, child);
  record_directory_change(child, 0, child);
}

}  // namespace epochfs
