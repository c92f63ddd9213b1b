#include "base/thread_name.h"

#include <pthread.h>

namespace epochfs {

void set_thread_name(const std::string& name) {
  constexpr size_t kMaxNameBytes = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameBytes).c_str());
}

}  // namespace epochfs
