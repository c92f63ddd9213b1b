#include "mount/watchdog.h"

#include <absl/time/time.h>
#include <dirent.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <csignal>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"
#include "fuse/transport/notifications.h"
#include "fuse/transport/ring_transport.h"
#include "mount/connection_files.h"

namespace epochfs::mount {
namespace {

constexpr int kParentDeathSignal = SIGUSR1;
constexpr Duration kCoreDumpPollInterval = std::chrono::seconds(1);

// The last thread to exit frees the memory and closes the files of the process. On a busy CPU that
// is a SCHED_IDLE thread, which would need minutes.
void reset_idle_policies(pid_t daemon_id) {
  std::array<char, 32> path{};
  fmt::format_to(path.data(), "/proc/{}/task", daemon_id);
  const FileDescriptor directory(open(path.data(), O_RDONLY | O_CLOEXEC));
  alignas(dirent64) std::array<char, 4096> entries{};
  ssize_t size_bytes = 0;
  while ((size_bytes = getdents64(directory.get(), entries.data(), entries.size())) > 0) {
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* entry = reinterpret_cast<const dirent64*>(entries.data() + offset);
      offset += entry->d_reclen;
      const std::string_view name = entry->d_name;
      pid_t thread_id = 0;
      std::from_chars(name.begin(), name.end(), thread_id);
      // tgkill rejects threads of other processes, in case /proc is of another PID namespace.
      if (tgkill(daemon_id, thread_id, 0) == 0 && sched_getscheduler(thread_id) == SCHED_IDLE) {
        const sched_param parameters{};
        sched_setscheduler(thread_id, SCHED_OTHER, &parameters);
      }
    }
  }
}

// A core dump waits for all threads to stop before any of them exits.
bool is_dumping_core(int status_descriptor) {
  std::array<char, 16384> text{};
  const ssize_t size_bytes = pread(status_descriptor, text.data(), text.size(), 0);
  return size_bytes > 0 && std::string_view(text.data(), size_bytes).find("CoreDumping:\t1") !=
                               std::string_view::npos;
}

// Follows the fork of a process with threads, so it makes only async-signal-safe calls. The kernel
// sends the parent death signal when the forking thread exits, even if other threads cannot.
[[noreturn]] void watch_daemon(pid_t daemon_id, int abort_descriptor, int status_descriptor,
                               int namespace_descriptor, const fuse::FuseChannel& channel,
                               fuse::PageExpiry& page_expiry) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, kParentDeathSignal);
  // A kill of the daemon's process group, or of all processes with its name, must miss this one.
  setsid();
  prctl(PR_SET_NAME, "fuse-watchdog");
  std::ignore = chdir("/");
  dup2(status_descriptor, STDIN_FILENO);
  dup2(abort_descriptor, STDOUT_FILENO);
  dup2(fuse_session_fd(channel.get_session()), STDERR_FILENO);
  dup2(namespace_descriptor, STDERR_FILENO + 1);
  close_range(STDERR_FILENO + 2, UINT32_MAX, 0);
  while (getppid() == daemon_id && !is_dumping_core(STDIN_FILENO)) {
    const timespec timeout = absl::ToTimespec(absl::FromChrono(
        std::min(page_expiry.drop_expired_pages(STDERR_FILENO), kCoreDumpPollInterval)));
    siginfo_t info{};
    if (sigtimedwait(&signals, &info, &timeout) == kParentDeathSignal && info.si_pid == daemon_id) {
      break;
    }
  }
  reset_idle_policies(daemon_id);
  page_expiry.drop_all_pages(STDERR_FILENO, [&](uint64_t file_node_id) {
    if (const fuse::RingTransport* ring = channel.get_ring()) {
      ring->fail_abandoned_requests(STDERR_FILENO, file_node_id);
    } else {
      fuse::fail_pending_requests(STDERR_FILENO);
    }
  });
  _exit(write(STDOUT_FILENO, "1", 1) == 1 ? 0 : 1);
}

}  // namespace

Result<std::unique_ptr<Watchdog>> Watchdog::start(const system::MountEntry& mount,
                                                  const fuse::FuseChannel& channel,
                                                  fuse::PageExpiry& page_expiry) {
  ASSIGN_OR_RETURN(const FileDescriptor abort_file, open_connection_file(mount, "abort", O_WRONLY));
  const FileDescriptor status_file(open("/proc/self/status", O_RDONLY | O_CLOEXEC));
  FileDescriptor namespace_file(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
  const pid_t daemon_id = getpid();
  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error("cannot start the watchdog");
  }
  if (process_id == 0) {
    watch_daemon(daemon_id, abort_file.get(), status_file.get(), namespace_file.get(), channel,
                 page_expiry);
  }
  return std::unique_ptr<Watchdog>(new Watchdog(process_id, std::move(namespace_file)));
}

void Watchdog::abort_connection() const {
  kill(process_id_, kParentDeathSignal);
  siginfo_t info{};
  waitid(P_PID, process_id_, &info, WEXITED | WNOWAIT);  // The destructor reaps it.
}

Watchdog::~Watchdog() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace epochfs::mount
