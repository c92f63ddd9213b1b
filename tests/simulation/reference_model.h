#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "simulation/file_system_call.h"
#include "simulation/merged_time.h"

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

// A sequential POSIX file system that shares no logic with the product. It takes inode ids and
// timestamps from the outcomes, and from then on requires them to stay the same.
class ReferenceModel {
 public:
  ReferenceModel();

  // Applies `call` if it succeeded. Fails unless `outcome` is a correct result of it, and then
  // leaves the model in an unspecified state.
  Result<void> apply_call(const FileSystemCall& call, const CallOutcome& outcome,
                          const PermittedErrors& permitted_errors);

  // Adds the targets that `call` has in the current state.
  void add_targets(const FileSystemCall& call, CallTargets& targets) const;

  // A lower bound on the space that the reachable objects use.
  [[nodiscard]] uint64_t get_minimum_used_bytes() const;

 private:
  using ErrorSet = std::set<std::errc>;

  struct MergedTimes {
    MergedTime access_time;
    MergedTime modification_time;
    MergedTime change_time;
  };

  // What one mutation did to the status of a directory.
  struct DirectoryChange {
    size_t return_index = 0;
    int entry_count = 0;
    int subdirectory_count = 0;
  };

  // A mutation of a file that may have left its access record unchanged.
  struct FileChange {
    size_t return_index = 0;
    uint64_t previous_size_bytes = 0;
  };

  // Orphans are kept for ever.
  struct Object {
    proto::Access access;
    // Each is unknown from a mutation that sets it until it is next observed.
    std::optional<int64_t> access_time_ns;
    std::optional<int64_t> modification_time_ns;
    std::optional<int64_t> change_time_ns;
    // From a change to the hot file until its status is leased or changed in another way.
    std::optional<MergedTimes> merged_times;
    std::map<std::string, InodeId> entries;
    std::vector<DirectoryChange> directory_changes;
    std::vector<FileChange> file_changes;
    std::string content;
    uint64_t written_bytes = 0;  // The part of `content` that is not a hole.

    [[nodiscard]] bool is_directory() const { return access.type() == proto::FILE_TYPE_DIRECTORY; }
    [[nodiscard]] bool is_orphan() const { return access.parent_ids().empty(); }
    void mark_changed() {
      change_time_ns.reset();
      merged_times.reset();
    }
    void mark_modified() {
      modification_time_ns.reset();
      mark_changed();
    }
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
  void set_attributes(const FileSystemCall& call);
  void merge_times(const FileSystemCall& call, const CallOutcome& outcome);
  void allocate_range(const FileSystemCall& call);
  Result<void> write_data(const FileSystemCall& call, uint64_t reported_offset);
  void record_directory_change(Object& directory, int entry_count, const Object& child) const;
  void add_entry(InodeId parent_id, const std::string& name, InodeId child_id);
  void remove_entry(InodeId parent_id, const std::string& name);

  // reference_model.cpp.
  Result<void> check_attributes(const FileSystemCall& call, const CallOutcome& outcome);
  [[nodiscard]] Result<void> check_listing(const FileSystemCall& call,
                                           const CallOutcome& outcome) const;
  [[nodiscard]] Result<void> check_data(const FileSystemCall& call,
                                        const CallOutcome& outcome) const;
  // Returns 0 for an absent name.
  [[nodiscard]] InodeId find_child(InodeId parent_id, const std::string& name) const;

  std::map<InodeId, Object> objects_;
  size_t return_index_ = 0;  // Of the mutation that is being applied.
};

}  // namespace epochfs
