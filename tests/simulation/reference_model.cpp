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

Result<void> check_value(std::string_view name, uint64_t expected, uint64_t actual) {
  if (expected != actual) {
    return make_violation("expected {}={}, got {}", name, expected, actual);
  }
  return {};
}

Result<void> check_time(std::string_view name, std::optional<int64_t>& expected, int64_t actual) {
  expected = expected.value_or(actual);
  return check_value(name, *expected, actual);
}

struct CountBounds {
  void permit_missing(int change) { (change > 0 ? min_count : max_count) -= change; }

  [[nodiscard]] Result<void> check_count(std::string_view name, uint64_t actual) const {
    if (std::cmp_less(actual, min_count) || std::cmp_greater(actual, max_count)) {
      return make_violation("expected {} from {} to {}, got {}", name, min_count, max_count,
                            actual);
    }
    return {};
  }

  int64_t min_count = 0;
  int64_t max_count = min_count;
};

}  // namespace

ReferenceModel::ReferenceModel() {
  proto::Access& access = objects_[kRootInodeId].access;
  access.set_type(proto::FILE_TYPE_DIRECTORY);
  access.set_mode(kRootMode);
  access.add_parent_ids(kRootInodeId);
}

Result<void> ReferenceModel::apply_call(const FileSystemCall& call, const CallOutcome& outcome,
                                        const PermittedErrors& permitted_errors) {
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

uint64_t ReferenceModel::get_minimum_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [inode_id, object] : objects_) {
    if (!object.is_orphan()) {
      used_bytes += get_object_cost(object.access).bytes + object.written_bytes;
    }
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
  const auto subdirectory_count = std::ranges::count_if(
      object.entries, [&](const auto& entry) { return objects_.at(entry.second).is_directory(); });
  if (!outcome.is_status_leased && !object.is_directory()) {
    // A snapshot may precede only a change that had not returned when its operation started.
    const auto is_after_snapshot = [&, size_bytes = status.size_bytes()](const FileChange& change) {
      return change.return_index >= outcome.start_index && change.previous_size_bytes == size_bytes;
    };
    if (std::ranges::any_of(object.file_changes, is_after_snapshot)) {
      return {};
    }
    PROBE("simulation.file_snapshot_checked_exactly");
  }
  RETURN_IF_ERROR(check_value("size_bytes", object.content.size(), status.size_bytes()));
  // The kernel shows the times and counts of another call to nobody if it may not cache them.
  if (!outcome.is_status_leased && call.kind != CallKind::kGetAttributes) {
    return {};
  }
  if (const std::optional<MergedTimes>& times = object.merged_times) {
    PROBE("simulation.merged_times_checked");
    const auto index = outcome.is_status_leased ? std::nullopt : std::optional(outcome.start_index);
    RETURN_IF_ERROR(
        times->access_time.check_read("access_time_ns", status.access_time_ns(), index));
    RETURN_IF_ERROR(
        times->change_time.check_read("change_time_ns", status.change_time_ns(), index));
    RETURN_IF_ERROR(times->modification_time.check_read("modification_time_ns",
                                                        status.modification_time_ns(), index));
    if (!outcome.is_status_leased) {
      return {};
    }
    object.merged_times.reset();
  }
  if (!outcome.is_status_leased && object.is_directory()) {
    // A stat may miss only the changes that had not returned when it started.
    CountBounds entries{std::ssize(object.entries)};
    CountBounds subdirectories{subdirectory_count};
    bool has_concurrent_change = false;
    for (const DirectoryChange& change : object.directory_changes) {
      if (change.return_index >= outcome.start_index) {
        has_concurrent_change = true;
        entries.permit_missing(change.entry_count);
        subdirectories.permit_missing(change.subdirectory_count);
      }
    }
    if (has_concurrent_change) {
      RETURN_IF_ERROR(entries.check_count("entry_count", status.entry_count()));
      return subdirectories.check_count("subdirectory_count", status.subdirectory_count());
    }
    PROBE("simulation.hot_status_checked_exactly");
  }
  RETURN_IF_ERROR(check_value("entry_count", object.entries.size(), status.entry_count()));
  RETURN_IF_ERROR(
      check_value("subdirectory_count", subdirectory_count, status.subdirectory_count()));
  RETURN_IF_ERROR(check_time("access_time_ns", object.access_time_ns, status.access_time_ns()));
  RETURN_IF_ERROR(check_time("change_time_ns", object.change_time_ns, status.change_time_ns()));
  return check_time("modification_time_ns", object.modification_time_ns,
                    status.modification_time_ns());
}

Result<void> ReferenceModel::check_listing(const FileSystemCall& call,
                                           const CallOutcome& outcome) const {
  CallOutcome expected;
  for (const auto& [name, child_id] : objects_.at(call.inode_id).entries) {
    if (const uint64_t position = get_entry_position(name); position >= call.offset) {
      expected.entries.push_back({position, name, child_id, objects_.at(child_id).access.type()});
    }
  }
  std::ranges::sort(expected.entries);
  // A listing may stop early, but not before its first entry.
  const size_t entry_count =
      std::min(expected.entries.size(), std::max<size_t>(outcome.entries.size(), 1));
  if (!std::ranges::equal(outcome.entries, std::span(expected.entries).first(entry_count))) {
    return make_violation("expected a prefix of {}", describe_call(call, expected));
  }
  return {};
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
