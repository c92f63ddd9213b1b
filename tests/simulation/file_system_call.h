#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "client/operation.h"
#include "simulated_cluster/test_client.h"

namespace epochfs {

enum class CallKind : uint8_t {
  kGetAttributes,
  kLookUp,
  kList,
  kRead,
  // The remaining kinds are mutations.
  kCreate,
  kLink,
  kUnlink,
  kRemoveDirectory,
  kRename,
  kSetAttributes,
  kAllocate,
  kWrite,
};

// The arguments of one call of class Operation. Its string views refer to static strings.
struct FileSystemCall {
  CallKind kind = CallKind::kGetAttributes;
  InodeId inode_id = 0;  // The parent, if the call has a `name`.
  std::string name;
  InodeId other_id = 0;  // The linked object, or the target parent of a rename.
  std::string other_name;
  uint64_t offset = 0;  // For a listing, the first position.
  uint64_t size_bytes = 0;
  uint64_t data_seed = 0;
  client::RenameMode rename_mode = client::RenameMode::kReplace;
  client::CreateOptions create_options;
  client::AttributeChanges changes;
  client::WriteOptions write_options;
  client::AllocationOptions allocation_options;

  [[nodiscard]] bool is_mutation() const { return kind >= CallKind::kCreate; }
};

struct ListedEntry {
  uint64_t position = 0;
  std::string name;
  InodeId child_id = 0;
  proto::FileType child_type = proto::FILE_TYPE_UNSPECIFIED;

  friend auto operator<=>(const ListedEntry&, const ListedEntry&) = default;
};

struct CallOutcome {
  std::errc error{};
  std::string error_message;
  InodeId inode_id = 0;  // The object that was found, created or changed.
  std::optional<ObjectAttributes> attributes;
  bool is_status_leased = true;  // False for a snapshot.
  // Indexes into the history: where the operation started, and where the call of a mutation
  // returned. The latter is set later for a pending mutation, and is SIZE_MAX until then.
  size_t start_index = 0;
  std::shared_ptr<size_t> return_index;
  Duration start_time{0};  // Of the operation.
  std::vector<ListedEntry> entries;
  std::string data;
  uint64_t write_offset = 0;

  [[nodiscard]] bool is_success() const { return error == std::errc{}; }
};

// Returns the bytes of a write. None is zero, so data differs from a hole.
[[nodiscard]] std::string generate_data(uint64_t data_seed, uint64_t size_bytes);

[[nodiscard]] CallOutcome execute_call(client::Operation& operation, const FileSystemCall& call);

// Returns the outcome that the call will have if the mutation is committed.
[[nodiscard]] CallOutcome make_pending_outcome(const client::PendingMutation& mutation);

[[nodiscard]] std::string describe_error(std::errc error);
[[nodiscard]] std::string describe_call(const FileSystemCall& call, const CallOutcome& outcome);

}  // namespace epochfs
