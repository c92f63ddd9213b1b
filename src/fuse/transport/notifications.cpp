#include "fuse/transport/notifications.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <tuple>

namespace epochfs::fuse {
namespace {

// The kernel headers of Linux 6.1 lack these definitions.
constexpr int32_t kResendCode = 7;
constexpr int32_t kPruneCode = 9;
constexpr uint32_t kExpireOnlyFlag = 1;

struct EntryInvalidation {
  uint64_t parent_id = 0;
  uint32_t name_bytes = 0;
  uint32_t flags = 0;
};

struct PruneRequest {
  uint32_t inode_count = 0;
  std::array<uint32_t, 3> padding{};
};

template <typename Arguments>
bool send_notification(int device_descriptor, int32_t code, Arguments arguments,
                       const void* payload = nullptr, size_t payload_bytes = 0) {
  fuse_out_header header{
      .len = static_cast<uint32_t>(sizeof(fuse_out_header) + sizeof(arguments) + payload_bytes),
      .error = code};
  const std::array<iovec, 3> parts{{{&header, sizeof(header)},
                                    {&arguments, sizeof(arguments)},
                                    {const_cast<void*>(payload), payload_bytes}}};
  return writev(device_descriptor, parts.data(), parts.size()) >= 0;
}

}  // namespace

// A negative offset selects no page, and a length of 0 all further pages.
bool send_inode_invalidation(int device_descriptor, InodeId inode_id,
                             const std::optional<ByteRange>& range) {
  fuse_notify_inval_inode_out arguments{.ino = inode_id, .off = -1};
  if (range && range->begin <= INT64_MAX) {
    arguments.off = static_cast<int64_t>(range->begin);
    arguments.len = range->end > INT64_MAX ? 0 : static_cast<int64_t>(range->end - range->begin);
  }
  return send_notification(device_descriptor, FUSE_NOTIFY_INVAL_INODE, arguments);
}

// fuse_notify_store raises the size before it copies the data. A real byte could overwrite a store
// to a mapping, so the payload is a null pointer and the copy fails with EFAULT.
void send_size_notification(int device_descriptor, InodeId inode_id, uint64_t size_bytes) {
  send_notification(device_descriptor, FUSE_NOTIFY_STORE,
                    fuse_notify_store_out{.nodeid = inode_id, .offset = size_bytes - 1, .size = 1},
                    nullptr, 1);
}

void send_entry_invalidation(int device_descriptor, InodeId parent_id, const std::string& name,
                             bool is_expire_only) {
  send_notification(device_descriptor, FUSE_NOTIFY_INVAL_ENTRY,
                    EntryInvalidation{parent_id, static_cast<uint32_t>(name.size()),
                                      is_expire_only ? kExpireOnlyFlag : 0},
                    name.c_str(), name.size() + 1);
}

bool send_retrieve_notification(int device_descriptor, uint64_t reply_id, InodeId inode_id,
                                const ByteRange& range) {
  return send_notification(
      device_descriptor, FUSE_NOTIFY_RETRIEVE,
      fuse_notify_retrieve_out{.notify_unique = reply_id,
                               .nodeid = inode_id,
                               .offset = range.begin,
                               .size = static_cast<uint32_t>(range.end - range.begin)});
}

bool send_prune_notification(int device_descriptor, std::span<const InodeId> inode_ids) {
  return send_notification(device_descriptor, kPruneCode,
                           PruneRequest{static_cast<uint32_t>(inode_ids.size())}, inode_ids.data(),
                           inode_ids.size_bytes());
}

void fail_pending_requests(int device_descriptor) {
  static struct {
    fuse_in_header header;
    std::array<char, 2U << 20U> arguments;  // Above the largest WRITE.
  } request;
  send_notification(device_descriptor, kResendCode, uint64_t{0});
  // Callers can repeat their requests without end.
  for (int count = 0; count < 10'000 && read(device_descriptor, &request, sizeof(request)) > 0;
       ++count) {
    const fuse_out_header reply{sizeof(reply), -ENOTCONN, request.header.unique};
    std::ignore = write(device_descriptor, &reply, sizeof(reply));
  }
}

}  // namespace epochfs::fuse
