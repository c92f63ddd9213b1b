#include "scenario/worker_group.h"

#include <linux/futex.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <climits>
#include <csignal>
#include <thread>

namespace epochfs::scenario {

WorkerGroup::~WorkerGroup() {
  for (const pid_t pid : running_pids_) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

Result<void> WorkerGroup::start_workers(uint32_t count,
                                        const std::function<Result<void>(uint32_t)>& body,
                                        uint32_t first_index) {
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    if (index % machines_.get_machine_count() == machines_.get_machine_index()) {
      RETURN_IF_ERROR(start_local_worker([&] { return body(index); }));
    }
  }
  return {};
}

Result<void> WorkerGroup::start_local_worker(const std::function<Result<void>()>& body) {
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error(fmt::format("cannot start worker {}", worker_count_));
  }
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    spdlog::set_level(std::max(spdlog::get_level(), spdlog::level::warn));
    const Result<void> result = body();
    if (!result) {
      spdlog::error("worker {}: {}", worker_count_, result.error().message);
    }
    _exit(result ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  running_pids_.push_back(pid);
  ++worker_count_;
  return {};
}

// std::atomic::wait does not work across processes.
void WorkerGroup::finish_phase() {
  ++state_->finished_count;
  while (!is_phase_over()) {
    syscall(SYS_futex, &state_->phase, FUTEX_WAIT, worker_phase_, nullptr, nullptr, 0);
  }
  ++worker_phase_;
}

void WorkerGroup::start_next_phase() {
  ++state_->phase;
  syscall(SYS_futex, &state_->phase, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

Result<void> WorkerGroup::wait_for_phase_end() {
  return wait_until(
      [this] { return state_->finished_count == worker_count_ * (state_->phase + 1); });
}

Result<void> WorkerGroup::wait_for_exit() {
  return wait_until([this] { return running_pids_.empty(); });
}

Result<void> WorkerGroup::run_next_phase() {
  start_next_phase();
  return wait_for_phase_end();
}

Result<void> WorkerGroup::run_until_exit() {
  start_next_phase();
  return wait_for_exit();
}

Result<void> WorkerGroup::wait_until(const std::function<bool()>& condition) {
  while (!condition()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    if (siginfo_t child{};
        waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0 && child.si_pid == 0) {
      continue;
    }
    int failed_status = 0;
    std::erase_if(running_pids_, [&](pid_t pid) {
      int status = 0;
      const bool has_exited = waitpid(pid, &status, WNOHANG) == pid;
      failed_status |= status;
      return has_exited;
    });
    if (failed_status != 0) {
      return make_error(std::errc::io_error, "a worker failed with wait status {}", failed_status);
    }
  }
  return machines_.wait_for_machines();
}

}  // namespace epochfs::scenario
