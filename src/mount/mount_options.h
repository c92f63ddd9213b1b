#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "fuse/transport/transport.h"

namespace epochfs::mount {

// How sync(2) reaches the daemon.
enum class SyncMode : uint8_t {
  kAutomatic,  // A fuseblk mount on Linux 6.18 or later, and kRelay before.
  kAlways,     // Each mutation is saved before it returns.
  kRelay,      // See SyncRelay.
  kIgnore,     // sync and syncfs return without saving.
};

// The values of `epochfs mount -o`.
struct MountOptions {
  std::vector<std::string> subdirectory_names;  // The path of the mount's root.
  // Without OPEN and FLUSH, opening a cached file costs no request. On by default, because only a
  // read-only mount without locks can omit them. Turn it off for the sources of a build. See
  // journal/saturated-cpus.md.
  bool has_open_requests = true;
  bool is_read_only = false;
  bool is_close_durable = true;
  SyncMode sync_mode = SyncMode::kAutomatic;
  uint64_t memory_limit_bytes = kGiB;
  std::optional<uint64_t> disk_cache_bytes;
  std::optional<Duration> fold_duration;
  bool may_become_idle = true;  // See ClientOptions::session_idle_timeout.
  // kRing shortens a saturated call from about 170 to 20 us. No option selects it until all tests
  // pass with it, and it leaves no unkillable process. See journal/ring-transport.md.
  fuse::Transport transport = fuse::Transport::kDevice;
  std::optional<Duration> busy_poll_duration;
  bool has_local_replies = true;  // See FuseChannelOptions.
  std::optional<uint32_t> worker_count;
  Duration connect_timeout = std::chrono::seconds(60);
  bool is_backup_test = false;
  bool admits_all_users = false;
  std::vector<std::string> kernel_options;  // Passed to libfuse.
};

// Describes the options for --help.
extern const char* const kMountOptionsHelp;

// Each element of `lists` is a comma-separated list. A later option overrides an earlier one.
[[nodiscard]] Result<MountOptions> parse_mount_options(const std::vector<std::string>& lists);

}  // namespace epochfs::mount
