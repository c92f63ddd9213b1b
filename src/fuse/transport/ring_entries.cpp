#include "fuse/transport/ring_entries.h"

#include <liburing.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/check.h"

namespace epochfs::fuse {
namespace {

constexpr uint32_t kRegisterCommand = 1;
constexpr uint32_t kCommitAndFetchCommand = 2;
constexpr uint32_t kMaxEntryCount = 1U << 18U;
// A slot has an unused page, this much space for the headers of the request, and the payload.
constexpr size_t kPrefixBytes = 256;

size_t round_up_to_pages(size_t size_bytes) {
  const size_t page_bytes = getpagesize();
  return (size_bytes + page_bytes - 1) & ~(page_bytes - 1);
}

Result<void*> reserve_memory(size_t size_bytes, int flags) {
  void* memory = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                      flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) {
    return make_system_error(fmt::format("cannot reserve {} bytes of address space", size_bytes));
  }
  madvise(memory, size_bytes, MADV_NOHUGEPAGE);
  madvise(memory, size_bytes, MADV_DONTDUMP);
  return memory;
}

}  // namespace

io_uring_sqe& get_submission(io_uring& ring) {
  io_uring_sqe* submission = nullptr;
  while ((submission = io_uring_get_sqe(&ring)) == nullptr) {
    io_uring_submit(&ring);
  }
  return *submission;
}

io_uring_sqe& RingEntry::prepare_command(io_uring& ring, int device_descriptor, uint32_t command) {
  // fuse_uring_cmd_req, padded to the end of a 128-byte submission.
  const struct {
    uint64_t flags;
    uint64_t commit_id;
    uint16_t queue_index;
    std::array<char, 62> padding;
  } arguments{0, header_.commit_id, queue_index_, {}};
  io_uring_sqe& submission = get_submission(ring);
  io_uring_prep_rw(IORING_OP_URING_CMD, &submission, device_descriptor, nullptr, 0, 0);
  io_uring_sqe_set_data(&submission, this);
  submission.cmd_op = command;
  std::memcpy(reinterpret_cast<char*>(&submission) + offsetof(io_uring_sqe, cmd), &arguments,
              sizeof(arguments));
  return submission;
}

void RingEntry::prepare_registration(io_uring& ring, int device_descriptor) {
  io_uring_sqe& submission = prepare_command(ring, device_descriptor, kRegisterCommand);
  submission.addr = reinterpret_cast<uintptr_t>(buffers_.data());
  submission.len = buffers_.size();
}

void RingEntry::prepare_commit(io_uring& ring, int device_descriptor) {
  prepare_command(ring, device_descriptor, kCommitAndFetchCommand);
}

char* RingEntry::take_request() {
  taken_commit_id_ = header_.commit_id;
  const size_t argument_bytes =
      header_.request.len - sizeof(fuse_in_header) - header_.payload_bytes;
  CHECK(argument_bytes <= header_.arguments.size(), "opcode={} has argument_bytes={}",
        header_.request.opcode, argument_bytes);
  char* const arguments = static_cast<char*>(buffers_[1].iov_base) - argument_bytes;
  std::memcpy(arguments, header_.arguments.data(), argument_bytes);
  std::memcpy(arguments - sizeof(fuse_in_header), &header_.request, sizeof(fuse_in_header));
  return arguments - sizeof(fuse_in_header);
}

void RingEntry::set_reply(std::string_view reply) {
  header_.payload_bytes = reply.size() - sizeof(fuse_out_header);
  CHECK(header_.payload_bytes <= buffers_[1].iov_len, "size_bytes={}", reply.size());
  reply.copy(reinterpret_cast<char*>(&header_.request), sizeof(fuse_out_header));
  reply.copy(static_cast<char*>(buffers_[1].iov_base), reply.size(), sizeof(fuse_out_header));
}

