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

uint64_t count_written_bytes(std::string_view content) {
  return content.size() - std::ranges::count(content, '\0');
}

}  // namespace

Result<void> ReferenceModel::apply_mutation(const FileSystemCall& call,
                                            const CallOutcome& outcome) {
  return_index_ = outcome.return_index ? *outcome.return_index : position_.event_index;
  is_status_leased_ = outcome.is_status_leased;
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
      set_attributes(call, outcome);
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
  mark_changed(objects_[inode_id]).times.fill(StatusHistory::TimeRange{});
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

void ReferenceModel::set_attributes(const FileSystemCall& call, const CallOutcome& outcome) {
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
    resize_file(object, *changes.size_bytes);
    object.written_bytes = count_written_bytes(object.content);
  }
  // If the shard assigns the current time, that is at least the one in the reply.
  const StatusHistory::TimeRange current_time{
      outcome.attributes ? outcome.attributes->status.change_time_ns() : INT64_MIN};
  StatusHistory::Change& change = mark_changed(object);
  const auto set_time = [&](StatusHistory::TimeField field, std::optional<int64_t> time_ns) {
    if (time_ns == client::kCurrentTime) {
      change.times.at(field) = current_time;
    } else if (time_ns) {
      change.times.at(field) = {*time_ns, *time_ns};
    }
  };
  set_time(StatusHistory::kAccessTime, changes.access_time_ns);
  set_time(StatusHistory::kModificationTime, changes.modification_time_ns);
  set_time(StatusHistory::kChangeTime, client::kCurrentTime);
}

void ReferenceModel::allocate_range(const FileSystemCall& call) {
  Object& object = objects_.at(call.inode_id);
  std::string& content = object.content;
  if (call.allocation_options.is_reserving) {
    object.reserved_bytes += call.offset + call.size_bytes;
  }
  if (!call.allocation_options.keeps_size) {
    resize_file(object, std::max<uint64_t>(content.size(), call.offset + call.size_bytes));
  }
  if (call.allocation_options.is_zeroing && call.offset < content.size()) {
    const uint64_t size_bytes = std::min(call.size_bytes, content.size() - call.offset);
    content.replace(call.offset, size_bytes, size_bytes, '\0');
    object.written_bytes = count_written_bytes(content);
  }
  mark_modified(object);
}

Result<void> ReferenceModel::write_data(const FileSystemCall& call, uint64_t reported_offset) {
  Object& object = objects_.at(call.inode_id);
  std::string& content = object.content;
  const uint64_t offset = call.write_options.is_append ? content.size() : call.offset;
  if (offset != reported_offset) {
    return make_violation("expected a write at offset={}, got {}", offset, reported_offset);
  }
  resize_file(object, std::max<uint64_t>(content.size(), offset + call.size_bytes));
  object.written_bytes += call.size_bytes - count_written_bytes(std::string_view(content).substr(
                                                offset, call.size_bytes));
  content.replace(offset, call.size_bytes, generate_data(call.data_seed, call.size_bytes));
  object.access.set_mode(object.access.mode() & ~call.write_options.mode_bits_to_clear);
  return {};
}

StatusHistory::Change& ReferenceModel::mark_changed(Object& object) const {
  // The shard orders only pending mutations, of a directory or of a file that is not leased.
  const bool is_last =
      return_index_ == position_.event_index || (is_status_leased_ && !object.is_directory());
  StatusHistory::Change& change = object.status_history.find_or_add_change(
      {position_.version, position_.event_index, return_index_}, is_last);
  change.times[StatusHistory::kChangeTime] = StatusHistory::TimeRange{};
  return change;
}

StatusHistory::Change& ReferenceModel::mark_modified(Object& object) const {
  StatusHistory::Change& change = mark_changed(object);
  change.times[StatusHistory::kModificationTime] = StatusHistory::TimeRange{};
  return change;
}

void ReferenceModel::resize_file(Object& file, uint64_t size_bytes) const {
  mark_modified(file).count_deltas[StatusHistory::kSizeBytes] =
      static_cast<int64_t>(size_bytes) - std::ssize(file.content);
  file.content.resize(size_bytes);
}

void ReferenceModel::count_entry(Object& parent, Object& child, int entry_count) const {
  auto& deltas = mark_modified(parent).count_deltas;
  deltas[StatusHistory::kEntryCount] += entry_count;
  deltas[StatusHistory::kSubdirectoryCount] += child.is_directory() ? entry_count : 0;
  mark_changed(child);
}

void ReferenceModel::add_entry(InodeId parent_id, const std::string& name, InodeId child_id) {
  Object& parent = objects_.at(parent_id);
  parent.entry_changes.push_back(
      {position_.event_index, name, std::exchange(parent.entries[name], child_id)});
  Object& child = objects_.at(child_id);
  child.access.add_parent_ids(parent_id);
  std::sort(child.access.mutable_parent_ids()->begin(), child.access.mutable_parent_ids()->end());
  count_entry(parent, child, 1);
}

void ReferenceModel::remove_entry(InodeId parent_id, const std::string& name) {
  Object& parent = objects_.at(parent_id);
  parent.entry_changes.push_back({position_.event_index, name, parent.entries.at(name)});
  Object& child = objects_.at(parent.entries.extract(name).mapped());
  auto& parent_ids = *child.access.mutable_parent_ids();
  parent_ids.erase(std::find(parent_ids.begin(), parent_ids.end(), parent_id));
  count_entry(parent, child, -1);
}

}  // namespace epochfs
