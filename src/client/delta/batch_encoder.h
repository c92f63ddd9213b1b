#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/lifetime.h"
#include "client/delta/feature_index.h"
#include "delta/chunk_processor.h"
#include "delta/job_limiter.h"

namespace epochfs::client {

struct EncodingResult {
  proto::EncodedBatch message;
  uint64_t omitted_bytes = 0;  // The size of the encoded chunks, less that of their deltas.
  // Of the new bases, which the servers have once the batch is committed.
  std::vector<FeatureEntry> feature_entries;
};

// Encodes the chunks of one batch against the bases in the office cache, in the background.
// Destroying it abandons the batch.
class BatchEncoder {
 public:
  struct Input {
    Runtime& runtime;
    shared_cache::CacheClient& cache;
    delta::JobLimiter& limiter;
    std::string secret;  // See SessionState.delta_secret.
    std::shared_ptr<const std::string> change_set;
    bool uses_bases = true;  // If false, all chunks are sent, and become bases.
  };

  // `on_done` runs as a later task, and may destroy this object.
  BatchEncoder(Input input, std::function<void(EncodingResult)> on_done);

 private:
  struct Work;

  void run_in_background(Task work, void (BatchEncoder::*next_step)());
  void fetch_feature_records();
  void encode_chunks();

  Runtime& runtime_;
  shared_cache::CacheClient& cache_;
  const std::shared_ptr<Work> work_;
  std::function<void(EncodingResult)> on_done_;
  delta::JobLimiter::Job job_;
  std::optional<delta::ChunkProcessor> processor_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
