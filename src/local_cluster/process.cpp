#include "local_cluster/process.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sstream>

#include "base/whole_file.h"

namespace epochfs::local_cluster {
namespace {

namespace fs = std::filesystem;

fs::path get_fingerprint_path(fs::path pid_path) { return pid_path.replace_extension(".process"); }

// Returns the PID, followed by what distinguishes the process from any other with that PID: its
// start time and boot. The inode of the directory makes a copy of the cluster directory a cluster
// that is not running.
Result<std::string> compute_fingerprint(pid_t pid, const fs::path& pid_path) {
  constexpr int kStartTimeIndex = 19;  // Among the fields after the program name; see proc(5).
  ASSIGN_OR_RETURN(const std::string boot_id, read_whole_file("/proc/sys/kernel/random/boot_id"));
  ASSIGN_OR_RETURN(const std::string status, read_whole_file(fmt::format("/proc/{}/stat", pid)));
  std::istringstream fields(status.substr(status.rfind(')') + 1));
  std::string start_time;
  for (int index = 0; index <= kStartTimeIndex; ++index) {
    fields >> start_time;
  }
  struct stat directory{};
  if (stat(pid_path.parent_path().c_str(), &directory) != 0) {
    return make_system_error(pid_path.parent_path().string());
  }
  return fmt::format("{} {} {} {}", pid, start_time, directory.st_ino, boot_id);
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& text : strings) {
    pointers.push_back(text.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

Result<Process> Process::spawn(std::vector<std::string> arguments, const fs::path& log_path,
                               std::vector<std::string> extra_environment) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  const absl::Cleanup destroy_parameters = [&] {
    posix_spawn_file_actions_destroy(&actions);
    posix_spawnattr_destroy(&attributes);
  };
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, S_IRUSR | S_IWUSR);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions, "/");
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  for (char** variable = environ; *variable != nullptr; ++variable) {
    // The caller's service manager must not hear from the new process.
    if (!std::string_view(*variable).starts_with("NOTIFY_SOCKET=")) {
      extra_environment.emplace_back(*variable);
    }
  }
  pid_t pid = 0;
  errno = posix_spawnp(&pid, arguments.front().c_str(), &actions, &attributes,
                       make_pointer_array(arguments).data(),
                       make_pointer_array(extra_environment).data());
  if (errno != 0) {
    return make_system_error(
        fmt::format("cannot start {:?} with output to {:?}", arguments.front(), log_path.string()));
  }
  return open(pid);
}

Result<Process> Process::open(pid_t pid) {
  const int descriptor = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (descriptor < 0) {
    return make_system_error(fmt::format("pidfd_open of PID {}", pid));
  }
  return Process(pid, FileDescriptor(descriptor));
}

std::optional<Process> Process::find(const fs::path& pid_path) {
  const std::string fingerprint = read_whole_file(get_fingerprint_path(pid_path)).value_or("");
  pid_t pid = 0;
  std::istringstream(fingerprint) >> pid;
  // Opened before the comparison, so that the PID cannot be reused in between.
  Result<Process> process = open(pid);
  if (!process || compute_fingerprint(pid, pid_path) != fingerprint || process->has_exited()) {
    return std::nullopt;
  }
  return std::move(*process);
}

void Process::remove_pid_file(const fs::path& pid_path) {
  fs::remove(pid_path);
  fs::remove(get_fingerprint_path(pid_path));
}

Result<void> Process::write_pid_file(const fs::path& pid_path) const {
  ASSIGN_OR_RETURN(const std::string fingerprint, compute_fingerprint(pid_, pid_path));
  RETURN_IF_ERROR(replace_file(get_fingerprint_path(pid_path), fingerprint));
  return replace_file(pid_path, fmt::format("{}\n", pid_));
}

void Process::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0);
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec limit{seconds.count(), (timeout - seconds).count()};
  return ppoll(&request, 1, &limit, nullptr) == 1;
}

bool Process::is_being_killed() const {
  constexpr std::string_view kLabel = "\nShdPnd:";
  const std::string status = read_whole_file(fmt::format("/proc/{}/status", pid_)).value_or("");
  const size_t label_index = status.find(kLabel);
  uint64_t pending_signals = 0;
  if (label_index != std::string::npos) {
    std::istringstream(status.substr(label_index + kLabel.size())) >> std::hex >> pending_signals;
  }
  return (pending_signals & (1U << (SIGKILL - 1))) != 0;
}

std::optional<std::string> Process::get_failure() const {
  siginfo_t exit_info{};
  waitid(P_PID, pid_, &exit_info, WEXITED | WNOWAIT);
  if (exit_info.si_status == 0) {
    return std::nullopt;
  }
  return exit_info.si_code == CLD_EXITED
             ? fmt::format("exited with status {}", exit_info.si_status)
             : fmt::format("was terminated by signal {}", exit_info.si_status);
}

}  // namespace epochfs::local_cluster
