#include "mount/mount_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "config/quantity.h"
#include "mount/memory_budget.h"

namespace epochfs::mount {
namespace {

constexpr uint32_t kMaxWorkerCount = 64;
constexpr std::array<std::string_view, 9> kKernelOptions{
    "allow_other", "ro", "rw", "suid", "nosuid", "dev", "nodev", "exec", "noexec"};

Result<SyncMode> parse_sync_mode(std::string_view value) {
  if (value == "auto") {
    return SyncMode::kAutomatic;
  }
  if (value == "relay") {
    return SyncMode::kRelay;
  }
  if (value == "always") {
    return SyncMode::kAlways;
  }
  if (value == "ignore") {
    return SyncMode::kIgnore;
  }
  return make_error(std::errc::invalid_argument, "expected auto, relay, always or ignore");
}

Result<fuse::Transport> parse_transport(std::string_view value) {
  if (value == "io_uring") {
    return make_error(std::errc::not_supported,
                      "this transport can leave processes that cannot be killed; use device");
  }
  if (value != "auto" && value != "device") {
    return make_error(std::errc::invalid_argument, "expected auto or device");
  }
  return fuse::Transport::kDevice;
}

Result<bool> parse_switch(std::string_view value) {
  if (value != "on" && value != "off") {
    return make_error(std::errc::invalid_argument, "expected on or off");
  }
  return value == "on";
}

Result<std::vector<std::string>> parse_path(const std::string& value) {
  std::vector<std::string> names = absl::StrSplit(value, '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (value.empty() || std::ranges::count(names, "..") != 0) {
    return make_error(std::errc::invalid_argument, "expected a path without \"..\"");
  }
  return names;
}

Result<void> apply_option(const std::string& option, MountOptions& options) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(option, absl::MaxSplits('=', 1));
  const auto& [name, value] = parts;
  if (std::ranges::count(kKernelOptions, option) != 0) {
    options.kernel_options.push_back(option);
    options.admits_all_users |= option == "allow_other";
    options.is_read_only = option == "ro" || (options.is_read_only && option != "rw");
  } else if (option == "backup_test") {
    options.is_backup_test = true;
  } else if (name == "subdir") {
    ASSIGN_OR_RETURN(options.subdirectory_names, parse_path(value));
  } else if (name == "open_requests") {
    ASSIGN_OR_RETURN(options.has_open_requests, parse_switch(value));
  } else if (name == "close") {
    if (value != "sync" && value != "async") {
      return make_error(std::errc::invalid_argument, "expected sync or async");
    }
    options.is_close_durable = value == "sync";
  } else if (name == "sync") {
    ASSIGN_OR_RETURN(options.sync_mode, parse_sync_mode(value));
  } else if (name == "memory_limit") {
    ASSIGN_OR_RETURN(options.memory_limit_bytes, config::parse_size_bytes(value));
    if (options.memory_limit_bytes < kMinMemoryLimitBytes) {
      return make_error(std::errc::invalid_argument, "expected at least {}",
                        config::format_size_bytes(kMinMemoryLimitBytes));
    }
  } else if (name == "disk_cache") {
    ASSIGN_OR_RETURN(options.disk_cache_bytes, config::parse_size_bytes(value));
  } else if (name == "fold_time") {
    ASSIGN_OR_RETURN(options.fold_duration, config::parse_duration(value));
  } else if (name == "entry_timeout") {
    RETURN_IF_ERROR(config::parse_duration(value));  // Accepted for the mount lines of 0.2.0.
  } else if (name == "transport") {
    ASSIGN_OR_RETURN(options.transport, parse_transport(value));
  } else if (name == "busy_poll") {
    ASSIGN_OR_RETURN(options.busy_poll_duration, config::parse_duration(value));
  } else if (name == "idle") {
    ASSIGN_OR_RETURN(options.may_become_idle, parse_switch(value));
  } else if (name == "local_replies") {
    ASSIGN_OR_RETURN(options.has_local_replies, parse_switch(value));
  } else if (name == "workers") {
    uint32_t& count = options.worker_count.emplace();
    if (!absl::SimpleAtoi(value, &count) || count == 0 || count > kMaxWorkerCount) {
      return make_error(std::errc::invalid_argument, "expected 1 to {}", kMaxWorkerCount);
    }
  } else if (name == "connect_timeout") {
    ASSIGN_OR_RETURN(options.connect_timeout, config::parse_duration(value));
  } else {
    return make_error(std::errc::invalid_argument, "unknown option (see `epochfs mount --help`)");
  }
  return {};
}

}  // namespace

const char* const kMountOptionsHelp = R"(Mount options (-o):
  subdir=PATH              Mount this directory of the file system (default: /)
  open_requests=on|off     With off, the kernel opens and closes files without a request. Needs
                           ro. Locks fail, and running programs cause no ETXTBSY (default: on)
  close=sync|async         Whether close saves a changed file (default: sync)
  sync=auto|relay|always|ignore
                           How sync(2) is served. With always, each change is saved at once.
                           With ignore, sync returns without saving (default: auto)
  memory_limit=SIZE        Limit on the daemon's resident size, from 64MiB (default: 1GiB)
  disk_cache=SIZE          Limit on the data cached in the state directory (default: 8GiB,
                           or a tenth of its file system if that is less)
  fold_time=DURATION       How long epochs wait to be folded (default: 5s)
  idle=on|off              Whether an unused mount lets the servers revoke its read leases
                           if it becomes unreachable (default: on)
  transport=auto|device    How requests reach the daemon. Both mean the FUSE device
  busy_poll=DURATION       How long a thread polls the device for a request (default: 1ms,
                           or 0 with fewer than 4 CPUs)
  local_replies=on|off     Whether idle-priority threads wake callers on their own CPUs.
                           It needs busy_poll (default: on)
  workers=COUNT            Limit on the threads that read the device (default: half of the
                           CPUs, at most 8)
  connect_timeout=DURATION How long to wait for the first session (default: 60s)
  backup_test              Mount the test of a backup, and no other cluster
  allow_other              Admit all local users
  ro, suid, dev, noexec    As in mount(8))";

Result<MountOptions> parse_mount_options(const std::vector<std::string>& lists) {
  MountOptions options;
  if (const char* value = secure_getenv("EPOCHFS_TRANSPORT")) {
    const Result<fuse::Transport> transport = parse_transport(value);
    if (!transport) {
      return make_error(transport.error().code, "EPOCHFS_TRANSPORT={:?}: {}", value,
                        transport.error().message);
    }
    options.transport = *transport;
  }
  for (const std::string& list : lists) {
    const std::vector<std::string> elements = absl::StrSplit(list, ',', absl::SkipEmpty());
    for (const std::string& option : elements) {
      if (const Result<void> result = apply_option(option, options); !result) {
        return make_error(result.error().code, "mount option {:?}: {}", option,
                          result.error().message);
      }
    }
  }
  if (!options.has_open_requests && !options.is_read_only) {
    return make_error(std::errc::invalid_argument,
                      "mount option \"open_requests=off\" needs \"ro\"");
  }
  return options;
}

}  // namespace epochfs::mount
