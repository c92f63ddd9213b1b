#pragma once

namespace epochfs::monitor {

// Moves the writes of the default logger to a new thread. A caller waits for its line for at most a
// second, and not at all while an earlier line is overdue. No other thread may log during this
// call.
void limit_log_write_time();

}  // namespace epochfs::monitor
