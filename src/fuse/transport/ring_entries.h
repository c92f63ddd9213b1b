#pragma once

#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "base/file_descriptor.h"
#include "base/result.h"

struct io_uring;      // NOLINT(readability-identifier-naming)
struct io_uring_sqe;  // NOLINT(readability-identifier-naming)

namespace epochfs::fuse {

// Submits the queued commands if no submission queue entry is free.
[[nodiscard]] io_uring_sqe& get_submission(io_uring& ring);

// The buffers for one request of FUSE over io_uring and its reply. The kernel fills them only on
// the thread that has submitted the entry's last command, whenever that returns to user mode.
class RingEntry {
 public:
  // Each prepares a command whose completion, with `this` as its data, delivers the next request.
  void prepare_registration(io_uring& ring, int device_descriptor);
  void prepare_commit(io_uring& ring, int device_descriptor);

  // Follows a completion. Returns the request in the layout of the FUSE device.
  [[nodiscard]] char* take_request();
  [[nodiscard]] const fuse_in_header& get_request_header() const { return header_.request; }
  // Both overwrite the request.
  void set_reply(std::string_view reply);
  void set_error(int error_number);

  [[nodiscard]] uint16_t get_queue_index() const { return queue_index_; }
  [[nodiscard]] bool has_received_request() const { return header_.commit_id != 0; }
  [[nodiscard]] bool has_new_request() const;

 private:
  friend class RingEntries;

  // fuse_uring_req_header, which the kernel headers of Linux 6.1 lack.
  struct Header {
    fuse_in_header request;  // Or the fuse_out_header of the reply.
    std::array<char, 128 - sizeof(fuse_in_header)> padding;
    std::array<char, 120> arguments;
    // Overlays the unused end of the arguments, and the flags, which each request sets to 0.
    iovec droppable_range;
    uint64_t commit_id;
    uint32_t payload_bytes;
    std::array<uint32_t, 3> reserved;
  };
  static_assert(sizeof(Header) == 288);

  io_uring_sqe& prepare_command(io_uring& ring, int device_descriptor, uint32_t command);

  // All fields start as the zeros of an anonymous mapping.
  alignas(64) Header header_;
  std::array<iovec, 2> buffers_;  // The header and the payload.
  uint64_t taken_commit_id_;
  uint32_t resident_bytes_;
  uint16_t queue_index_;
};

// The memory of all entries of a connection. The kernel cannot unregister an entry, so none is ever
// freed, but only pages in use are resident. A forked child shares the entries, and has its own
// payloads. Thread-safe for different entries.
class RingEntries {
 public:
  [[nodiscard]] static Result<std::unique_ptr<RingEntries>> create(uint32_t max_write_bytes);
  ~RingEntries();

  // Returns nullptr if the reserved address range is exhausted.
  [[nodiscard]] RingEntry* add_entry(uint16_t queue_index);
  [[nodiscard]] std::span<RingEntry> get_entries() const;

  // Accounts for a message in the payload. Returns its resident bytes before and after.
  std::pair<size_t, size_t> record_use(RingEntry& entry, size_t message_bytes);
  // Frees the pages of the payload. Returns false, and keeps them, if a new request has arrived.
  bool drop_payload(RingEntry& entry);
  [[nodiscard]] uint64_t get_resident_bytes() const;

 private:
  struct SharedState;

  explicit RingEntries(size_t slot_bytes) : slot_bytes_(slot_bytes) {}

  const size_t slot_bytes_;
  SharedState* state_ = nullptr;
  char* slots_ = nullptr;
  FileDescriptor process_;
};

}  // namespace epochfs::fuse
