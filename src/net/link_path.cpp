#include "net/link_path.h"

#include <algorithm>

namespace epochfs::net {
namespace {

constexpr size_t kPacketBytes = 1500;
constexpr size_t kMaxQuantumBytes = 64 * kKiB;
constexpr uint64_t kQuantaPerSecond = 2000;
constexpr uint64_t kBitsPerByte = 8;

}  // namespace

size_t LinkRoute::get_quantum_bytes() const {
  size_t quantum_bytes = kMaxQuantumBytes;
  for (const Hop& hop : hops) {
    if (hop.bandwidth_bits_per_second != 0) {
      quantum_bytes =
          std::min(quantum_bytes, hop.bandwidth_bits_per_second / kBitsPerByte / kQuantaPerSecond);
    }
  }
  return std::max(quantum_bytes, 2 * kPacketBytes);
}

Duration LinkRoute::get_delay() const {
  Duration delay{};
  for (const Hop& hop : hops) {
    delay += hop.delay;
  }
  return delay;
}

LinkRoute::Transmission LinkRoute::transmit_bytes(size_t size_bytes, TimePoint now) const {
  const int64_t now_ns = now.time_since_epoch().count();
  TimePoint end_time = now;
  for (const Hop& hop : hops) {
    hop.lane->carried_bytes += size_bytes;
    if (hop.bandwidth_bits_per_second == 0) {
      continue;
    }
    const auto duration_ns = static_cast<int64_t>(size_bytes * kBitsPerByte * std::nano::den /
                                                  hop.bandwidth_bits_per_second);
    int64_t busy_until_ns = hop.lane->busy_until_ns;
    int64_t end_ns = 0;
    do {
      end_ns = std::max(busy_until_ns, now_ns) + duration_ns;
    } while (!hop.lane->busy_until_ns.compare_exchange_weak(busy_until_ns, end_ns));
    end_time = std::max(end_time, TimePoint(Duration(end_ns)));
  }
  // A single packet overtakes the queue, as under fair queuing. Its connection still waits for
  // `end_time` before it sends more, so the rate limit holds.
  return {end_time, (size_bytes <= kPacketBytes ? now : end_time) + get_delay()};
}

bool LinkPath::is_partitioned() const {
  return std::ranges::any_of(
      members, [](const LinkMemberState* member) { return member->is_partitioned != 0; });
}

}  // namespace epochfs::net
