#include "fuse/handlers/unmount_probes.h"

#include <absl/strings/match.h>

#include <chrono>
#include <memory>
#include <string>
#include <utility>

#include "fuse/handlers/handlers.h"
#include "fuse/transport/thread_state.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(1);

// False for the path walk of umount(2) itself, which may lead to another mount beneath this one.
bool is_unmount_probe(pid_t thread_id) {
  std::string program_name;
  system::open_thread_file(thread_id, "comm") >> program_name;
  return program_name == "umount" && (read_system_call(thread_id).is_stat ||
                                      absl::StrContains(read_kernel_stack(thread_id), "statfs"));
}

}  // namespace

void run_possible_unmount_probe(fuse_req_t handle, FuseRequest::Body body) {
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer request = adapter.make_request(handle, std::move(body));
  adapter.get_runner().run_request(request);
  if (request->handle == nullptr) {
    return;
  }
  adapter.get_runtime().start_timer(
      kProbeTimeout, [&adapter, weak_request = std::weak_ptr(request)] {
        if (const FuseRequestPointer waiting = weak_request.lock();
            waiting && waiting->handle != nullptr && is_unmount_probe(waiting->thread_id)) {
          adapter.get_runner().fail_request(waiting, std::errc::timed_out);
        }
      });
}

}  // namespace epochfs::fuse
