// The functions of libfuse that the production handlers call. The linker prefers these definitions
// to those of the shared library.

#include <utility>

#include "kernel_model/linux/fuse_connection.h"

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int fuse_reply_err(fuse_req_t request, int error_number) {
  request->connection->send_reply(*request, error_number);
  return 0;
}

void fuse_reply_none(fuse_req_t request) { fuse_reply_err(request, 0); }

int fuse_reply_entry(fuse_req_t request, const fuse_entry_param* entry) {
  request->reply.entry = *entry;
  return fuse_reply_err(request, 0);
}

int fuse_reply_attr(fuse_req_t request, const struct stat* attributes, double timeout_s) {
  const fuse_entry_param entry{.attr = *attributes, .attr_timeout = timeout_s};
  return fuse_reply_entry(request, &entry);
}

int fuse_reply_open(fuse_req_t request, const fuse_file_info* info) {
  request->reply.info = *info;
  return fuse_reply_err(request, 0);
}

int fuse_reply_create(fuse_req_t request, const fuse_entry_param* entry,
                      const fuse_file_info* info) {
  request->reply.entry = *entry;
  return fuse_reply_open(request, info);
}

int fuse_reply_buf(fuse_req_t request, const char* data, size_t size_bytes) {
  request->reply.data.assign(data, size_bytes);
  return fuse_reply_err(request, 0);
}

// The size of the reply's `data` is the count.
int fuse_reply_write(fuse_req_t request, size_t size_bytes) {
  request->reply.data.resize(size_bytes);
  return fuse_reply_err(request, 0);
}

int fuse_reply_xattr(fuse_req_t request, size_t /*size_bytes*/) {
  return fuse_reply_err(request, 0);
}

// Each entry counts as one byte. An attempt that waits and is repeated starts a new reply.
size_t fuse_add_direntry_plus(fuse_req_t request, char* buffer, size_t capacity_bytes,
                              const char* name, const fuse_entry_param* entry, off_t next_offset) {
  if (capacity_bytes != 0) {
    auto& entries = request->reply.listed_entries;
    const auto offset = static_cast<uint64_t>(next_offset);
    std::erase_if(entries, [&](const auto& other) { return other.next_offset >= offset; });
    entries.push_back({name, offset, *entry});
    *buffer = 0;
  }
  return 1;
}

size_t fuse_add_direntry(fuse_req_t request, char* buffer, size_t capacity_bytes, const char* name,
                         const struct stat* attributes, off_t next_offset) {
  const fuse_entry_param entry{.attr = *attributes};
  return fuse_add_direntry_plus(request, buffer, capacity_bytes, name, &entry, next_offset);
}

const fuse_ctx* fuse_req_ctx(fuse_req_t request) { return &request->context; }

int fuse_req_interrupted(fuse_req_t request) { return request->is_interrupted ? 1 : 0; }

void fuse_req_interrupt_func(fuse_req_t request, fuse_interrupt_func_t callback, void* context) {
  request->on_interrupt = [=] { callback(request, context); };
  if (request->is_interrupted) {
    request->on_interrupt();
  }
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
