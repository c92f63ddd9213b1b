// Mounts an in-memory file system on the request loop of epochfs. Its times are the floor that FUSE
// sets for epochfs.

#include <absl/synchronization/mutex.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <map>

#include "fuse/transport/fuse_channel.h"
#include "memory_file_system.h"
#include "mount/event_waiter.h"

namespace epochfs {
namespace {

Result<void> serve_mount(const std::string& mount_path, OpenStrategy open_strategy,
                         fuse::FuseChannelOptions options) {
  mount::EventWaiter waiter;
  MemoryFileSystem file_system(open_strategy);
  absl::Mutex mutex;
  const auto run_serialized = [&](absl::FunctionRef<void()> function) {
    const absl::MutexLock lock(&mutex);
    function();
  };
  ASSIGN_OR_RETURN(const std::unique_ptr<fuse::FuseChannel> channel,
                   fuse::FuseChannel::create(run_serialized, MemoryFileSystem::make_operations(),
                                             std::move(options)));
  RETURN_IF_ERROR(channel->mount_at(mount_path, &file_system));
  fmt::print("mounted\n");
  std::fflush(stdout);
  std::ignore = waiter.wait_until([] { return false; });
  run_serialized([&] { fmt::print("{}\n", channel->get_request_counts()); });
  return {};
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Serves an in-memory file system until SIGTERM, then prints its request counts.");
  std::string mount_path;
  OpenStrategy open_strategy = OpenStrategy::kOpen;
  fuse::FuseChannelOptions options{.mount_options = "default_permissions,noatime",
                                   .max_worker_count = fuse::get_default_worker_count()};
  int64_t busy_poll_us = fuse::get_default_busy_poll_duration() / std::chrono::microseconds(1);
  const std::map<std::string, OpenStrategy> strategies{{"open", OpenStrategy::kOpen},
                                                       {"flush-only", OpenStrategy::kFlushOnly},
                                                       {"none", OpenStrategy::kNoRequests}};
  app.add_option("mountpoint", mount_path)->required();
  app.add_option("--open-requests", open_strategy)->transform(CLI::CheckedTransformer(strategies));
  app.add_option("--workers", options.max_worker_count)->check(CLI::PositiveNumber);
  app.add_option("--busy-poll-us", busy_poll_us);
  app.add_option("--local-replies", options.has_local_replies);
  CLI11_PARSE(app, argument_count, arguments);
  options.busy_poll_duration = std::chrono::microseconds(busy_poll_us);
  const Result<void> result = serve_mount(mount_path, open_strategy, std::move(options));
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
  }
  return result ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace epochfs

int main(int argument_count, char** arguments) {
  return epochfs::run_program(argument_count, arguments);
}
