// READ, WRITE, FALLOCATE and LSEEK.

#include <fcntl.h>
#include <linux/capability.h>
#include <unistd.h>

#include <optional>
#include <string>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/transport/fuse_channel.h"
#include "model/file_allocation.h"
#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

void record_filled_page(FuseAdapter& adapter, InodeId inode_id) {
  if (KernelInode* inode = adapter.get_cache().find_inode(inode_id)) {
    inode->has_pages = true;
  }
}

// The body of a READ.
struct DataReader {
  Result<void> operator()(FuseRequest& request, client::Operation& operation) {
    FuseAdapter& adapter = get_adapter(request.handle);
    RETURN_IF_ERROR(adapter.find_open_file(file_handle));
    ASSIGN_OR_RETURN(std::string data, operation.read_data(inode_id, offset, size_bytes));
    if (needs_refresh(adapter, request, data.size())) {
      adapter.get_attribute_refresher().refresh_attributes(
          inode_id, request.caller.get_thread_id(),
          [this, &adapter, held = request.shared_from_this()](std::optional<uint64_t> file_bytes) {
            if (!file_bytes) {
              adapter.get_outdated_sizes().record_failed_refresh(inode_id);
            }
            kernel_size_bytes = file_bytes.value_or(0);  // `held` owns this object.
            adapter.get_runner().run_request(held);
          });
      return tl::unexpected(Error{kPostponed});
    }
    if (data.size() < size_bytes) {
      adapter.record_data_reply(request, inode_id);
    }
    adapter.get_outdated_sizes().record_read_reply(inode_id, /*has_attributes=*/false);
    record_filled_page(adapter, inode_id);
    fuse_reply_buf(request.handle, data.data(), data.size());
    return {};
  }

  // Past the end of the file and up to its own size, the kernel would return zeros.
  bool needs_refresh(FuseAdapter& adapter, const FuseRequest& request, uint64_t data_bytes) const {
    const bool is_end_of_file = data_bytes < size_bytes;
    if (!is_end_of_file && adapter.get_attribute_refresher().is_congested(inode_id)) {
      return false;
    }
    if (kernel_size_bytes && (!is_end_of_file || *kernel_size_bytes <= offset + data_bytes)) {
      return false;
    }
    return adapter.get_outdated_sizes().needs_refresh(inode_id, is_end_of_file) ||
           (is_end_of_file && adapter.may_span_recall(request, inode_id));
  }

  InodeId inode_id = 0;
  uint64_t file_handle = 0;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  std::optional<uint64_t> kernel_size_bytes;  // As of the last refresh.
};

void handle_read(fuse_req_t handle, fuse_ino_t inode_id, size_t size_bytes, off_t offset,
                 fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer read_request = adapter.make_request(
      handle, DataReader{inode_id, info->fh, static_cast<uint64_t>(offset), size_bytes});
  read_request->locked_file_id = read_request->read_inode_id = inode_id;
  adapter.get_runner().run_request(read_request);
}

// The body of a WRITE. For a write that bypasses the page cache, it also does what the kernel does
// for the others: it keeps cached pages coherent and honors O_DSYNC.
struct DataWriter {
  Result<void> operator()(FuseRequest& request, client::Operation& operation) {
    FuseAdapter& adapter = get_adapter(request.handle);
    ASSIGN_OR_RETURN(const OpenFile* file, adapter.find_open_file(file_handle));
    const auto make_continuation = [&]() -> Task {
      return
          [&adapter, held = request.shared_from_this()] { adapter.get_runner().run_request(held); };
    };
    const bool must_save = file->is_direct && (flags & O_DSYNC) != 0;
    if (!is_written) {
      RETURN_IF_ERROR(adapter.get_process_checks().check_mutation(
          request, is_write_back ? std::optional(file_handle) : std::nullopt));
      ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
      RETURN_IF_ERROR(write_data(adapter, request, operation, *file, *access));
      is_written = true;
      const KernelInode* inode = adapter.get_cache().find_inode(inode_id);
      if (file->is_direct && inode != nullptr && inode->may_have_pages()) {
        adapter.get_invalidator().write_back_files({inode_id}, make_continuation());
        return tl::unexpected(Error{kPostponed});
      }
      if (must_save) {
        adapter.get_runtime().post_task(make_continuation());
        return tl::unexpected(Error{kPostponed});
      }
    }
    if (must_save) {
      RETURN_IF_ERROR(operation.save_mutations());
    }
    fuse_reply_write(request.handle, request.data.size());
    return {};
  }

