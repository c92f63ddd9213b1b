#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/units.h"
#include "fuse/transport/libfuse.h"
#include "model/identifiers.h"

// The parts of the FUSE wire protocol that libfuse 3.14 does not expose.

namespace epochfs::fuse {

// Holds the largest WRITE that libfuse negotiates.
inline constexpr size_t kRequestBufferBytes = kMiB + 4 * kKiB;

// The handle of the daemon's own OPEN, and of an FSYNCDIR that stands for an unmount.
inline constexpr uint64_t kDaemonFileHandle = UINT64_MAX;

// A file without a name, whose FLUSH stands for an unmount. No cluster has this many shards.
inline constexpr uint64_t kUnmountHookNodeId = make_id(UINT16_MAX, 3);

// The handle of the FSYNCDIR that stands for that FLUSH.
inline constexpr uint64_t kUnmountHookHandle = UINT64_MAX - 1;

// Added to the flags of a SETXATTR unless the kernel asks to clear the set-group-ID bit.
inline constexpr int kKeepSetGroupIdFlag = 1 << 30;

// The default INIT handler.
void negotiate_capabilities(void* context, fuse_conn_info* connection);

[[nodiscard]] size_t get_request_size(const char* request);
// False for RELEASE and FORGET.
[[nodiscard]] bool is_awaited_request(const char* request);
// Whether `request` is a GETLK, SETLK or SETLKW.
[[nodiscard]] bool is_lock_request(const char* request);
// Returns the id and the data of a NOTIFY_REPLY, and nothing for another request.
[[nodiscard]] std::optional<std::pair<uint64_t, std::string_view>> parse_retrieve_reply(
    const char* request);

// Whether `request` is an INIT that offers shared mappings of direct handles, which are accepted.
[[nodiscard]] bool offers_direct_mappings(const char* request);
// Whether that INIT shows that the kernel can expire a name without dropping its dentry.
[[nodiscard]] bool offers_name_expiry(const char* request);
// Whether that INIT offers FUSE over io_uring.
[[nodiscard]] bool offers_ring(const char* request);
// Adds the flags that libfuse does not know to its reply.
void add_init_flags(const char* request, bool accepts_ring, std::string& reply);

// Returns "other" for rare and unknown opcodes.
[[nodiscard]] const char* get_opcode_name(uint32_t opcode);

// Writes one complete message.
void write_parts(int device_descriptor, std::span<const iovec> parts);

// One request that libfuse dispatches, and the replies that are made meanwhile.
class DispatchScope {
 public:
  // `buffer` holds a request, and has a capacity of at least a page. `replies` is empty.
  DispatchScope(int device_descriptor, char* buffer, std::string& replies)
      : device_descriptor_(device_descriptor), buffer_(buffer), replies_(replies) {}

  // Runs `function`, and buffers the replies that the calling thread makes in it.
  void collect_replies(absl::FunctionRef<void()> function);
  // Passes each of them to `write_reply`, and clears them.
  void write_replies(
      absl::FunctionRef<void(pid_t waiting_thread_id, std::string_view)> write_reply);

  // Turns a SYNCFS, a DESTROY or the FLUSH of kUnmountHookNodeId into an FSYNCDIR, and FUSE_ROOT_ID
  // into `root_id`. Gives a SETXATTR the layout that libfuse expects. Returns the request's size.
  size_t translate_request(uint64_t root_id);
  [[nodiscard]] char* get_request() const { return buffer_; }
  [[nodiscard]] uint32_t get_opcode() const;
  // Fails the request, unless it takes no reply.
  void fail_request(std::errc code);

  // Whether the request of this thread's scope has a flag that asks to clear set-id bits.
  [[nodiscard]] static bool has_clear_set_id_flag();
  [[nodiscard]] static uint64_t get_request_id();  // The field `unique` of that request.
  // That request must be a SETLK or SETLKW.
  [[nodiscard]] static uint32_t get_locking_process_id();
  // Returns false for a notification, and if this thread has no scope for that device.
  [[nodiscard]] static bool try_to_buffer_reply(int device_descriptor,
                                                std::span<const iovec> parts);

 private:
  int device_descriptor_;
  char* buffer_;
  std::string& replies_;
};

}  // namespace epochfs::fuse