void RingEntry::set_error(int error_number) {
  taken_commit_id_ = header_.commit_id;
  const fuse_out_header reply{sizeof(reply), -error_number, header_.commit_id};
  set_reply({reinterpret_cast<const char*>(&reply), sizeof(reply)});
}

bool RingEntry::has_new_request() const {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return header_.commit_id != taken_commit_id_;
}

struct RingEntries::SharedState {
  std::atomic<uint64_t> entry_count;  // Includes refused additions.
  std::atomic<uint64_t> resident_bytes;
  std::array<RingEntry, kMaxEntryCount> entries;
};

Result<std::unique_ptr<RingEntries>> RingEntries::create(uint32_t max_write_bytes) {
  std::unique_ptr<RingEntries> result(
      new RingEntries(getpagesize() + round_up_to_pages(kPrefixBytes + max_write_bytes)));
  ASSIGN_OR_RETURN(void* state, reserve_memory(sizeof(SharedState), MAP_SHARED));
  result->state_ = static_cast<SharedState*>(state);
  ASSIGN_OR_RETURN(void* slots, reserve_memory(kMaxEntryCount * result->slot_bytes_, MAP_PRIVATE));
  result->slots_ = static_cast<char*>(slots);
  madvise(slots, kMaxEntryCount * result->slot_bytes_, MADV_WIPEONFORK);
  result->process_ = FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0)));
  if (!result->process_.is_valid()) {
    return make_system_error("pidfd_open failed");
  }
  return result;
}

RingEntries::~RingEntries() {
  if (slots_ != nullptr) {
    munmap(slots_, kMaxEntryCount * slot_bytes_);
  }
  if (state_ != nullptr) {
    munmap(state_, sizeof(SharedState));
  }
}

RingEntry* RingEntries::add_entry(uint16_t queue_index) {
  const uint64_t index = state_->entry_count++;
  if (index >= kMaxEntryCount) {
    return nullptr;
  }
  RingEntry& entry = state_->entries[index];
  const size_t payload_offset = getpagesize() + kPrefixBytes;
  entry.queue_index_ = queue_index;
  entry.buffers_[0] = {&entry.header_, sizeof(entry.header_)};
  entry.buffers_[1] = {slots_ + (index * slot_bytes_) + payload_offset,
                       slot_bytes_ - payload_offset};
  return &entry;
}

std::span<RingEntry> RingEntries::get_entries() const {
  return std::span(state_->entries).first(std::min<uint64_t>(state_->entry_count, kMaxEntryCount));
}

std::pair<size_t, size_t> RingEntries::record_use(RingEntry& entry, size_t message_bytes) {
  const uint32_t old_bytes = entry.resident_bytes_;
  if (kPrefixBytes + message_bytes > old_bytes) {
    entry.resident_bytes_ = round_up_to_pages(kPrefixBytes + message_bytes);
    state_->resident_bytes += entry.resident_bytes_ - old_bytes;
  }
  return {old_bytes, entry.resident_bytes_};
}

// A request can arrive between the check and the system call, and madvise would then erase it.
// process_madvise reads its range in the kernel, and by then such a request has emptied the range.
// If a later kernel sets flags, the range covers only the unused page.
bool RingEntries::drop_payload(RingEntry& entry) {
  const size_t index = &entry - state_->entries.data();
  entry.header_.droppable_range = {slots_ + (index * slot_bytes_), slot_bytes_};
  const bool is_dropped =
      !entry.has_new_request() &&
      syscall(SYS_process_madvise, process_.get(), &entry.header_.droppable_range, 1, MADV_DONTNEED,
              0) == static_cast<ssize_t>(slot_bytes_);
  entry.header_.droppable_range = {};
  if (is_dropped) {
    state_->resident_bytes -= std::exchange(entry.resident_bytes_, 0);
  }
  return is_dropped;
}

uint64_t RingEntries::get_resident_bytes() const { return state_->resident_bytes; }

}  // namespace epochfs::fuse