  Result<void> write_data(FuseAdapter& adapter, const FuseRequest& request,
                          client::Operation& operation, const OpenFile& file,
                          const proto::Access& access) const {
    client::WriteOptions options{.is_append = (flags & O_APPEND) != 0};
    if (clears_set_id_bits) {
      options.mode_bits_to_clear = request.caller.get_set_id_bits_to_clear(access);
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
  bool is_write_back = false;
  bool clears_set_id_bits = false;
  bool is_written = false;
};

void handle_write(fuse_req_t handle, fuse_ino_t inode_id, const char* data, size_t size_bytes,
                  off_t offset, fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const bool is_write_back = info->writepage != 0;
  const Result<OpenFile*> file = adapter.find_open_file(info->fh);
  const bool is_direct = file && (*file)->is_direct;
  if (!is_direct && !is_write_back) {
    record_filled_page(adapter, inode_id);
  }
  const FuseRequestPointer request = adapter.make_request(
      handle, DataWriter{.inode_id = inode_id,
                         .file_handle = info->fh,
                         .offset = static_cast<uint64_t>(offset),
                         .flags = is_write_back ? 0 : info->flags,
                         .is_write_back = is_write_back,
                         .clears_set_id_bits = FuseChannel::must_clear_set_id_bits()});
  request->locked_file_id = inode_id;
  request->data = {data, size_bytes};
  // A dirty mapped page that was written back later would undo the write.
  adapter.run_after_write_back(is_direct ? make_object_range(inode_id) : KeyRange{}, 0, request);
}

void handle_fallocate(fuse_req_t handle, fuse_ino_t inode_id, int mode, off_t offset,
                      off_t size_bytes, fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  adapter.run_request(
      handle,
      [=, &adapter, file_handle = info->fh](FuseRequest& request,
                                            client::Operation& operation) -> Result<void> {
        RETURN_IF_ERROR(adapter.find_open_file(file_handle));
        RETURN_IF_ERROR(adapter.get_process_checks().check_mutation(request));
        // The kernel has no flag for this in FALLOCATE.
        ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
        const uint32_t set_id_bits = request.caller.get_set_id_bits_to_clear(*access);
        const bool keeps_bits = set_id_bits == 0 || request.caller.has_capability(CAP_FSETID);
        RETURN_IF_ERROR(operation.allocate_range(
            inode_id, offset, size_bytes,
            {.is_zeroing = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0,
             .is_reserving = (mode & FALLOC_FL_PUNCH_HOLE) == 0,
             .keeps_size = (mode & FALLOC_FL_KEEP_SIZE) != 0,
             .mode_bits_to_clear = keeps_bits ? 0 : set_id_bits}));
        if (!keeps_bits) {
          adapter.get_notifier().invalidate_attributes(inode_id);
        }
        adapter.record_change(inode_id);
        return reply_with_success(request);
      });
}

// Serves SEEK_DATA and SEEK_HOLE. A store to a mapped page fills a hole only at its write-back.
void handle_lseek(fuse_req_t handle, fuse_ino_t inode_id, off_t offset, int whence,
                  fuse_file_info* info) {
  FuseAdapter& adapter = get_adapter(handle);
  const auto find_offset = [=, &adapter, file_handle = info->fh](
                               FuseRequest& request, client::Operation& operation) -> Result<void> {
    RETURN_IF_ERROR(adapter.find_open_file(file_handle));
    ASSIGN_OR_RETURN(const client::InodeView inode, operation.get_attributes(inode_id));
    const auto found_offset = whence == SEEK_DATA ? find_data_offset(*inode.status, offset)
                                                  : find_hole_offset(*inode.status, offset);
    if (!found_offset) {
      return make_error(std::errc::no_such_device_or_address, "no data follows offset={}", offset);
    }
    fuse_reply_lseek(request.handle, static_cast<off_t>(*found_offset));
    return {};
  };
  adapter.run_after_write_back(make_object_range(inode_id), 0,
                               adapter.make_request(handle, find_offset));
}

}  // namespace

void add_data_handlers(fuse_lowlevel_ops& operations) {
  operations.read = handle_read;
  operations.write = handle_write;
  operations.fallocate = handle_fallocate;
  operations.lseek = handle_lseek;
}

}  // namespace epochfs::fuse
