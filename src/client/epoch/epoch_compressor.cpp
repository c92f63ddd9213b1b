#include "client/epoch/epoch_compressor.h"

#include <memory>
#include <optional>
#include <string>

#include "base/compression.h"
#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr int kCompressionLevel = 1;
constexpr uint64_t kMinCompressedEpochBytes = 2 * kKiB;
// Up to this size, the compression takes about as long as waking another thread on busy CPUs.
constexpr uint64_t kMaxInlineEpochBytes = 128 * kKiB;
// Also bounds the epochs that a save finds unsent.
constexpr size_t kMaxJobCount = 4;
// The longest that the edges wait for one job.
constexpr Duration kJobTimeout = std::chrono::milliseconds(20);
// The longest that a save waits for all jobs.
constexpr Duration kSaveTimeout = std::chrono::milliseconds(8);

std::optional<std::string> compress_epoch(const std::shared_ptr<const std::string>& data) {
  return data ? compress_data(*data, kCompressionLevel) : std::nullopt;
}

}  // namespace

void EpochCompressor::compress_newest_epoch() {
  const SealedEpoch& epoch = backlog_.get_epochs().back();
  if (epoch.size_bytes < kMinCompressedEpochBytes || epoch.is_pending) {
    return;
  }
  if (epoch.size_bytes <= kMaxInlineEpochBytes) {
    replace_epoch(epoch.first_sequence, compress_epoch(epoch.change_set->find_data()));
    return;
  }
  if (job_count_ == kMaxJobCount) {
    release_epochs();
    return;
  }
  if (awaited_sequences_.empty()) {
    start_timer(timer_, kJobTimeout);
  }
  ++job_count_;
  awaited_sequences_.insert(epoch.first_sequence);
  const auto result = std::make_shared<std::optional<std::string>>();
  runtime_.run_in_background(
      [result, input = epoch.change_set] { *result = compress_epoch(input->load_data()); },
      lifetime_.guard_callback([this, result, first_sequence = epoch.first_sequence] {
        finish_job(first_sequence, std::move(*result));
      }));
}

void EpochCompressor::replace_epoch(Sequence first_sequence, std::optional<std::string> frame) {
  if (frame) {
    PROBE("client.epoch_compressed");
    backlog_.replace_change_set(first_sequence, *std::move(frame));
  }
}

void EpochCompressor::finish_job(Sequence first_sequence, std::optional<std::string> result) {
  --job_count_;
  replace_epoch(first_sequence, std::move(result));
  const bool is_oldest = first_sequence == get_ready_sequence() + 1;
  awaited_sequences_.erase(first_sequence);
  if (awaited_sequences_.empty()) {
    release_epochs();
  } else if (is_oldest) {
    start_timer(timer_, kJobTimeout);
  }
  on_ready_();
}

void EpochCompressor::start_save_timeout() {
  if (!awaited_sequences_.empty() && !save_timer_.is_pending()) {
    start_timer(save_timer_, kSaveTimeout);
  }
}

void EpochCompressor::start_timer(Timer& timer, Duration timeout) {
  timer.start_once(timeout, [this] {
    release_epochs();
    on_ready_();
  });
}

void EpochCompressor::release_epochs() {
  awaited_sequences_.clear();
  timer_.cancel();
  save_timer_.cancel();
}

}  // namespace epochfs::client
