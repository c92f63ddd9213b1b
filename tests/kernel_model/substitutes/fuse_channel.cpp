// The parts of FuseChannel that the production handlers need. These definitions replace
// src/fuse/transport/fuse_channel.cpp at link time, and FuseConnection carries the requests.

#include "fuse/transport/fuse_channel.h"

#include <utility>

#include "fuse/transport/ring_transport.h"
#include "kernel_model/linux/fuse_connection.h"

namespace epochfs::fuse {

Result<std::unique_ptr<FuseChannel>> FuseChannel::create(Serializer serializer,
                                                         fuse_lowlevel_ops /*operations*/,
                                                         FuseChannelOptions options) {
  return std::unique_ptr<FuseChannel>(new FuseChannel(std::move(serializer), std::move(options)));
}

FuseChannel::FuseChannel(Serializer serializer, FuseChannelOptions options)
    : serializer_(std::move(serializer)), options_(std::move(options)), delegate_(0) {}

FuseChannel::~FuseChannel() = default;

void* FuseChannel::get_handler_context(fuse_req_t handle) {
  return handle->connection->get_handler_context();
}

// No modeled file has a set-id bit.
bool FuseChannel::must_clear_set_id_bits() { return false; }

uint64_t FuseChannel::get_request_id(fuse_req_t handle) { return handle->id; }

// No modeled process calls flock.
uint32_t FuseChannel::get_locking_process_id() { return 0; }

}  // namespace epochfs::fuse
