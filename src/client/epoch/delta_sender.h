#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/delta/batch_encoder.h"
#include "client/epoch/batch_sender.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Passes batches to a BatchSender, with their data encoded as deltas where it can. After a failure
// or a timeout of a cache, it sends a batch as it is.
class DeltaSender {
 public:
  DeltaSender(SessionContext& context, shared_cache::CacheClient& office_cache);

  // `transfer_duration` is a lower estimate of the time that the link needs for the plain batch.
  // `on_reply` receives the outcome of the commit. It may destroy this object.
  void send_batch(Sequence first_sequence, std::string change_set, Duration transfer_duration,
                  ShardLink::ReplyHandler on_reply);
  // One of these ends each batch, and drops its handler. An abandoned one may still be committed.
  void finish_committed_batch(Sequence first_sequence);
  void abandon_batch(Sequence first_sequence);
  // A batch that starts at or before `sequence`, now or later, waits for its encoding only while
  // the link is busy with its predecessors.
  void expedite_batches(Sequence sequence);

 private:
  struct Batch {
    explicit Batch(Runtime& runtime) : encoding_timer(runtime) {}

    std::shared_ptr<const std::string> change_set;
    Duration transfer_duration{};
    ShardLink::ReplyHandler on_reply;
    std::optional<BatchEncoder> encoder;
    Timer encoding_timer;
    bool has_bases = false;
    std::vector<FeatureEntry> feature_entries;
  };

  void start_encoding(Sequence first_sequence, bool uses_bases);
  void send_encoded_batch(Sequence first_sequence, EncodingResult result);
  void receive_reply(Sequence first_sequence, proto::Message reply);
  void send_expedited_batch();
  void send_plain_batch(Sequence first_sequence);
  void send_change_set(Sequence first_sequence, std::string change_set,
                       ShardLink::ReplyHandler on_reply);

  SessionContext& context_;
  shared_cache::CacheClient& office_cache_;
  BatchSender sender_;
  delta::JobLimiter limiter_;
  FeaturePublisher publisher_;
  std::map<Sequence, Batch> batches_;  // Those that are encoded, by first sequence.
  Sequence expedited_sequence_ = 0;
  Timer transfer_timer_;  // Runs while the link is busy with an expedited batch.
};

}  // namespace epochfs::client
