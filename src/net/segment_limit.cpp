#include "net/segment_limit.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <atomic>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "base/units.h"

namespace epochfs::net {
namespace {

using Clock = std::chrono::steady_clock;

// The default of net.ipv4.tcp_base_mss. With all headers it is below the smallest MTU of IPv6.
constexpr int kMaxSegmentBytes = 1024;
constexpr Duration kLimitDuration = std::chrono::minutes(10);
constexpr int kMinRetransmissionCount = 2;
// Exceeds a TLS handshake.
constexpr uint64_t kNewConnectionBytes = 8 * kKiB;

std::atomic<Clock::time_point> limit_end_time = Clock::time_point::min();

}  // namespace

void detect_mtu_black_hole(int descriptor, uint64_t written_bytes) {
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  int unacknowledged_bytes = 0;
  // The kernel of a paused peer acknowledges, or closes its window. Neither causes retransmissions.
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes) != 0 ||
      info.tcpi_retransmits < kMinRetransmissionCount ||
      std::cmp_less_equal(info.tcpi_snd_mss, kMaxSegmentBytes) ||
      ::ioctl(descriptor, SIOCOUTQ, &unacknowledged_bytes) != 0 ||
      unacknowledged_bytes <= kMaxSegmentBytes) {
    return;
  }
  // Unlike in a network partition, small packets pass: the FIN of the peer that has timed out, or
  // the handshake just before.
  if (info.tcpi_state != TCP_CLOSE_WAIT &&
      written_bytes > unacknowledged_bytes + kNewConnectionBytes) {
    return;
  }
  PROBE("net.mtu_black_hole");
  const Clock::time_point now = Clock::now();
  if (limit_end_time.exchange(now + kLimitDuration) < now) {
    spdlog::warn(
        "a peer receives no TCP segment of size_bytes={}; new connections use size_bytes={}. Check "
        "the MTU of the network",
        info.tcpi_snd_mss, kMaxSegmentBytes);
  }
}

void apply_segment_limit(int descriptor) {
  // 0 is the default.
  const int size_bytes = Clock::now() < limit_end_time.load() ? kMaxSegmentBytes : 0;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_MAXSEG, &size_bytes, sizeof(size_bytes));
}

}  // namespace epochfs::net
