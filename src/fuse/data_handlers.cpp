// READ, WRITE and FALLOCATE.

#include <fcntl.h>

#include <algorithm>
#include <string>

#include "base/probe.h"
#include "fuse/fuse_channel.h"
#include "fuse/handlers.h"

namespace epochfs {
namespace {

constexpr uint64_t kMinPageBytes = 4 * kKiB;

// Only a complete page can be mapped.
void record_filled_page(FuseAdapter& adapter, InodeId inode_id) {
  if (KernelInode* inode = adapter.get_cache().find_inode(inode_id)) {
    inode->has_pages = true;
  }
}

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, size_t size_bytes, off_t offset,
                 fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer read_request = adapter.make_request(
      handle,
      [=, &adapter, file_handle = info->fh](FuseRequest& request,
                                            Operation& operation) -> Result<void> {
        RETURN_IF_ERROR(adapter.find_open_file(file_handle));
        ASSIGN_OR_RETURN(std::string data, operation.read_data(inode_id, offset, size_bytes));
        record_filled_page(adapter, inode_id);
        fuse_reply_buf(request.handle, data.data(), data.size());
        return {};
      });
  read_request->locked_file_id = inode_id;
  adapter.get_runner().run_request(read_request);
}

// The body of a WRITE.
struct DataWriter {
  Result<void> operator()(FuseRequest& request, Operation& operation) {
    FuseAdapter& adapter = get_adapter(request.handle);
    ASSIGN_OR_RETURN(const OpenFile* file, adapter.find_open_file(file_handle));
    // The kernel follows a synchronous write with FSYNC, unless it bypasses the page cache.
    const bool must_save = file->is_direct && (flags & O_DSYNC) != 0;
    if (!is_written) {
      RETURN_IF_ERROR(write_data(adapter, request, operation, *file));
      is_written = true;
      if (must_save) {
        adapter.get_runtime().post_task([&adapter, held = request.shared_from_this()] {
          adapter.get_runner().run_request(held);
        });
        return tl::unexpected(Error{kPostponed});
      }
    }
    if (must_save) {
      RETURN_IF_ERROR(operation.save_mutations());
    }
    fuse_reply_write(request.handle, request.data.size());
    return {};
  }

  Result<void> write_data(FuseAdapter& adapter, const FuseRequest& request, Operation& operation,
                          const OpenFile& file) const {
    WriteOptions options{.is_append = (flags & O_APPEND) != 0};
    if (clears_set_id_bits) {
      ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
      options.mode_bits_to_clear = request.caller.get_set_id_bits_to_clear(*access);
    }
    ASSIGN_OR_RETURN(const uint64_t actual_offset,
                     operation.write_data(inode_id, offset, request.data, options));
    adapter.record_change(inode_id);
    if (actual_offset != offset && !file.is_direct) {
      PROBE("fuse.append_at_stale_offset");
      adapter.get_invalidator().invalidate_file(inode_id);
    } else if (options.mode_bits_to_clear != 0) {
      adapter.get_notifier().invalidate_attributes(inode_id);
    }
    return {};
  }

  InodeId inode_id = 0;
  uint64_t file_handle = 0;
  uint64_t offset = 0;
  int flags = 0;
  bool clears_set_id_bits = false;
  bool is_written = false;
};

void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, size_t size_bytes,
                  off_t offset, fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const bool is_write_back = info->writepage != 0;
  if (!is_write_back && size_bytes >= kMinPageBytes) {
    record_filled_page(adapter, inode_id);
  }
  const FuseRequestPointer request = adapter.make_request(
      handle, DataWriter{.inode_id = inode_id,
                         .file_handle = info->fh,
                         .offset = static_cast<uint64_t>(offset),
                         .flags = is_write_back ? 0 : info->flags,
                         .clears_set_id_bits = FuseChannel::must_clear_set_id_bits()});
  request->locked_file_id = inode_id;
  request->data = {data, size_bytes};
  adapter.get_runner().run_request(request);
}

// Space is charged when data is written, so allocation only extends the file. Zeroing writes the
// zeros, in one mutation.
Result<void> allocate_range(Operation& operation, InodeId inode_id, int mode, uint64_t offset,
                            uint64_t end_offset) {
  ASSIGN_OR_RETURN(const InodeView inode, operation.get_attributes(inode_id));
  const uint64_t size_bytes = inode.get_size_bytes();
  if ((mode & FALLOC_FL_KEEP_SIZE) != 0) {
    end_offset = std::min(end_offset, size_bytes);
  }
  const bool is_zeroing = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  if (is_zeroing && offset < std::min(end_offset, size_bytes)) {
    if (end_offset - offset > kMaxTransferBytes) {
      return make_error(std::errc::not_supported, "cannot zero size_bytes={} at once",
                        end_offset - offset);
    }
    RETURN_IF_ERROR(
        operation.write_data(inode_id, offset, std::string(end_offset - offset, '\0'), {}));
  } else if (end_offset > size_bytes) {
    RETURN_IF_ERROR(operation.set_attributes(inode_id, {.size_bytes = end_offset}));
  }
  return {};
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int mode, off_t offset,
                      off_t size_bytes, fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  adapter.run_request(
      handle,
      [=, &adapter, file_handle = info->fh](FuseRequest& request,
                                            Operation& operation) -> Result<void> {
        RETURN_IF_ERROR(adapter.find_open_file(file_handle));
        RETURN_IF_ERROR(allocate_range(operation, inode_id, mode, offset, offset + size_bytes));
        adapter.record_change(inode_id);
        return reply_with_success(request);
      });
}

}  // namespace

void add_data_handlers(fuse_lowlevel_ops& operations) {
  operations.read = handle_read;
  operations.write = handle_write;
  operations.fallocate = handle_fallocate;
}

}  // namespace epochfs
