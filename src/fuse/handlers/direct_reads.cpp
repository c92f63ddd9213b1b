#include "fuse/handlers/direct_reads.h"

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/read_calls.h"

namespace epochfs::fuse {
namespace {

struct DirectRead {
  InodeId source_id = 0;
  uint64_t offset = 0;
  std::string data;
  bool has_followed_caller = false;
  bool has_buffers = false;
  std::vector<MappedBuffer> buffers;  // Those that have yet to receive their data.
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
    RETURN_IF_ERROR(adapter.get_coherence().store_data(
        request, operation,
        std::string_view(read->data)
            .substr(buffer.data_offset, request.range.end - request.range.begin)));
    store_next_buffer(request.handle, read);
    return {};
  };
  start_step(handle, store_data, {.file_id = buffer.inode_id, .range = buffer.file_range});
}

Result<void> find_buffers(const DirectReadPointer& read, FuseRequest& request,
                          client::Operation& /*operation*/) {
  FuseAdapter& adapter = get_adapter(request.handle);
  if (!std::exchange(read->has_followed_caller, true) &&
      read_call_text(request.thread_id) == kRunningCallText) {
    return adapter.get_coherence().follow_caller(request);
  }
  if (!std::exchange(read->has_buffers, true)) {
    return adapter.repeat_after_work(request, [read, thread_id = request.thread_id] {
      read->buffers = find_mapped_buffers(thread_id, read->source_id,
                                          {read->offset, read->offset + read->data.size()});
    });
  }
  store_next_buffer(request.handle, read);
  return {};
}

}  // namespace

void reply_to_direct_read(const FuseRequest& request, std::string data) {
  if (data.empty() || request.thread_id == 0 ||
      !get_adapter(request.handle).get_coherence().may_have_mappings()) {
    fuse_reply_buf(request.handle, data.data(), data.size());
    return;
  }
  start_step(
      request.handle,
      std::bind_front(find_buffers, std::make_shared<DirectRead>(DirectRead{
                                        request.file_id, request.range.begin, std::move(data)})));
}

}  // namespace epochfs::fuse
