#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/session_timing.h"
#include "simulated_cluster/simulated_cluster.h"
#include "support/seeded_random.h"

namespace epochfs {

enum class ActionKind : uint8_t {
  kStat,
  kList,
  kRead,
  kCreateFile,
  kCreateDirectory,
  kCreateSpecialFile,
  kLink,
  kRemove,
  kRename,
  kChangeAttributes,
  kTruncate,
  kAllocate,
  kWrite,
  kOpen,
  kClose,
  kSave,
  kFlush,
  kLock,
  kUseCacheEntry,  // Sets the times of, stats or reads a file that all clients use.
};

enum class FaultKind : uint8_t {
  kCrash,
  kPause,
  kIsolation,
  kOneWayCut,
  kPairCut,
  kConnectionReset,
  kClockStep,
  kDiskLoss,    // The disk is wiped, or restored from a backup.
  kServerLoss,  // The server never returns.
  kClientShutdown,
  kSiteCut,
  kSitePowerLoss,
  kClusterRestart,
  kStaleMajority,        // Only a lagging replica and one with an old or empty disk are reachable.
  kIsolatedFailover,     // A client is isolated just as its coordinator crashes.
  kInterruptedRecovery,  // A site is cut off during the recovery of a session.
  kSettingChange,        // Servers restart with other settings in their cluster files.
  kLatentDamage,         // Several replicas of a shard lose different keys.
};

// The workload uses the user ids and the group ids below this.
inline constexpr uint32_t kOwnerCount = 4;

struct WorkloadOptions {
  std::vector<ActionKind> actions;  // Drawn uniformly, so repetition is weight.
  uint32_t client_count = 0;
  uint32_t thread_count = 0;  // Per client.
  uint32_t name_count = 0;    // Per directory.
  // How often a client works in its own directory, where its leases stay edge-backed.
  uint32_t private_percent = 0;
  uint64_t max_file_bytes = 0;
  uint32_t max_burst_length = 0;
  Duration max_idle_duration{0};  // Between bursts.
  Duration max_invalidation_delay{0};
};

// Everything about a simulation that is fixed at its start. Each seed enables only some kinds of
// actions and faults, which reaches states that an even mix of all of them would not.
struct Scenario {
  SimulatedClusterOptions cluster;
  client::ClientOptions client;
  std::optional<proto::Credential> credential;  // Of the workload's clients.
  WorkloadOptions workload;
  std::vector<FaultKind> faults;  // Like `actions`. Empty for a run without faults.
  uint32_t fault_count = 0;
  uint32_t faulty_message_type_percent = 0;  // See MessageFaults.
  // Only without `faults`. Clients and sites are cut off for less than the lease.
  bool has_short_isolations = false;
  // Only with `has_short_isolations`. Clients suspend and resume, which must change no answer.
  bool has_suspends = false;
  uint32_t membership_change_count = 0;
  // Until then the servers report only the first format version, as in a rolling upgrade.
  Duration upgrade_time{0};
  Duration duration{0};

  // How long a client must be unreachable for its session to expire.
  [[nodiscard]] Duration get_session_timeout() const {
    return epochfs::get_session_timeout(cluster.lease_duration);
  }
};

// These seeds have `has_suspends`.
inline constexpr uint64_t kFirstSuspendSeed = 900'000'000;
inline constexpr uint64_t kSuspendSeedCount = 100'000'000;

[[nodiscard]] SimulatedClusterOptions draw_cluster_options(SeededRandom& random);
[[nodiscard]] Scenario draw_scenario(uint64_t seed);
[[nodiscard]] std::string describe_cluster_options(const SimulatedClusterOptions& options);
[[nodiscard]] std::string describe_scenario(const Scenario& scenario);

}  // namespace epochfs
