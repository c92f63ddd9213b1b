#include "fuse/handlers/direct_reads.h"

#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/read_calls.h"

namespace epochfs::fuse {
namespace {

struct DirectRead {
  [[nodiscard]] std::string_view get_data(const MappedBuffer& buffer) const {
    return std::string_view(data).substr(buffer.data_offset, buffer.size_bytes);
  }

  InodeId source_id = 0;
  uint64_t offset = 0;
  std::string data;
  bool fills_private_buffers = false;
  bool is_inspected = false;
  bool is_caller_running = false;
  std::vector<MappedBuffer> buffers;  // Those on this mount that have yet to receive their data.
  Result<void> copy_result;
};

using DirectReadPointer = std::shared_ptr<DirectRead>;

// A request belongs to one file, so each step has its own.
void start_step(fuse_req_t handle, FuseRequest::Body body, const RequestArguments& arguments = {}) {
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer request = adapter.make_request(handle, std::move(body), arguments);
  adapter.get_runner().hold_request(request);
  adapter.get_runtime().post_task(
      [&adapter, request] { adapter.get_runner().run_request(request); });
}

void store_next_buffer(fuse_req_t handle, const DirectReadPointer& read) {
  if (read->buffers.empty()) {
    fuse_reply_buf(handle, read->data.data(), read->data.size());
    return;
  }
  PROBE("fuse.direct_read_into_mapping");
  const MappedBuffer buffer = read->buffers.front();
  read->buffers.erase(read->buffers.begin());
  const auto store_data = [read, buffer](FuseRequest& request,
                                         client::Operation& operation) -> Result<void> {
    FuseAdapter& adapter = get_adapter(request.handle);
    RETURN_IF_ERROR(adapter.get_process_checks().check_mutation(request));
    RETURN_IF_ERROR(adapter.get_coherence().get_writes().store_data(request, operation,
                                                                    read->get_data(buffer)));
    store_next_buffer(request.handle, read);
    return {};
  };
  start_step(handle, store_data,
             {.file_id = buffer.inode_id,
              .range = {buffer.file_offset, buffer.file_offset + buffer.size_bytes}});
}

// Runs outside the lock of the handlers. Also fills the buffers that belong to other mounts.
void inspect_reader(const DirectReadPointer& read, pid_t thread_id, dev_t device_number) {
  const std::optional<ReadBuffers> buffers = find_read_buffers(
      thread_id, device_number, read->source_id, {read->offset, read->offset + read->data.size()});
  const Result<bool> is_asleep = buffers && read->fills_private_buffers
                                     ? copy_to_private_buffers(thread_id, *buffers, read->data)
                                     : buffers.has_value();
  read->is_caller_running = is_asleep && !*is_asleep;
  read->copy_result = is_asleep.map([](bool) {});
  if (!buffers || !is_asleep.value_or(false)) {
    return;
  }
  for (const MappedBuffer& buffer : buffers->mapped_parts) {
    if (buffer.device_number == device_number) {
      read->buffers.push_back(buffer);
    } else if (read->copy_result) {
      read->copy_result = copy_to_mapping(thread_id, buffer.address, read->get_data(buffer));
    }
  }
}

Result<void> find_buffers(const DirectReadPointer& read, FuseRequest& request,
                          client::Operation& /*operation*/) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (!std::exchange(read->is_inspected, true)) {
    return adapter.repeat_after_work(
        request, std::bind_front(inspect_reader, read, request.thread_id,
                                 adapter.get_channel().get_locator().get_device_number()));
  }
  if (read->is_caller_running) {
    read->is_inspected = false;
    return adapter.get_coherence().get_replies().follow_caller(request);
  }
  RETURN_IF_ERROR(read->copy_result);
  store_next_buffer(request.handle, read);
  return {};
}

}  // namespace

// If the kernel has not pinned the buffer, a fork and a store of another thread replace its page,
// and the reply fills the old one. A copy before the reply reaches the current page. Only O_DIRECT
// forbids such a fork.
void reply_to_direct_read(const FuseRequest& request, const OpenMode& mode, std::string data) {
  if (data.empty()) {
    fuse_reply_buf(request.handle, data.data(), data.size());
    return;
  }
  const bool fills_private_buffers =
      mode.is_direct && !get_adapter(request.handle).get_channel().has_pinned_read_buffers();
  start_step(request.handle,
             std::bind_front(find_buffers, std::make_shared<DirectRead>(DirectRead{
                                               request.file_id, request.range.begin,
                                               std::move(data), fills_private_buffers})));
}

}  // namespace epochfs::fuse
