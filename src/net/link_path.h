#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/units.h"

namespace epochfs::net {

// One direction of a site's WAN link, in memory that all processes share.
struct LinkLane {
  std::atomic<int64_t> busy_until_ns;  // When it will have sent everything admitted so far.
  std::atomic<uint64_t> carried_bytes;
};

// The mutable state of a site or node in a link conditions file. All zeros initially.
struct LinkMemberState {
  alignas(64) std::atomic<uint32_t> is_partitioned;
  alignas(64) LinkLane upload;
  alignas(64) LinkLane download;
};

// The WAN links that one direction of a connection crosses: none, one, or two between sites.
struct LinkRoute {
  struct Hop {
    LinkLane* lane;
    Duration delay;
    uint64_t bandwidth_bits_per_second;
  };
  struct Transmission {
    TimePoint end_time;  // When the links have sent the bytes.
    TimePoint arrival_time;
  };

  // Returns the number of bytes that a connection may queue on the links at once.
  [[nodiscard]] size_t get_quantum_bytes() const;
  [[nodiscard]] Duration get_delay() const;
  // Counts `size_bytes`, and queues them behind the bytes of all connections of all processes.
  [[nodiscard]] Transmission transmit_bytes(size_t size_bytes, TimePoint now) const;

  std::vector<Hop> hops;
};

// The emulated network between the two ends of a connection. Thread-safe.
struct LinkPath {
  // How often stalled traffic checks whether its partition has healed.
  static constexpr Duration kPartitionPollInterval = std::chrono::milliseconds(100);

  [[nodiscard]] bool is_partitioned() const;

  std::shared_ptr<const void> mapping;  // Keeps the pointers valid.
  std::vector<const LinkMemberState*> members;
  LinkRoute outgoing;
  LinkRoute incoming;
};

}  // namespace epochfs::net
