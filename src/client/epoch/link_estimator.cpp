#include "client/epoch/link_estimator.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstring>
#include <random>
#include <string>

#include "base/probe.h"
#include "client/link/shard_link.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

using Seconds = std::chrono::duration<double>;

// A recall may take 2 s. The remainder covers its round trips and the write that crosses the limit.
constexpr Seconds kMaxUploadDuration{1.5};
// The limit until the probe has finished.
constexpr uint64_t kInitialLimitEpochCount = 4;
constexpr uint64_t kPaddingBytes = 192 * kKiB;
// The first round mostly opens TCP's congestion window.
constexpr int kProbeRoundCount = 3;
constexpr Duration kProbeResolution = std::chrono::milliseconds(1);
// Long, because a busy link also delays commits, and a lower limit would add temporary files to it.
constexpr Seconds kEstimateHalfLife{60};

std::string make_incompressible_padding(uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::string padding(kPaddingBytes, '\0');
  for (size_t offset = 0; offset < padding.size(); offset += sizeof(uint64_t)) {
    const uint64_t word = generator();
    std::memcpy(&padding[offset], &word, sizeof(word));
  }
  return padding;
}

}  // namespace

uint64_t LinkEstimator::get_limit_bytes() const {
  const uint64_t min_epoch_count =
      probe_state_ == ProbeState::kFinished ? 1 : kInitialLimitEpochCount;
  return std::max(min_epoch_count * context_.options.epoch_bytes,
                  static_cast<uint64_t>(bytes_per_second_ * kMaxUploadDuration.count()));
}

Duration LinkEstimator::get_transfer_duration(uint64_t size_bytes) const {
  if (probe_state_ != ProbeState::kFinished) {
    return {};
  }
  return std::chrono::duration_cast<Duration>(kMaxUploadDuration * size_bytes / get_limit_bytes());
}

void LinkEstimator::start_probe() {
  if (probe_state_ == ProbeState::kNotStarted) {
    probe_state_ = ProbeState::kRunning;
    send_probe_round(kProbeRoundCount);
  }
}

// A round is a request without padding and one with it. A server answers both at once.
void LinkEstimator::send_probe_round(int remaining_round_count) {
  if (remaining_round_count == 0) {
    PROBE("client.link_probed");
    const Seconds duration = std::max(min_padded_round_trip_ - min_round_trip_, kProbeResolution);
    bytes_per_second_ = std::max(bytes_per_second_, kPaddingBytes / duration.count());
    probe_state_ = ProbeState::kFinished;
    on_probe_finished_();
    return;
  }
  const TimePoint send_time = context_.runtime.get_time();
  proto::Message request;
  request.mutable_cluster_map_request();
  context_.link.send_request(request, Channel::kControl, [this, send_time](const proto::Message&) {
    min_round_trip_ = std::min(min_round_trip_, context_.runtime.get_time() - send_time);
  });
  request.mutable_cluster_map_request()->set_padding(
      make_incompressible_padding(context_.runtime.generate_random_number()));
  context_.link.send_request(std::move(request), Channel::kControl,
                             [this, padded_send_time = context_.runtime.get_time(),
                              remaining_round_count](const proto::Message&) {
                               min_padded_round_trip_ =
                                   std::min(min_padded_round_trip_,
                                            context_.runtime.get_time() - padded_send_time);
                               send_probe_round(remaining_round_count - 1);
                             });
}

void LinkEstimator::record_batch(uint64_t size_bytes) {
  if (busy_period_.committed_bytes == busy_period_.sent_bytes) {
    const TimePoint now = context_.runtime.get_time();
    busy_period_ = {.start_time = now,
                    .last_commit_time = now,
                    .initial_link_bytes = context_.link.get_sent_bytes()};
  }
  busy_period_.sent_bytes += size_bytes;
}

void LinkEstimator::record_commit(uint64_t size_bytes, TimePoint send_time) {
  const TimePoint now = context_.runtime.get_time();
  const Seconds interval = now - std::exchange(busy_period_.last_commit_time, now);
  if (now - send_time > kMaxUploadDuration) {
    // A cut of any length counts as one slow commit.
    bytes_per_second_ /= std::exp2(std::min(interval, kMaxUploadDuration) / kEstimateHalfLife);
  }
  busy_period_.committed_bytes += size_bytes;
  if (size_bytes == 0 || now == busy_period_.start_time) {
    return;
  }
  // The link's counter includes what the sockets still buffer, so it only gives the compression.
  const uint64_t link_bytes = context_.link.get_sent_bytes() - busy_period_.initial_link_bytes;
  const double compressed_share =
      std::min(static_cast<double>(link_bytes) / static_cast<double>(busy_period_.sent_bytes), 1.0);
  bytes_per_second_ = std::max(
      bytes_per_second_, compressed_share * static_cast<double>(busy_period_.committed_bytes) /
                             Seconds(now - busy_period_.start_time).count());
}

}  // namespace epochfs::client
