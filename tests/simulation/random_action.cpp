#include "simulation/random_action.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <string>

#include "model/limits.h"

namespace epochfs {
namespace {

constexpr uint64_t kMaxDepth = 3;
constexpr uint64_t kMaxLookupCount = 4;
constexpr uint32_t kPermissionBits = 0777;
constexpr std::array<std::string_view, 4> kNames = {"a", "b", "c", "\xff\n"};
constexpr std::array<std::string_view, 2> kAttributeNames = {"user.a", "user.b"};
constexpr std::array<std::string_view, 3> kAttributeValues = {"", "x", "a longer value"};

// An entry, with its child if it exists.
struct Location {
  ObjectHandle parent;
  std::string name;
  std::optional<ObjectHandle> child;
};

// Any error but that of an absent name ends the attempt.
class ActionAttempt {
 public:
  ActionAttempt(const RandomAction& action, const WorkloadOptions& options, RecordingClient& client,
                client::Operation& operation, std::vector<ObjectHandle>& handles)
      : action_(action),
        options_(options),
        client_(client),
        operation_(operation),
        handles_(handles),
        random_(action.seed) {}

  Result<void> perform_action() {
    switch (action_.kind) {
      case ActionKind::kCreateFile:
      case ActionKind::kCreateDirectory:
      case ActionKind::kCreateSpecialFile:
        return create_object();
      case ActionKind::kLink:
        return link_object();
      case ActionKind::kRemove:
        return remove_entry();
      case ActionKind::kRename:
        return rename_entry();
      case ActionKind::kList:
        return list_directory();
      case ActionKind::kUseCacheEntry:
        return use_cache_entry();
      default:
        return use_object();
    }
  }

 private:
  Result<CallOutcome> perform_call(FileSystemCall call, const ObjectHandle& object,
                                   const ObjectHandle& other_object = {}) {
    call.inode_id = object.inode_id;
    call.other_id = other_object.inode_id;
    const SessionId session_id = client_.get_test_client().get_status().session_id;
    const bool is_first_expired =
        object.reference_session_id != 0 && object.reference_session_id != session_id;
    CallOutcome outcome = client_.perform_call(
        operation_, call, (is_first_expired ? object : other_object).reference_session_id);
    if (!outcome.is_success() && outcome.error != std::errc::no_such_file_or_directory) {
      return tl::unexpected(Error{outcome.error});
    }
    return outcome;
  }

  Result<void> perform_last_call(FileSystemCall call, const ObjectHandle& object,
                                 const ObjectHandle& other_object = {}) {
    RETURN_IF_ERROR(perform_call(std::move(call), object, other_object));
    return {};
  }

  Result<std::optional<ObjectHandle>> look_up_child(const ObjectHandle& parent,
                                                    const std::string& name) {
    ASSIGN_OR_RETURN(const CallOutcome outcome,
                     perform_call({.kind = CallKind::kLookUp, .name = name}, parent));
    if (!outcome.is_success()) {
      return std::nullopt;
    }
    return ObjectHandle{outcome.inode_id, outcome.attributes->access.type()};
  }

  std::string draw_name() {
    const uint64_t index = random_.draw_below(options_.name_count);
    return index < kNames.size() ? std::string(kNames[index]) : fmt::format("name-{}", index);
  }

  // Returns a handle of `type`, or of any type, now and then.
  std::optional<ObjectHandle> draw_handle(std::optional<proto::FileType> type) {
    if (handles_.empty() || random_.draw_chance(50)) {
      return std::nullopt;
    }
    const ObjectHandle& handle = random_.draw_element(handles_);
    return type.value_or(handle.type) == handle.type ? std::optional(handle) : std::nullopt;
  }

  // Creates the home directory in place of the action if it is absent.
  Result<ObjectHandle> enter_home_directory(uint32_t home_index) {
    const ObjectHandle root{kRootInodeId};
    const std::string name = fmt::format("home-{}", home_index);
    ASSIGN_OR_RETURN(const auto home, look_up_child(root, name));
    if (home) {
      return home->type == proto::FILE_TYPE_DIRECTORY ? *home : root;
    }
    RETURN_IF_ERROR(perform_call({.kind = CallKind::kCreate,
                                  .name = name,
                                  .create_options = {.type = proto::FILE_TYPE_DIRECTORY}},
                                 root));
    return tl::unexpected(Error{std::errc::operation_canceled});
  }

  Result<ObjectHandle> draw_directory() {
    ObjectHandle directory{kRootInodeId};
    if (const auto handle = draw_handle(proto::FILE_TYPE_DIRECTORY)) {
      directory = *handle;
    } else if (const bool is_private = random_.draw_chance(options_.private_percent);
               is_private || random_.draw_chance(options_.private_percent)) {
      const uint32_t home_index =
          is_private ? action_.home_index : random_.draw_below(options_.client_count);
      ASSIGN_OR_RETURN(directory, enter_home_directory(home_index));
    }
    for (uint64_t depth = random_.draw_between(0, kMaxDepth); depth > 0; --depth) {
      ASSIGN_OR_RETURN(const auto child, look_up_child(directory, draw_name()));
      if (child && child->type == proto::FILE_TYPE_DIRECTORY) {
        directory = *child;
      }
    }
    return directory;
  }

