#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "simulation/file_system_call.h"
#include "simulation/status_history.h"

namespace epochfs {

// The names and objects that some calls use. An object's parent is not among them.
struct CallTargets {
  std::set<std::pair<InodeId, std::string>> names;
  std::set<InodeId> inode_ids;
};

// The errors that the circumstances of a call permit, besides those that the state requires.
struct PermittedErrors {
  bool is_stale_permitted = false;     // ESTALE for an orphan that no reference protects.
  bool is_denial_permitted = false;    // EACCES for such an orphan, which has no path to search.
  bool is_no_space_permitted = false;  // ENOSPC for a mutation that can add to the usage.
  // If set, EIO for a mutation, and for a read of one of these or of a destroyed object.
  const CallTargets* lost_targets = nullptr;
};

// Where a call lies in the history.
struct CallPosition {
  size_t event_index = 0;
  StatusHistory::Version version;  // Of a mutation.
};

// A sequential POSIX file system that shares no logic with the product. It takes inode ids and
// timestamps from the outcomes, and from then on requires them to stay the same.
class ReferenceModel {
 public:
  ReferenceModel();

  // Applies `call` if it succeeded. Fails unless `outcome` is a correct result of it, and then
  // leaves the model in an unspecified state.
  Result<void> apply_call(const FileSystemCall& call, const CallOutcome& outcome,
                          const CallPosition& position, const PermittedErrors& permitted_errors);

  // Applies a successful mutation. Fails if the state does not permit it.
  Result<void> replay_mutation(const FileSystemCall& call, const CallOutcome& outcome,
                               const CallPosition& position);
  // Compares the access, the entries, and the content with `inline_data`.
  [[nodiscard]] Result<void> check_objects(const std::map<InodeId, proto::Object>& objects) const;

  // Adds the targets that `call` has in the current state.
  void add_targets(const FileSystemCall& call, CallTargets& targets) const;

  // A lower bound on the space that the reachable objects use.
  [[nodiscard]] uint64_t get_minimum_used_bytes() const;
  // An upper bound on the space that all objects would use after `call`. Any orphan may be open.
  [[nodiscard]] uint64_t get_maximum_used_bytes(const FileSystemCall& call) const;

 private:
  using ErrorSet = std::set<std::errc>;

  struct EntryChange {
    size_t event_index = 0;
    std::string name;
    InodeId previous_child_id = 0;
  };
  // Orphans are kept for ever.
  struct Object {
    proto::Access access;
    StatusHistory status_history;
    std::map<std::string, InodeId> entries;
    std::vector<EntryChange> entry_changes;
    std::string content;
    uint64_t written_bytes = 0;   // The part of `content` that is not a hole.
    uint64_t reserved_bytes = 0;  // The sum of all allocations.

    [[nodiscard]] bool is_directory() const { return access.type() == proto::FILE_TYPE_DIRECTORY; }
    [[nodiscard]] bool is_orphan() const { return access.parent_ids().empty(); }
  };

  // reference_model_errors.cpp. A call with several defects may report any of them.
  [[nodiscard]] ErrorSet get_required_errors(const FileSystemCall& call) const;
  [[nodiscard]] ErrorSet get_entry_errors(const FileSystemCall& call) const;
  [[nodiscard]] ErrorSet get_rename_errors(const FileSystemCall& call) const;
  [[nodiscard]] bool is_error_permitted(const FileSystemCall& call, std::errc error,
                                        const PermittedErrors& permitted_errors) const;
  [[nodiscard]] bool is_ancestor_or_self(InodeId ancestor_id, InodeId directory_id) const;

  // reference_model_mutations.cpp. The call has no required error.
  Result<void> apply_mutation(const FileSystemCall& call, const CallOutcome& outcome);
  Result<void> create_object(const FileSystemCall& call, InodeId inode_id);
  void rename_entry(const FileSystemCall& call);
  void set_attributes(const FileSystemCall& call, const CallOutcome& outcome);
  void allocate_range(const FileSystemCall& call);
  Result<void> write_data(const FileSystemCall& call, uint64_t reported_offset);
  // Each returns the object's part of the mutation that is being applied.
  StatusHistory::Change& mark_changed(Object& object) const;
  StatusHistory::Change& mark_modified(Object& object) const;
  void resize_file(Object& file, uint64_t size_bytes) const;
  void count_entry(Object& parent, Object& child, int entry_count) const;
  void add_entry(InodeId parent_id, const std::string& name, InodeId child_id);
  void remove_entry(InodeId parent_id, const std::string& name);

  // reference_model.cpp.
  Result<void> check_attributes(const FileSystemCall& call, const CallOutcome& outcome);
  [[nodiscard]] Result<void> check_listing(const FileSystemCall& call,
                                           const CallOutcome& outcome) const;
  // Returns those from `first_position` on, ascending. An absent name has child id 0.
  [[nodiscard]] std::vector<ListedEntry> list_entries(const std::map<std::string, InodeId>& entries,
                                                      uint64_t first_position) const;
  [[nodiscard]] Result<void> check_data(const FileSystemCall& call,
                                        const CallOutcome& outcome) const;
  // Returns 0 for an absent name.
  [[nodiscard]] InodeId find_child(InodeId parent_id, const std::string& name) const;

  std::map<InodeId, Object> objects_;
  // Of the call that is being applied.
  CallPosition position_;
  size_t return_index_ = 0;
  bool is_status_leased_ = true;
};

}  // namespace epochfs
