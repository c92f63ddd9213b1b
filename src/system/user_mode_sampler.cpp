#include "system/user_mode_sampler.h"

#include <linux/perf_event.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

#include "base/file_descriptor.h"

namespace epochfs::system {
namespace {

constexpr uint64_t kSamplePeriodNs = 100'000;

// A header page and one page of samples.
size_t get_ring_buffer_bytes() { return 2 * static_cast<size_t>(getpagesize()); }

// The mapping keeps the event open.
void* map_ring_buffer(pid_t thread_id) {
  perf_event_attr attributes{};
  attributes.size = sizeof(attributes);
  attributes.type = PERF_TYPE_SOFTWARE;
  attributes.config = PERF_COUNT_SW_TASK_CLOCK;
  attributes.sample_period = kSamplePeriodNs;
  attributes.exclude_kernel = 1;
  const FileDescriptor event(static_cast<int>(
      syscall(SYS_perf_event_open, &attributes, thread_id, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  return mmap(nullptr, get_ring_buffer_bytes(), PROT_READ, MAP_SHARED, event.get(), 0);
}

}  // namespace

UserModeSampler::UserModeSampler(pid_t thread_id) : ring_buffer_(map_ring_buffer(thread_id)) {}

UserModeSampler::~UserModeSampler() {
  if (is_valid()) {
    munmap(ring_buffer_, get_ring_buffer_bytes());
  }
}

bool UserModeSampler::is_valid() const { return ring_buffer_ != MAP_FAILED; }

bool UserModeSampler::has_sample() const {
  return is_valid() &&
         std::atomic_ref(static_cast<perf_event_mmap_page*>(ring_buffer_)->data_head).load() != 0;
}

}  // namespace epochfs::system