  // Tries a few names for one that exists, or that does not. Now and then it makes no lookup, so
  // that the mutation has to acquire all its leases itself.
  Result<Location> draw_location(bool should_exist, bool may_skip_lookup = true) {
    Location location;
    ASSIGN_OR_RETURN(location.parent, draw_directory());
    location.name = draw_name();
    if (may_skip_lookup && random_.draw_chance(25)) {
      return location;
    }
    for (uint64_t lookup_count = 1;; ++lookup_count) {
      ASSIGN_OR_RETURN(location.child, look_up_child(location.parent, location.name));
      if (location.child.has_value() == should_exist || lookup_count == kMaxLookupCount) {
        return location;
      }
      location.name = draw_name();
    }
  }

  Result<ObjectHandle> draw_object() {
    if (const auto handle = draw_handle(std::nullopt)) {
      return *handle;
    }
    ASSIGN_OR_RETURN(const Location location, draw_location(true, /*may_skip_lookup=*/false));
    return location.child.value_or(location.parent);
  }

  // Favors the sizes at which the representation of a file changes.
  uint64_t draw_offset() {
    const std::array boundaries = {uint64_t{0}, kMaxInlineDataBytes, kBlockBytes, 2 * kBlockBytes};
    const uint64_t boundary = random_.draw_element(boundaries);
    if (boundary < options_.max_file_bytes && random_.draw_chance(50)) {
      return std::max<uint64_t>(boundary + random_.draw_below(3), 1) - 1;
    }
    return random_.draw_below(random_.draw_chance(50) ? kKiB : options_.max_file_bytes);
  }

  Result<void> create_object() {
    client::CreateOptions options{
        .mode = static_cast<uint32_t>(random_.draw_number() & kPermissionBits),
        .user_id = static_cast<uint32_t>(random_.draw_below(kOwnerCount)),
        .group_id = static_cast<uint32_t>(random_.draw_below(kOwnerCount))};
    const bool has_set_id_bit = random_.draw_chance(20);
    if (action_.kind == ActionKind::kCreateFile) {
      options.mode |= has_set_id_bit ? S_ISUID : 0;
    } else if (action_.kind == ActionKind::kCreateDirectory) {
      options.type = proto::FILE_TYPE_DIRECTORY;
      options.mode |= has_set_id_bit ? S_ISGID : 0;
    } else if (random_.draw_chance(50)) {
      options = {
          .type = proto::FILE_TYPE_SYMLINK, .mode = kPermissionBits, .symlink_target = "a/b"};
    } else {
      options.type = proto::FILE_TYPE_FIFO;
    }
    ASSIGN_OR_RETURN(const Location location, draw_location(false));
    return perform_last_call(
        {.kind = CallKind::kCreate, .name = location.name, .create_options = options},
        location.parent);
  }

  Result<void> link_object() {
    ASSIGN_OR_RETURN(const ObjectHandle object, draw_object());
    ASSIGN_OR_RETURN(const Location target, draw_location(false));
    return perform_last_call({.kind = CallKind::kLink, .name = target.name}, target.parent, object);
  }

  Result<void> remove_entry() {
    ASSIGN_OR_RETURN(const Location location, draw_location(true));
    const bool is_directory = location.child ? location.child->type == proto::FILE_TYPE_DIRECTORY
                                             : random_.draw_chance(50);
    return perform_last_call({.kind = is_directory ? CallKind::kRemoveDirectory : CallKind::kUnlink,
                              .name = location.name},
                             location.parent);
  }

  Result<void> rename_entry() {
    const std::array modes = {client::RenameMode::kReplace, client::RenameMode::kReplace,
                              client::RenameMode::kNoReplace, client::RenameMode::kExchange};
    const client::RenameMode mode = random_.draw_element(modes);
    ASSIGN_OR_RETURN(const Location source, draw_location(true));
    ASSIGN_OR_RETURN(const Location target, draw_location(mode == client::RenameMode::kExchange ||
                                                          random_.draw_chance(30)));
    return perform_last_call({.kind = CallKind::kRename,
                              .name = source.name,
                              .other_name = target.name,
                              .rename_mode = mode},
                             source.parent, target.parent);
  }

  Result<void> list_directory() {
    ASSIGN_OR_RETURN(const ObjectHandle directory, draw_directory());
    uint64_t position =
        random_.draw_chance(80) ? kFirstEntryPosition : get_entry_position(draw_name());
    while (true) {
      ASSIGN_OR_RETURN(const CallOutcome outcome,
                       perform_call({.kind = CallKind::kList, .offset = position}, directory));
      if (outcome.entries.empty()) {
        return {};
      }
      position = outcome.entries.back().position + 1;
    }
  }

