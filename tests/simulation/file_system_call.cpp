#include "simulation/file_system_call.h"

#include <cstring>
#include <tuple>
#include <utility>

namespace epochfs {
namespace {

Result<void> store_attributes(const Result<client::InodeView>& result, CallOutcome& outcome) {
  ASSIGN_OR_RETURN(const client::InodeView view, result);
  outcome.inode_id = view.inode_id;
  outcome.attributes = {view.inode_id, *view.access, *view.status};
  // No call returns this field, and the reference model has no permissions.
  outcome.attributes->access.clear_former_ancestors();
  outcome.is_status_leased = view.is_status_leased;
  return {};
}

Result<void> dispatch_call(client::Operation& operation, const FileSystemCall& call,
                           CallOutcome& outcome) {
  // A mount needs the lease for some calls. The choice draws no random number.
  operation.set_status_lease_optional(call.inode_id % 4 != 0);
  switch (call.kind) {
    case CallKind::kGetAttributes:
      return store_attributes(operation.get_attributes(call.inode_id), outcome);
    case CallKind::kLookUp:
      return store_attributes(operation.look_up_entry(call.inode_id, call.name), outcome);
    case CallKind::kList:
      return operation
          .list_entries(call.inode_id, call.offset,
                        [&](const client::EntryView& entry) {
                          outcome.entries.push_back({entry.position, std::string(entry.name),
                                                     entry.child_id, entry.child_type});
                          return true;
                        })
          .map([&] { outcome.is_status_leased = !operation.has_listed_snapshot(); });
    case CallKind::kRead:
      return operation.read_data(call.inode_id, call.offset, call.size_bytes)
          .map([&](std::string data) { outcome.data = std::move(data); });
    case CallKind::kCreate:
      return store_attributes(
          operation.create_object(call.inode_id, call.name, call.create_options), outcome);
    case CallKind::kLink:
      return store_attributes(operation.link_object(call.other_id, call.inode_id, call.name),
                              outcome);
    case CallKind::kUnlink:
      return operation.unlink_file(call.inode_id, call.name);
    case CallKind::kRemoveDirectory:
      return operation.remove_directory(call.inode_id, call.name);
    case CallKind::kRename:
      return operation.rename_entry(call.inode_id, call.name, call.other_id, call.other_name,
                                    call.rename_mode);
    case CallKind::kSetAttributes:
      return store_attributes(operation.set_attributes(call.inode_id, call.changes), outcome);
    case CallKind::kAllocate:
      return operation.allocate_range(call.inode_id, call.offset, call.size_bytes,
                                      call.allocation_options);
    case CallKind::kWrite:
      break;
  }
  return operation
      .write_data(call.inode_id, call.offset, generate_data(call.data_seed, call.size_bytes),
                  call.write_options)
      .map([&](uint64_t offset) { outcome.write_offset = offset; });
}

std::string describe_changes(const client::AttributeChanges& changes) {
  std::string text;
  const auto append_field = [&](std::string_view name, const auto& value) {
    if (value) {
      text += fmt::format(", {}={}", name, *value);
    }
  };
  append_field("mode", changes.mode);
  append_field("user_id", changes.user_id);
  append_field("group_id", changes.group_id);
  append_field("size_bytes", changes.size_bytes);
  append_field("access_time_ns", changes.access_time_ns);
  append_field("modification_time_ns", changes.modification_time_ns);
  if (const auto& attribute = changes.extended_attribute) {
    text += fmt::format(", {}={}", attribute->name, attribute->value.value_or("<removed>"));
  }
  return text;
}

std::string describe_arguments(const FileSystemCall& call) {
  const std::string entry = fmt::format("{}/{:?}", call.inode_id, call.name);
  switch (call.kind) {
    case CallKind::kGetAttributes:
      return fmt::format("get_attributes({})", call.inode_id);
    case CallKind::kLookUp:
      return fmt::format("look_up_entry({})", entry);
    case CallKind::kList:
      return fmt::format("list_entries({}, position={})", call.inode_id, call.offset);
    case CallKind::kRead:
      return fmt::format("read_data({}, offset={}, size_bytes={})", call.inode_id, call.offset,
                         call.size_bytes);
    case CallKind::kCreate:
      return fmt::format("create_object({}, {})", entry,
                         proto::FileType_Name(call.create_options.type));
    case CallKind::kLink:
      return fmt::format("link_object({}, {})", call.other_id, entry);
    case CallKind::kUnlink:
      return fmt::format("unlink_file({})", entry);
    case CallKind::kRemoveDirectory:
      return fmt::format("remove_directory({})", entry);
    case CallKind::kRename:
      return fmt::format("rename_entry({}, {}/{:?}, mode={})", entry, call.other_id,
                         call.other_name, static_cast<int>(call.rename_mode));
    case CallKind::kSetAttributes:
      return fmt::format("set_attributes({}{})", call.inode_id, describe_changes(call.changes));
    case CallKind::kAllocate:
      return fmt::format(
          "allocate_range({}, offset={}, size_bytes={}, is_zeroing={}, is_reserving={}, "
          "keeps_size={})",
          call.inode_id, call.offset, call.size_bytes, call.allocation_options.is_zeroing,
          call.allocation_options.is_reserving, call.allocation_options.keeps_size);
    case CallKind::kWrite:
      break;
  }
  return fmt::format("write_data({}, offset={}, size_bytes={}, is_append={})", call.inode_id,
                     call.offset, call.size_bytes, call.write_options.is_append);
}

}  // namespace

std::string generate_data(uint64_t data_seed, uint64_t size_bytes) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  constexpr uint64_t kLowBitOfEachByte = 0x0101010101010101;
  std::string data(size_bytes + sizeof(uint64_t), '\0');
  for (uint64_t index = 0; index < size_bytes; index += sizeof(uint64_t)) {
    const uint64_t word = ((data_seed + index) * kMultiplier) | kLowBitOfEachByte;
    std::memcpy(&data[index], &word, sizeof(word));
  }
  data.resize(size_bytes);
  return data;
}

CallOutcome execute_call(client::Operation& operation, const FileSystemCall& call) {
  CallOutcome outcome;
  if (auto result = dispatch_call(operation, call, outcome); !result) {
    return {.error = result.error().code, .error_message = std::move(result.error().message)};
  }
  return outcome;
}

CallOutcome make_pending_outcome(const client::PendingMutation& mutation) {
  CallOutcome outcome{.write_offset = mutation.write_offset};
  if (mutation.inode) {
    std::ignore = store_attributes(*mutation.inode, outcome);
  }
  return outcome;
}

std::string describe_error(std::errc error) {
  return error == std::errc{} ? "success" : strerrorname_np(static_cast<int>(error));
}

std::string describe_call(const FileSystemCall& call, const CallOutcome& outcome) {
  std::string text =
      fmt::format("{} -> {}", describe_arguments(call), describe_error(outcome.error));
  if (!outcome.error_message.empty()) {
    text += fmt::format(" ({})", outcome.error_message);
  }
  if (outcome.inode_id != 0) {
    text += fmt::format(" inode_id={}", outcome.inode_id);
  }
  for (const ListedEntry& entry : outcome.entries) {
    text += fmt::format(" {:?}={}", entry.name, entry.child_id);
  }
  return text;
}

}  // namespace epochfs
