// Selects the options of jemalloc by subcommand.

#include "cli/allocator_options.h"

#include <sys/types.h>

#include <algorithm>
#include <cstddef>
#include <span>
#include <string_view>

#include "base/units.h"

// jemalloc reads this at its first allocation. MALLOC_CONF in the environment overrides it.
extern "C" {
const char* malloc_conf = nullptr;
// Null in a build with sanitizers, which bring their own allocator.
[[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_bytes, void* new_value,
                          size_t new_bytes);
}

namespace epochfs::cli {
namespace {

// By default each thread has its own arena, whose free pages no other thread can use, so the
// resident size of a mount would be several times its allocations. Its client is serialized, so one
// arena causes little contention.
constexpr const char* kMountAllocatorOptions =
    "narenas:1,oversize_threshold:0,lg_extent_max_active_fit:64,tcache_max:2048";
// Free pages await their purge for up to 10 s. Large writes leave 6 MiB of them, for which a lower
// limit has no slack.
constexpr uint64_t kMinDelayedPurgeLimitBytes = 128 * kMiB;

void select_allocator_options(int argument_count, char** arguments, char** /*environment*/) {
  const auto runs_client = [](std::string_view word) { return word == "mount" || word == "bench"; };
  if (std::ranges::any_of(std::span(arguments, argument_count), runs_client)) {
    malloc_conf = kMountAllocatorOptions;
  }
}

// Shared libraries allocate in their constructors, which only .preinit_array precedes.
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kInitializer =
    select_allocator_options;

}  // namespace

void start_allocator_purging(uint64_t memory_limit_bytes) {
  if (mallctl == nullptr) {
    return;
  }
  // After a failure, allocations still purge.
  if (memory_limit_bytes < kMinDelayedPurgeLimitBytes) {
    ssize_t delay_ms = 0;
    mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &delay_ms, sizeof(delay_ms));
  } else {
    bool is_enabled = true;
    mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof(is_enabled));
  }
}

}  // namespace epochfs::cli
