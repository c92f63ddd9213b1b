#include "system/kernel_release.h"

#include <sys/utsname.h>

#include <sstream>

namespace epochfs::system {

std::pair<int, int> get_kernel_release() {
  static const std::pair<int, int> kRelease = [] {
    utsname names{};
    uname(&names);
    std::pair release{0, 0};
    char separator = 0;
    std::istringstream(names.release) >> release.first >> separator >> release.second;
    return release;
  }();
  return kRelease;
}

}  // namespace epochfs::system
