#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace epochfs::local_cluster {

// A handle that keeps referring to one process after its PID is reused.
class Process {
 public:
  // Starts `arguments`, searching PATH, in a new session and in the root directory. The process
  // inherits no descriptor and appends its output to `log_path`. `extra_environment` has elements
  // of the form NAME=VALUE.
  [[nodiscard]] static Result<Process> spawn(std::vector<std::string> arguments,
                                             const std::filesystem::path& log_path,
                                             std::vector<std::string> extra_environment = {});

  // Returns the process that write_pid_file recorded, unless it has exited. Never returns another
  // process, whatever the file contains.
  [[nodiscard]] static std::optional<Process> find(const std::filesystem::path& pid_path);
  static void remove_pid_file(const std::filesystem::path& pid_path);
  [[nodiscard]] Result<void> write_pid_file(const std::filesystem::path& pid_path) const;

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Returns whether the process has exited within `timeout`.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;
  [[nodiscard]] bool has_exited() const { return wait_for_exit(Duration::zero()); }
  // Whether it has received SIGKILL, but may not have released its resources yet.
  [[nodiscard]] bool is_being_killed() const;
  // For a spawned process that has exited: describes its exit, or returns nothing on status 0.
  [[nodiscard]] std::optional<std::string> get_failure() const;

 private:
  Process(pid_t pid, FileDescriptor descriptor) : pid_(pid), descriptor_(std::move(descriptor)) {}

  [[nodiscard]] static Result<Process> open(pid_t pid);

  pid_t pid_;
  FileDescriptor descriptor_;  // A pidfd.
};

}  // namespace epochfs::local_cluster
