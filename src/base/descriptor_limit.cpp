#include "base/descriptor_limit.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/check.h"

namespace epochfs {

uint64_t raise_descriptor_limit() {
  rlimit limit{};
  CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

bool is_reserved_descriptor(int descriptor) {
  const int limit = getdtablesize();
  return descriptor >= limit - (limit / 4);
}

}  // namespace epochfs
