// Compares the answers of calls with the state of the model.
#include "simulation/reference_model.h"

#include <algorithm>
#include <span>

#include "base/probe.h"
#include "model/key.h"
#include "model/space.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr uint32_t kRootMode = 0755;
constexpr StatusHistory::Version kRootVersion{0, 1};

Result<void> check_value(std::string_view name, uint64_t expected, uint64_t actual) {
  if (expected != actual) {
    return make_violation("expected {}={}, got {}", name, expected, actual);
  }
  return {};
}

}  // namespace

ReferenceModel::ReferenceModel() {
  proto::Access& access = objects_[kRootInodeId].access;
  access.set_type(proto::FILE_TYPE_DIRECTORY);
  access.set_mode(kRootMode);
  access.add_parent_ids(kRootInodeId);
  position_.version = kRootVersion;
  mark_changed(objects_[kRootInodeId]).times.fill(StatusHistory::TimeRange{});
}

Result<void> ReferenceModel::apply_call(const FileSystemCall& call, const CallOutcome& outcome,
                                        const CallPosition& position,
                                        const PermittedErrors& permitted_errors) {
  position_ = position;
  const ErrorSet errors = get_required_errors(call);
  if ((errors.contains(outcome.error) && outcome.entries.empty()) ||
      is_error_permitted(call, outcome.error, permitted_errors)) {
    return {};
  }
  if (!errors.empty() || !outcome.is_success()) {
    return make_violation("expected {}",
                          describe_error(errors.empty() ? std::errc{} : *errors.begin()));
  }
  if (call.kind == CallKind::kList) {
    return check_listing(call, outcome);
  }
  if (call.kind == CallKind::kRead) {
    return check_data(call, outcome);
  }
  if (call.is_mutation()) {
    RETURN_IF_ERROR(apply_mutation(call, outcome));
  }
  return check_attributes(call, outcome);
}

Result<void> ReferenceModel::replay_mutation(const FileSystemCall& call, const CallOutcome& outcome,
                                             const CallPosition& position) {
  position_ = position;
  if (const ErrorSet errors = get_required_errors(call); !errors.empty()) {
    return make_violation("expected {}", describe_error(*errors.begin()));
  }
  return apply_mutation(call, outcome);
}

Result<void> ReferenceModel::check_objects(const std::map<InodeId, proto::Object>& objects) const {
  for (const auto& [inode_id, actual] : objects) {
    std::map<std::string, InodeId> entries;
    for (const proto::Entry& entry : actual.entries()) {
      entries[entry.name()] = entry.child_id();
    }
    const auto expected = objects_.find(inode_id);
    if (expected == objects_.end() || expected->second.entries != entries ||
        expected->second.content != actual.inline_data() ||
        expected->second.access.SerializeAsString() != actual.access().SerializeAsString()) {
      return make_violation("inode_id={} with status={{{}}} differs from the model", inode_id,
                            actual.status().ShortDebugString());
    }
  }
  return {};
}

uint64_t ReferenceModel::get_minimum_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [inode_id, object] : objects_) {
    if (!object.is_orphan()) {
      used_bytes += get_object_cost(object.access).bytes + object.written_bytes;
    }
  }
  return used_bytes;
}

uint64_t ReferenceModel::get_maximum_used_bytes(const FileSystemCall& call) const {
  // An object counts as 1 KiB, because the capacity admits one inode for each.
  uint64_t used_bytes = kKiB + call.offset + call.size_bytes;
  for (const auto& [inode_id, object] : objects_) {
    used_bytes += kKiB + object.content.size() + object.reserved_bytes;
  }
  return used_bytes;
}

Result<void> ReferenceModel::check_attributes(const FileSystemCall& call,
                                              const CallOutcome& outcome) {
  if (outcome.inode_id == 0) {
    return {};
  }
  const InodeId inode_id = call.name.empty() ? call.inode_id : find_child(call.inode_id, call.name);
  RETURN_IF_ERROR(check_value("inode_id", inode_id, outcome.inode_id));
  if (!outcome.attributes) {
    return {};
  }
  Object& object = objects_.at(inode_id);
  const auto& [unused_id, access, status] = *outcome.attributes;
  if (object.access.SerializeAsString() != access.SerializeAsString()) {
    return make_violation("expected access={{{}}}, got {{{}}}", object.access.ShortDebugString(),
                          access.ShortDebugString());
  }
  StatusHistory& history = object.status_history;
  const size_t end_index = position_.event_index;
  size_t start_index = outcome.start_index;
  if (outcome.is_status_leased) {
    history.mark_visible(end_index);
    start_index = end_index + 1;
  } else if (call.kind != CallKind::kGetAttributes &&
             status.size_bytes() == object.content.size()) {
    // The kernel shows the times and counts of another call to nobody if it may not cache them.
    return {};
  } else {
    PROBE("simulation.snapshot_checked");
  }
  return object.is_orphan() ? history.check_orphan_read(status, start_index, end_index)
                            : history.check_read(status, start_index, end_index);
}

Result<void> ReferenceModel::check_listing(const FileSystemCall& call,
                                           const CallOutcome& outcome) const {
  const Object& directory = objects_.at(call.inode_id);
  std::map<std::string, InodeId> entries = directory.entries;
  for (auto change = directory.entry_changes.rbegin();;) {
    std::vector<ListedEntry> expected = list_entries(entries, call.offset);
    // A listing may stop early, but not before its first entry.
    expected.resize(std::min(expected.size(), std::max<size_t>(outcome.entries.size(), 1)));
    if (outcome.entries == expected) {
      return {};
    }
    // A snapshot may precede whole mutations that followed the start of the operation.
    if (outcome.is_status_leased || change == directory.entry_changes.rend() ||
        change->event_index < outcome.start_index) {
      return make_violation(
          "expected a prefix of {}",
          describe_call(call, {.entries = list_entries(directory.entries, call.offset)}));
    }
    PROBE("simulation.listing_precedes_mutation");
    for (const size_t event_index = change->event_index;
         change != directory.entry_changes.rend() && change->event_index == event_index; ++change) {
      entries[change->name] = change->previous_child_id;
    }
  }
}

std::vector<ListedEntry> ReferenceModel::list_entries(const std::map<std::string, InodeId>& entries,
                                                      uint64_t first_position) const {
  std::vector<ListedEntry> listing;
  for (const auto& [name, child_id] : entries) {
    if (const uint64_t position = get_entry_position(name);
        position >= first_position && child_id != 0) {
      listing.push_back({position, name, child_id, objects_.at(child_id).access.type()});
    }
  }
  std::ranges::sort(listing);
  return listing;
}

Result<void> ReferenceModel::check_data(const FileSystemCall& call,
                                        const CallOutcome& outcome) const {
  const std::string_view content = objects_.at(call.inode_id).content;
  const std::string_view expected =
      content.substr(std::min<uint64_t>(call.offset, content.size()), call.size_bytes);
  RETURN_IF_ERROR(check_value("read size_bytes", expected.size(), outcome.data.size()));
  if (expected != outcome.data) {
    const auto [expected_byte, actual_byte] = std::ranges::mismatch(expected, outcome.data);
    return make_violation(
        "expected byte {} at offset={}, got {}", static_cast<uint8_t>(*expected_byte),
        call.offset + (expected_byte - expected.begin()), static_cast<uint8_t>(*actual_byte));
  }
  return {};
}

InodeId ReferenceModel::find_child(InodeId parent_id, const std::string& name) const {
  const auto& entries = objects_.at(parent_id).entries;
  const auto entry = entries.find(name);
  return entry == entries.end() ? 0 : entry->second;
}

}  // namespace epochfs
