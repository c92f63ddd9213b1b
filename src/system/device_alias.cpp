#include "system/device_alias.h"

#include <sched.h>
#include <unistd.h>

#include <thread>
#include <tuple>

namespace epochfs::system {

Result<void> run_with_device_alias(const std::filesystem::path& device_path,
                                   const std::filesystem::path& alias_path,
                                   absl::FunctionRef<Result<void>()> mount_device) {
  unlink(alias_path.c_str());  // A killed process may have left it.
  Result<void> result;
  std::thread([&] {
    if (symlink(device_path.c_str(), alias_path.c_str()) != 0 || unshare(CLONE_FS) != 0 ||
        chdir(alias_path.parent_path().c_str()) != 0) {
      result = make_system_error(fmt::format("cannot make alias_path={:?} lead to {}",
                                             alias_path.string(), device_path.string()));
      return;
    }
    result = mount_device();
    std::ignore = chdir("/");
  }).join();
  unlink(alias_path.c_str());
  return result;
}

}  // namespace epochfs::system
