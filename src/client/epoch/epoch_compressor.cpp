#include "client/epoch/epoch_compressor.h"

#include <memory>
#include <optional>
#include <string>

#include "base/compression.h"
#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr int kCompressionLevel = 1;
constexpr uint64_t kMinCompressedEpochBytes = 32 * kKiB;
// Also bounds the epochs that a save finds unsent.
constexpr size_t kMaxJobCount = 4;
// The longest that the edges wait for one job.
constexpr Duration kJobTimeout = std::chrono::milliseconds(20);

}  // namespace

void EpochCompressor::compress_newest_epoch() {
  const SealedEpoch& epoch = backlog_.get_epochs().back();
  if (epoch.size_bytes < kMinCompressedEpochBytes || epoch.is_pending) {
    return;
  }
  if (job_count_ == kMaxJobCount) {
    release_epochs();
    return;
  }
  if (awaited_sequences_.empty()) {
    start_timer();
  }
  ++job_count_;
  awaited_sequences_.insert(epoch.first_sequence);
  const auto result = std::make_shared<std::optional<std::string>>();
  runtime_.run_in_background(
      [result, input = epoch.change_set] { *result = compress_data(*input, kCompressionLevel); },
      lifetime_.guard_callback([this, result, first_sequence = epoch.first_sequence] {
        finish_job(first_sequence, std::move(*result));
      }));
}

void EpochCompressor::finish_job(Sequence first_sequence, std::optional<std::string> result) {
  --job_count_;
  if (result) {
    PROBE("client.epoch_compressed");
    backlog_.replace_change_set(first_sequence, *std::move(result));
  }
  const bool is_oldest = first_sequence == get_ready_sequence() + 1;
  awaited_sequences_.erase(first_sequence);
  if (awaited_sequences_.empty()) {
    timer_.cancel();
  } else if (is_oldest) {
    start_timer();
  }
  on_ready_();
}

void EpochCompressor::start_timer() {
  timer_.start_once(kJobTimeout, [this] {
    release_epochs();
    on_ready_();
  });
}

void EpochCompressor::release_epochs() {
  awaited_sequences_.clear();
  timer_.cancel();
}

}  // namespace epochfs::client
