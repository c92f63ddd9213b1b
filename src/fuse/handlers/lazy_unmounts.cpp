#include "fuse/handlers/lazy_unmounts.h"

#include <sys/mount.h>
#include <sys/syscall.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "fuse/process/call_registers.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = std::chrono::seconds(1);
constexpr int64_t kI386UmountNumber = 22;
constexpr int64_t kI386Umount2Number = 52;

// A thread waits in pin_kill if another one, such as a killed hook, is already closing the file.
bool is_waiting_for_hook(pid_t thread_id) {
  std::string function_name;
  system::open_thread_file(thread_id, "wchan") >> function_name;
  return function_name.starts_with("acct_pin_kill") || function_name.starts_with("pin_kill");
}

bool may_need_save(pid_t thread_id) {
  const std::optional<CallRegisters> call = parse_call_registers(read_call_text(thread_id));
  return !call || call->number == kI386UmountNumber ||
         ((call->number == SYS_umount2 || call->number == kI386Umount2Number) &&
          (call->arguments[1] & MNT_DETACH) == 0);
}

// A kernel worker sends the FLUSH, so its caller can be any thread that waits for such a hook.
bool are_all_unmounts_lazy() {
  std::vector<pid_t> thread_ids = system::list_other_threads();
  std::erase_if(thread_ids, [](pid_t thread_id) { return !is_waiting_for_hook(thread_id); });
  return !thread_ids.empty() && std::ranges::none_of(thread_ids, may_need_save);
}

}  // namespace

void watch_for_lazy_unmount(FuseAdapter& adapter, const FuseRequestPointer& save) {
  adapter.get_runtime().start_timer(kPollInterval, [&adapter, save] {
    if (save->handle == nullptr) {
      return;
    }
    const auto is_lazy = std::make_shared<bool>(false);
    adapter.get_runtime().run_in_background([is_lazy] { *is_lazy = are_all_unmounts_lazy(); },
                                            [&adapter, save, is_lazy] {
                                              if (*is_lazy) {
                                                adapter.get_runner().fail_request(
                                                    save, std::errc::timed_out);
                                              } else {
                                                watch_for_lazy_unmount(adapter, save);
                                              }
                                            });
  });
}

}  // namespace epochfs::fuse
