#pragma once

#include <string>

namespace epochfs {

// Names the calling thread in `top` and in debuggers. Linux keeps the first 15 bytes.
void set_thread_name(const std::string& name);

}  // namespace epochfs
