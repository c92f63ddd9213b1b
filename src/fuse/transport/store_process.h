#pragma once

#include <sys/types.h>

#include <memory>
#include <utility>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace epochfs::fuse {

// A child process that stores to a shared mapping for this one.
//
// The kernel can start a write-back during a store, whose fault then waits for that WRITE with the
// lock of its address space. A worker of the daemon may need the daemon's lock before it replies.
class StoreProcess {
 public:
  [[nodiscard]] static Result<std::unique_ptr<StoreProcess>> start();
  StoreProcess(const StoreProcess&) = delete;
  StoreProcess& operator=(const StoreProcess&) = delete;
  ~StoreProcess();

  // Dirties the first page of `file`, which stays mapped until unmap_page. Returns false if that
  // fails, or if the child has exited.
  [[nodiscard]] bool dirty_page(const FileDescriptor& file) const;
  // Returns false if the child has exited.
  bool unmap_page() const;

 private:
  StoreProcess(pid_t process_id, FileDescriptor socket)
      : process_id_(process_id), socket_(std::move(socket)) {}

  [[nodiscard]] bool send_request(int descriptor) const;

  pid_t process_id_;
  FileDescriptor socket_;  // The child exits when it is closed.
};

}  // namespace epochfs::fuse
