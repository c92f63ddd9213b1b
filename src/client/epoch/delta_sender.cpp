#include "client/epoch/delta_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// An encoder needs up to a tenth of this, besides its batch.
constexpr uint64_t kMemoryLimitBytesPerJob = 128 * kMiB;
constexpr uint64_t kMaxJobCount = 4;
constexpr uint64_t kMinEncodedBatchBytes = 4 * kKiB;
constexpr Duration kEncodingTimeout = std::chrono::seconds(3);

size_t get_max_job_count(const ClientOptions& options) {
  return std::clamp(options.memory_limit_bytes / kMemoryLimitBytesPerJob,
                    options.min_delta_job_count, kMaxJobCount);
}

}  // namespace

DeltaSender::DeltaSender(SessionContext& context, shared_cache::CacheClient& office_cache)
    : context_(context),
      office_cache_(office_cache),
      sender_(context),
      limiter_(context.runtime, get_max_job_count(context.options)),
      publisher_(office_cache),
      transfer_timer_(context.runtime) {}

void DeltaSender::send_batch(Sequence first_sequence, std::string change_set,
                             Duration transfer_duration, ShardLink::ReplyHandler on_reply) {
  if (change_set.size() < kMinEncodedBatchBytes || context_.delta_secret.empty() ||
      !office_cache_.is_available() || get_max_job_count(context_.options) == 0) {
    send_change_set(first_sequence, std::move(change_set), std::move(on_reply));
    return;
  }
  Batch& batch = batches_.try_emplace(first_sequence, context_.runtime).first->second;
  batch.change_set = std::make_shared<const std::string>(std::move(change_set));
  batch.transfer_duration = transfer_duration;
  batch.on_reply = std::move(on_reply);
  start_encoding(first_sequence, /*uses_bases=*/true);
}

void DeltaSender::finish_committed_batch(Sequence first_sequence) {
  if (const auto batch = batches_.find(first_sequence); batch != batches_.end()) {
    publisher_.publish_entries(std::move(batch->second.feature_entries));
  }
  abandon_batch(first_sequence);
}

void DeltaSender::abandon_batch(Sequence first_sequence) {
  batches_.erase(first_sequence);
  sender_.abandon_batch(first_sequence);
}

void DeltaSender::expedite_batches(Sequence sequence) {
  if (sequence > expedited_sequence_) {
    expedited_sequence_ = sequence;
    send_expedited_batch();
  }
}

void DeltaSender::start_encoding(Sequence first_sequence, bool uses_bases) {
  Batch& batch = batches_.at(first_sequence);
  batch.encoder.emplace(BatchEncoder::Input{context_.runtime, office_cache_, limiter_,
                                            context_.delta_secret, batch.change_set, uses_bases},
                        std::bind_front(&DeltaSender::send_encoded_batch, this, first_sequence));
  batch.encoding_timer.start_once(kEncodingTimeout, [this, first_sequence] {
    PROBE("client.encoding_timeout");
    send_plain_batch(first_sequence);
  });
  send_expedited_batch();
}

void DeltaSender::send_encoded_batch(Sequence first_sequence, EncodingResult result) {
  Batch& batch = batches_.at(first_sequence);
  if (result.message.chunks().empty()) {
    send_plain_batch(first_sequence);
    return;
  }
  batch.encoder.reset();
  batch.encoding_timer.cancel();
  batch.has_bases = result.omitted_bytes != 0;
  batch.feature_entries = std::move(result.feature_entries);
  context_.counters.omitted_bytes += result.omitted_bytes;
  proto::CommitRequest request;
  *request.mutable_encoded_batch() = std::move(result.message);
  sender_.send_batch(first_sequence, std::move(request), result.omitted_bytes,
                     std::bind_front(&DeltaSender::receive_reply, this, first_sequence));
}

void DeltaSender::receive_reply(Sequence first_sequence, proto::Message reply) {
  Batch& batch = batches_.at(first_sequence);
  if (!reply.commit_reply().has_decoding_error()) {
    std::exchange(batch.on_reply, nullptr)(std::move(reply));
    return;
  }
  PROBE("client.batch_not_decoded");
  spdlog::debug("repeating the batch with first_sequence={}: {}", first_sequence,
                reply.commit_reply().decoding_error());
  ++context_.counters.decoding_error_count;
  // The servers then get new bases in place of those that they lack.
  if (batch.has_bases) {
    start_encoding(first_sequence, /*uses_bases=*/false);
  } else {
    send_plain_batch(first_sequence);
  }
}

void DeltaSender::send_expedited_batch() {
  const auto end = batches_.upper_bound(expedited_sequence_);
  const auto batch = std::find_if(batches_.begin(), end, [](const auto& element) {
    return element.second.encoder.has_value();
  });
  if (batch != end && !transfer_timer_.is_pending()) {
    PROBE("client.encoding_skipped");
    transfer_timer_.start_once(batch->second.transfer_duration, [this] { send_expedited_batch(); });
    send_plain_batch(batch->first);
  }
}

void DeltaSender::send_plain_batch(Sequence first_sequence) {
  const auto batch = batches_.extract(first_sequence);
  send_change_set(first_sequence, *batch.mapped().change_set, std::move(batch.mapped().on_reply));
}

void DeltaSender::send_change_set(Sequence first_sequence, std::string change_set,
                                  ShardLink::ReplyHandler on_reply) {
  proto::CommitRequest request;
  request.set_change_set(std::move(change_set));
  sender_.send_batch(first_sequence, std::move(request), /*omitted_bytes=*/0, std::move(on_reply));
}

}  // namespace epochfs::client
