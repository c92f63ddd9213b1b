#pragma once

#include <cstdint>
#include <deque>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/lifetime.h"
#include "client/client.h"
#include "fuse/handlers/request_runner.h"
#include "net/background_pool.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Bounds the memory for the write-back of mapped pages.
//
// The kernel sends thousands of these WRITE requests without waiting for a reply, and they must be
// read to reach the requests behind them. So only a few run at a time, and the data of the others
// waits in an unnamed file. Each file gets only a share of that memory, so that a large or blocked
// write-back delays no other one. Follows the threading rule of its Runtime.
class WriteBackQueue {
 public:
  // The file is created in `directory_path` when it is first needed.
  WriteBackQueue(Runtime& runtime, client::Client& client, RequestRunner& runner,
                 std::string directory_path)
      : runtime_(runtime),
        client_(client),
        runner_(runner),
        directory_path_(std::move(directory_path)) {}

  void run_request(const FuseRequestPointer& request);

 private:
  struct QueuedRequest {
    FuseRequestPointer request;
    uint64_t file_offset = 0;
    uint64_t size_bytes = 0;
  };

  [[nodiscard]] bool may_start_request(const FuseRequest& request);
  void charge_memory(const FuseRequest& request);
  void release_memory(const FuseRequest& request);
  void start_request(const FuseRequestPointer& request);
  void start_queued_requests();
  void load_request(const QueuedRequest& queued);
  [[nodiscard]] bool store_data(std::string_view data);

  Runtime& runtime_;
  client::Client& client_;
  RequestRunner& runner_;
  std::string directory_path_;
  std::shared_ptr<FileDescriptor> file_;  // Only jobs use it.
  std::shared_future<bool> last_write_;
  uint64_t file_bytes_ = 0;
  std::vector<ByteRange> loaded_ranges_;                 // The next write frees their space.
  std::map<InodeId, std::deque<QueuedRequest>> queues_;  // None is empty.
  InodeId last_loaded_id_ = 0;                           // The files take turns.
  std::map<InodeId, uint64_t> running_bytes_by_file_;
  uint64_t running_bytes_ = 0;
  Timer poll_timer_{runtime_};
  Lifetime lifetime_;
  net::BackgroundPool writers_{"write-back"};
};

}  // namespace epochfs::fuse
