// Write-backs that overtake the WRITE of an append at an outdated size.
//
// That append copies its data over another client's, and a first page fault can map those pages
// without a refusal. Only the WRITE tells its bytes from the stores, but the kernel sends it after
// the write-backs of its pages. So such a write-back is answered at once, and stays a held request
// until that WRITE has arrived.

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/coherence/page_ranges.h"

namespace epochfs::fuse {
namespace {

void copy_overlap(uint64_t source_offset, std::string_view source, uint64_t target_offset,
                  std::string& target) {
  if (const std::optional<ByteRange> part =
          intersect_ranges({source_offset, source_offset + source.size()},
                           {target_offset, target_offset + target.size()})) {
    source.copy(&target[part->begin - target_offset], part->end - part->begin,
                part->begin - source_offset);
  }
}

}  // namespace

// Returns the append whose unknown bytes `write_back` may contain, or null.
const Resize* WriteCoherence::find_overtaken_append(const Request& write_back) const {
  const Resize* write = resizes_.find_announced_write(write_back.file_id);
  return write != nullptr && write->has_unknown_data &&
                 write->sequence < write_back.arrival_sequence
             ? write
             : nullptr;
}

void WriteCoherence::defer_write_back(const Request& write_back, std::string_view data) {
  PROBE("fuse.write_back_deferred");
  ++inodes_.find_inode(write_back.file_id)->change_count;
  // Repeated write-backs of a page need no further memory.
  std::vector new_ranges{write_back.range};
  for (const RequestPointer& other : requests_.get_held_requests(write_back.file_id)) {
    if (other->is_deferred()) {
      copy_overlap(write_back.range.begin, data, other->range.begin, other->deferred_data);
      subtract_range(new_ranges, other->range);
    }
  }
  if (new_ranges.empty()) {
    return;
  }
  const auto deferred = std::make_shared<Request>();
  static_cast<RequestArguments&>(*deferred) = write_back;
  deferred->arrival_sequence = write_back.arrival_sequence;
  deferred->deferred_data = data;
  resizes_.watch_announced_write(write_back.file_id);
  std::ignore = requests_.poll_request(*deferred);
}

void WriteCoherence::resume_deferred_write_back(const RequestPointer& write_back, std::errc code) {
  if (code != std::errc{} && write_back->is_tracked) {
    requests_.finish_request(*write_back, code);
  }
  client_->run_operation([this, write_back](client::Operation& operation) {
    if (!write_back->is_tracked) {
      return;
    }
    const Result<void> result = follow_overtaken_append(*write_back).and_then([&] {
      return write_back_pages(*write_back, operation, write_back->deferred_data);
    });
    const std::errc result_code = result ? std::errc{} : result.error().code;
    if (result_code != client::kWouldBlock && result_code != kPostponed) {
      requests_.finish_request(*write_back, result_code);
    }
  });
}

// A recall cannot wait for an append that sleeps on its buffer. The stores are then discarded with
// an error, because the pages could replace saved data.
Result<void> WriteCoherence::follow_overtaken_append(Request& write_back) {
  const InodeId inode_id = write_back.file_id;
  if (requests_.has_held_request(inode_id, [&](const Request& other) {
        return other.is_deferred() && other.arrival_sequence < write_back.arrival_sequence;
      })) {
    return requests_.poll_request(write_back);
  }
  if (find_overtaken_append(write_back) == nullptr) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<SystemCall> call, find_stalled_append(write_back, inode_id));
  if (!call) {
    return {};
  }
  if (!call->is_faulting || !recalls_.is_draining(inode_id, Drain::Phase::kPages)) {
    write_back.resize_sequence = 0;  // Repeats the check for a stall.
    return requests_.poll_request(write_back);
  }
  write_back.refuses_stores = true;
  return {};
}

Result<void> WriteCoherence::follow_deferred_write_backs(Request& request, InodeId inode_id) {
  return requests_.has_held_request(inode_id, &Request::is_deferred)
             ? requests_.poll_request(request)
             : Result<void>();
}

bool WriteCoherence::has_due_write_back(InodeId inode_id) const {
  return requests_.has_held_request(inode_id, [this](const Request& request) {
    return request.is_deferred() && find_overtaken_append(request) == nullptr;
  });
}

// The append may sleep on `fill`, which therefore gets the content that its pages had.
void WriteCoherence::add_deferred_data(const Request& fill, std::string& data) const {
  for (const RequestPointer& request : requests_.get_held_requests(fill.file_id)) {
    copy_overlap(request->range.begin, request->deferred_data, fill.range.begin, data);
  }
}

}  // namespace epochfs::fuse
