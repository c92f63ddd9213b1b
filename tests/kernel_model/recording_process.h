#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "kernel_model/history.h"
#include "kernel_model/linux/file_calls.h"
#include "kernel_model/simulated_mount.h"

namespace epochfs::kernel_model {

// What all processes of a run share.
struct SharedState {
  History history;
  std::map<std::string, InodeId> fixed_ids{{"", kRootInodeId}};  // Objects that never move.
  std::set<std::pair<InodeId, uint32_t>>
      resizing_mounts;  // By file, or 0 for an open with O_TRUNC.
  uint64_t last_value = 0;
  uint64_t append_count = 0;
  bool may_lack_space = false;
};

struct Descriptor {
  File file;
  std::string path;
  int flags = 0;
  Instant open_instant = 0;
  bool has_changed_file = false;
};

// A range of cells.
struct CellRange {
  uint64_t first_index = 0;
  uint64_t count = 0;
};

// Makes system calls on the current thread of a mount, and records what they read and wrote. An
// error that no state of the file system explains, and no fault, becomes a violation. A method that
// returns a bool returns whether its call succeeded. The parent of each path must be in
// SharedState::fixed_ids.
class RecordingProcess {
 public:
  RecordingProcess(SimulatedMount& mount, SharedState& state)
      : mount_(mount), machine_(mount.get_machine()), state_(state) {}

  // Makes all further calls count as Call::Kind::kFinalRead.
  void set_final() { is_final_ = true; }

  // With `child_name`, it looks up that entry of `path`, which must be a directory that has it.
  void stat_entry(const std::string& path, std::string_view child_name = {});
  // Lists a directory, and records each of `names` that it lacks as absent.
  void list_entries(const std::string& path, const std::vector<std::string>& names);
  void touch_file(const std::string& path);
  void set_mode(const std::string& path, mode_t mode);
  // As another user than the owner: access(2) or open(2) of a file, or a search of a directory.
  void probe_permission(const std::string& path, bool uses_open);
  std::optional<InodeId> create_directory(const std::string& path);
  void create_link(const std::string& source_path, const std::string& target_path,
                   bool is_source_fixed = false);
  void remove_path(const std::string& path, bool is_directory);
  void rename_path(const std::string& source_path, const std::string& target_path, unsigned flags);

  std::optional<Descriptor> open_descriptor(const std::string& path, int flags);
  void close_descriptor(Descriptor descriptor);
  bool sync_descriptor(Descriptor& descriptor);
  bool stat_descriptor(const Descriptor& descriptor);
  bool seek_descriptor(const Descriptor& descriptor);
  bool truncate_descriptor(Descriptor& descriptor, uint64_t cell_count);
  bool read_cells(const Descriptor& descriptor, const CellRange& range);
  // With O_APPEND it appends one cell.
  bool write_cells(Descriptor& descriptor, const CellRange& range);
  // Maps the file if necessary, then loads or stores one cell.
  bool access_cell(Descriptor& descriptor, uint64_t cell_index, bool is_store);
  // Runs `section` under the exclusive lock of the file.
  bool run_under_lock(const Descriptor& descriptor, const std::function<bool()>& section);

 private:
  [[nodiscard]] bool may_be_resized(const Call& call) const;
  [[nodiscard]] Register find_entry(std::string_view path) const;
  [[nodiscard]] Call start_call(int64_t number, std::string_view description, int flags = 0);
  [[nodiscard]] Call start_call(int64_t number, std::string_view name,
                                const Descriptor& descriptor);
  // `expected_errors` are those that the caller has recorded as reads.
  template <typename Value>
  bool finish_call(Call call, const Result<Value>& result,
                   std::initializer_list<int> expected_errors = {},
                   const Descriptor* descriptor = nullptr);
  void record_data(Call& call, uint64_t first_index, std::string_view data);

  SimulatedMount& mount_;
  Machine& machine_;
  SharedState& state_;
  bool is_final_ = false;
};

}  // namespace epochfs::kernel_model