  client::AttributeChanges draw_attribute_changes() {
    const auto number = static_cast<uint32_t>(random_.draw_number());
    switch (random_.draw_below(5)) {
      case 0:
        return {.user_id = number % kOwnerCount, .group_id = number / kOwnerCount % kOwnerCount};
      case 1:
        return {.access_time_ns = number,
                .modification_time_ns = random_.draw_chance(50) ? number : client::kCurrentTime};
      case 2: {
        client::ExtendedAttributeChange change{random_.draw_element(kAttributeNames)};
        if (random_.draw_chance(70)) {
          change.value = random_.draw_element(kAttributeValues);
        }
        return {.extended_attribute = change};
      }
      default:
        return {.mode = number & kPermissionBits};
    }
  }

  FileSystemCall draw_data_call() {
    const uint64_t offset = draw_offset();
    if (action_.kind == ActionKind::kTruncate) {
      return {.kind = CallKind::kSetAttributes, .changes = {.size_bytes = offset}};
    }
    if (action_.kind == ActionKind::kAllocate) {
      // The modes of fallocate: allocate, zero a range, or punch a hole.
      const bool is_punching = random_.draw_chance(40);
      return {.kind = CallKind::kAllocate,
              .offset = offset,
              .size_bytes = draw_offset() + 1,
              .allocation_options = {.is_zeroing = is_punching || random_.draw_chance(50),
                                     .is_reserving = !is_punching,
                                     .keeps_size = is_punching || random_.draw_chance(50)}};
    }
    if (action_.kind == ActionKind::kRead) {
      return random_.draw_chance(50)
                 ? FileSystemCall{.kind = CallKind::kRead, .size_bytes = kMiB}
                 : FileSystemCall{
                       .kind = CallKind::kRead, .offset = offset, .size_bytes = draw_offset() + 1};
    }
    return {.kind = CallKind::kWrite,
            .offset = offset,
            .size_bytes = draw_offset() + 1,
            .data_seed = random_.draw_number(),
            .write_options = {.is_append = random_.draw_chance(20),
                              .mode_bits_to_clear = random_.draw_chance(50) ? S_ISUID : 0U}};
  }

  Result<void> use_cache_entry() {
    const ObjectHandle root{kRootInodeId};
    const std::string name = "cache-entry";
    ASSIGN_OR_RETURN(const auto file, look_up_child(root, name));
    if (!file || random_.draw_chance(1)) {
      return perform_last_call({.kind = file ? CallKind::kUnlink : CallKind::kCreate, .name = name},
                               root);
    }
    if (random_.draw_chance(5)) {
      return perform_last_call(draw_data_call(), *file);
    }
    if (random_.draw_chance(50)) {
      return perform_last_call(
          {.kind = random_.draw_chance(70) ? CallKind::kGetAttributes : CallKind::kRead,
           .size_bytes = kMiB},
          *file);
    }
    const std::array<std::optional<int64_t>, 3> times_ns = {
        std::nullopt, client::kCurrentTime, static_cast<uint32_t>(random_.draw_number())};
    return perform_last_call({.kind = CallKind::kSetAttributes,
                              .changes = {.access_time_ns = random_.draw_element(times_ns),
                                          .modification_time_ns = random_.draw_element(times_ns)}},
                             *file);
  }

  Result<void> use_object() {
    ASSIGN_OR_RETURN(const ObjectHandle object, draw_object());
    if (action_.kind == ActionKind::kChangeAttributes) {
      return perform_last_call(
          {.kind = CallKind::kSetAttributes, .changes = draw_attribute_changes()}, object);
    }
    if (action_.kind != ActionKind::kStat && action_.kind != ActionKind::kOpen &&
        object.type == proto::FILE_TYPE_REGULAR) {
      return perform_last_call(draw_data_call(), object);
    }
    RETURN_IF_ERROR(perform_call({.kind = CallKind::kGetAttributes}, object));
    if (action_.kind == ActionKind::kOpen) {
      TestClient& client = client_.get_test_client();
      client.get_client().add_reference(object.inode_id);
      handles_.push_back({object.inode_id, object.type, client.get_status().session_id});
    }
    return {};
  }

  const RandomAction& action_;
  const WorkloadOptions& options_;
  RecordingClient& client_;
  client::Operation& operation_;
  std::vector<ObjectHandle>& handles_;
  SeededRandom random_;
};

}  // namespace

bool attempt_random_action(const RandomAction& action, const WorkloadOptions& options,
                           RecordingClient& client, client::Operation& operation,
                           std::vector<ObjectHandle>& handles) {
  const Result<void> result =
      ActionAttempt(action, options, client, operation, handles).perform_action();
  return result || result.error().code != client::kWouldBlock;
}

}  // namespace epochfs
