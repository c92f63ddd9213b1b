#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/lifetime.h"
#include "delta/chunk_processor.h"
#include "delta/job_limiter.h"
#include "runtime/revocation_set.h"
#include "runtime/timer.h"
#include "server/shard_context.h"

namespace epochfs::server {

// What the BatchDecoders of one shard share. The bases are in a cache that spans all servers. Each
// belongs to a *domain*: that of all credentials that may act as root, or that of one other
// credential. So no batch can use, or test for, data that its credential may not read.
class DeltaService {
 public:
  DeltaService(ShardContext& context, const RevocationSet& revocations);

  // Returns the secret from which the clients of one domain derive the keys of their office cache.
  // It changes with each revocation, and is empty while batches must not be encoded.
  [[nodiscard]] std::string get_client_secret(const proto::Credential& credential) const;
  // Answers a DeltaSecretRequest on the root shard.
  [[nodiscard]] static std::string derive_cluster_secret(ShardContext& context);
  void handle_map_change();

 private:
  friend class BatchDecoder;

  void request_cluster_secret();

  ShardContext& context_;
  const RevocationSet& revocations_;
  shared_cache::CacheClient cache_;
  delta::JobLimiter limiter_;
  std::string cluster_secret_;
  std::unique_ptr<PeerCall> secret_call_;
};

// Restores the change set of one EncodedBatch in the background. Destroying it abandons the batch.
class BatchDecoder {
 public:
  // Runs as a later task, at the latest after a timeout. It may destroy the decoder.
  using Callback = std::function<void(Result<std::string> change_set)>;

  BatchDecoder(DeltaService& service, const proto::Credential& credential,
               proto::EncodedBatch batch, Callback on_done);

 private:
  struct Work;

  void list_chunks();
  void restore_chunks();
  void finish_decoding(Result<std::string> change_set);

  DeltaService& service_;
  const std::string domain_;
  const std::shared_ptr<Work> work_;
  Callback on_done_;
  delta::JobLimiter::Job job_;
  std::optional<delta::ChunkProcessor> processor_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
