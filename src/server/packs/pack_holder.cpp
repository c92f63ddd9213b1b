#include "server/packs/pack_holder.h"

#include <xxhash.h>

#include <utility>

#include "storage/pack_store.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxListedCount = 1024;

bool is_change(const proto::PackRequest& request) {
  return request.operation() == proto::PACK_OPERATION_WRITE ||
         request.operation() == proto::PACK_OPERATION_PUNCH ||
         request.operation() == proto::PACK_OPERATION_DELETE;
}

Result<proto::PackReply> read_verified_ranges(storage::PackStore& store,
                                              const proto::PackRequest& request) {
  ASSIGN_OR_RETURN(std::vector<std::string> results,
                   store.read_ranges(request.pack_id(), request.ranges()));
  proto::PackReply reply;
  for (int index = 0; index < request.ranges_size(); ++index) {
    std::string& data = results[index];
    if (XXH3_64bits(data.data(), data.size()) != request.ranges(index).checksum()) {
      reply.add_damaged_offsets(request.ranges(index).offset());
      data.clear();
    }
    if (request.operation() == proto::PACK_OPERATION_READ) {
      reply.add_data(std::move(data));
    }
  }
  return reply;
}

Result<proto::PackReply> execute_request(storage::PackStore& store,
                                         const proto::PackRequest& request) {
  proto::PackReply reply;
  switch (request.operation()) {
    case proto::PACK_OPERATION_LIST: {
      const auto pack_ids = store.list_pack_ids(request.pack_id(), kMaxListedCount);
      reply.mutable_pack_ids()->Assign(pack_ids.begin(), pack_ids.end());
      reply.set_end_pack_id(pack_ids.size() < kMaxListedCount ? UINT64_MAX : pack_ids.back() + 1);
      return reply;
    }
    case proto::PACK_OPERATION_WRITE:
      RETURN_IF_ERROR(store.write_ranges(request.pack_id(), request.ranges()));
      RETURN_IF_ERROR(store.sync_pack(request.pack_id()));
      return reply;
    case proto::PACK_OPERATION_READ:
    case proto::PACK_OPERATION_VERIFY:
      return read_verified_ranges(store, request);
    case proto::PACK_OPERATION_PUNCH:
      RETURN_IF_ERROR(store.punch_ranges(request.pack_id(), request.ranges()));
      return reply;
    case proto::PACK_OPERATION_DELETE:
      RETURN_IF_ERROR(store.delete_pack(request.pack_id()));
      return reply;
    default:
      return make_error(std::errc::invalid_argument, "pack operation={} is unknown",
                        static_cast<int>(request.operation()));
  }
}

}  // namespace

Result<void> PackHolder::check_request(const proto::PackRequest& request) const {
  uint64_t size_bytes = 0;
  for (const proto::PackRange& range : request.ranges()) {
    size_bytes += range.size_bytes();
  }
  if (size_bytes > kMaxMessageBytes / 2) {
    return make_error(std::errc::invalid_argument, "size_bytes={} exceeds any pack", size_bytes);
  }
  if (request.operation() == proto::PACK_OPERATION_WRITE && options_.get_disk_headroom_bytes &&
      options_.get_disk_headroom_bytes() < size_bytes * (queued_changes_.size() + 1)) {
    return make_error(std::errc::no_space_on_device, "size_bytes={} exceeds the disk's headroom",
                      size_bytes);
  }
  return {};
}

void PackHolder::handle_request(const std::shared_ptr<const proto::PackRequest>& request,
                                PackCallback on_done) {
  if (const Result<void> check = check_request(*request); !check) {
    runtime_.post_task(lifetime_.guard_callback(
        [on_done = std::move(on_done), error = check.error()] { on_done(tl::unexpected(error)); }));
    return;
  }
  if (is_change(*request)) {
    const auto [queue, is_first] = queued_changes_.try_emplace(request->pack_id());
    if (!is_first) {
      queue->second.emplace_back(
          std::bind_front(&PackHolder::start_request, this, request, std::move(on_done)));
      return;
    }
  }
  start_request(request, std::move(on_done));
}

void PackHolder::start_request(const std::shared_ptr<const proto::PackRequest>& request,
                               PackCallback on_done) {
  const auto result = std::make_shared<Result<proto::PackReply>>();
  runtime_.run_in_background(
      [store = options_.pack_store, request, result] {
        *result = execute_request(*store, *request);
      },
      lifetime_.guard_callback([this, request, result, on_done = std::move(on_done)] {
        if (is_change(*request)) {
          start_next_change(request->pack_id());
        }
        on_done(std::move(*result));
      }));
}

void PackHolder::start_next_change(uint64_t pack_id) {
  std::deque<Task>& queue = queued_changes_.at(pack_id);
  if (queue.empty()) {
    queued_changes_.erase(pack_id);
    return;
  }
  queue.front()();
  queue.pop_front();
}

}  // namespace epochfs::server
