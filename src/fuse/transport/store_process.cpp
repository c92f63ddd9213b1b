#include "fuse/transport/store_process.h"

#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <tuple>

namespace epochfs::fuse {
namespace {

constexpr int kUnmapRequest = -1;  // Each other request is a descriptor of the parent.
constexpr int kResumeIntervalMs = 100;

// `parent` is a pidfd. Follows the fork of a process with threads, so it makes only
// async-signal-safe calls.
[[noreturn]] void serve_requests(int parent, int socket) {
  prctl(PR_SET_NAME, "syncfs-error");
  std::ignore = chdir("/");
  dup2(socket, STDIN_FILENO);
  dup2(parent, STDOUT_FILENO);
  close_range(STDOUT_FILENO + 1, UINT32_MAX, 0);  // The FUSE device would prevent an abort.
  void* page = MAP_FAILED;
  for (int request = 0; TEMP_FAILURE_RETRY(read(STDIN_FILENO, &request, sizeof(request))) > 0;) {
    if (request == kUnmapRequest && page != MAP_FAILED) {
      munmap(std::exchange(page, MAP_FAILED), 1);
    } else if (request != kUnmapRequest && page == MAP_FAILED) {
      const FileDescriptor file(
          static_cast<int>(syscall(SYS_pidfd_getfd, STDOUT_FILENO, request, 0)));
      page = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    }
    // A store instruction would raise SIGBUS after an abort.
    const bool is_done = request == kUnmapRequest ||
                         (page != MAP_FAILED && madvise(page, 1, MADV_POPULATE_WRITE) == 0);
    send(STDIN_FILENO, &is_done, sizeof(is_done), MSG_NOSIGNAL);
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<StoreProcess>> StoreProcess::start() {
  const FileDescriptor parent(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  std::array<int, 2> ends{};
  if (!parent.is_valid() ||
      socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error("cannot create the descriptors of the process syncfs-error");
  }
  FileDescriptor socket(ends[0]);
  const FileDescriptor child_socket(ends[1]);
  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error("cannot start the process syncfs-error");
  }
  if (process_id == 0) {
    serve_requests(parent.get(), child_socket.get());
  }
  return std::unique_ptr<StoreProcess>(new StoreProcess(process_id, std::move(socket)));
}

StoreProcess::~StoreProcess() {
  kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

bool StoreProcess::dirty_page(const FileDescriptor& file) const { return send_request(file.get()); }

bool StoreProcess::unmap_page() const { return send_request(kUnmapRequest); }

bool StoreProcess::send_request(int descriptor) const {
  if (send(socket_.get(), &descriptor, sizeof(descriptor), MSG_NOSIGNAL) <= 0) {
    return false;
  }
  // A stopped child would block this request and each later one.
  for (pollfd reply{socket_.get(), POLLIN, 0}; poll(&reply, 1, kResumeIntervalMs) <= 0;) {
    kill(process_id_, SIGCONT);
  }
  bool is_done = false;
  return TEMP_FAILURE_RETRY(read(socket_.get(), &is_done, sizeof(is_done))) > 0 && is_done;
}

}  // namespace epochfs::fuse
