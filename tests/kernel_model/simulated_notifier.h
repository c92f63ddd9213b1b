#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <set>
#include <string>
#include <vector>

#include "fuse/coherence/kernel.h"
#include "kernel_model/linux/machine.h"
#include "support/simulated_process.h"

namespace epochfs::kernel_model {

// Makes the system calls of fuse::KernelNotifier, in the same order, on a modeled kernel. Each
// effect has its own thread.
class SimulatedNotifier final : public fuse::Kernel {
 public:
  explicit SimulatedNotifier(Machine& machine) : machine_(machine) {}

  // Must precede the first effect.
  void attach_process(SimulatedProcess& process) { process_ = &process; }
  [[nodiscard]] bool has_jobs() const { return job_count_ != 0; }

  void invalidate_inode(InodeId inode_id) override;
  void invalidate_inodes(std::vector<InodeId> inode_ids, std::vector<pid_t> thread_ids,
                         InodeListCallback on_done) override;
  void invalidate_pages(InodeId inode_id, std::vector<ByteRange> ranges, bool may_be_dirty,
                        std::vector<pid_t> thread_ids, Task on_done) override;
  void write_back_pages(InodeId inode_id, std::function<void(bool)> on_done) override;
  void read_cached_data(InodeId inode_id, ByteRange range, std::vector<pid_t> thread_ids,
                        DataCallback on_done) override;
  void expire_names(InodeId parent_id, std::vector<std::string> names, Task on_done) override;
  void drop_names(uint64_t parent_node_id, std::vector<std::string> names, Task on_done) override;
  std::function<bool()> pass_inode_lock(InodeId inode_id, Task on_done) override;
  void release_inodes(std::vector<fuse::UnusedInode> inodes) override;
  void raise_size(InodeId inode_id, uint64_t size_bytes, Task on_done) override;
  void refresh_attributes(InodeId inode_id, pid_t thread_id, const fuse::KernelAttributes& expected,
                          AttributeCallback on_done, Task on_returned) override;
  void look_up_path(std::string path, PathCallback on_done) override;
  void read_arguments(const fuse::SystemCall& call, PathListCallback on_done) override;
  void look_up_arguments(const fuse::SystemCall& call, std::function<void(bool)> on_done) override;
  void run_inspection(Task work, Task on_done) override;

  [[nodiscard]] std::set<std::filesystem::path> list_mount_point_paths() const override {
    return {};
  }
  [[nodiscard]] uint64_t get_node_id(InodeId inode_id) const override { return inode_id; }
  [[nodiscard]] bool has_direct_mappings() const override;
  [[nodiscard]] bool is_own_thread(pid_t thread_id) const override;
  [[nodiscard]] bool is_opening_file(pid_t thread_id) const override;
  [[nodiscard]] bool is_checking_permission(pid_t thread_id) const override;
  [[nodiscard]] fuse::SystemCall read_system_call(pid_t thread_id) const override;

 private:
  // The result of `job`, if any, runs as a task of the daemon.
  void start_job(std::string name, std::function<Task()> job);
  // Precedes each system call of a job. A paused daemon makes none.
  void enter_kernel();
  Result<DentryPointer> open_path(const std::string& path);
  void wait_for_threads(const std::vector<pid_t>& thread_ids);
  std::optional<fuse::KernelAttributes> read_after_refresh(
      InodeId inode_id, const fuse::KernelAttributes& expected,
      const std::shared_ptr<bool>& has_returned);

  Machine& machine_;
  SimulatedProcess* process_ = nullptr;
  uint64_t job_count_ = 0;
  std::set<pid_t> opening_thread_ids_;
  std::list<DentryPointer> open_dentries_;  // Null if the lookup has failed.
};

}  // namespace epochfs::kernel_model
