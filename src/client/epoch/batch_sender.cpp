#include "client/epoch/batch_sender.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "proto/message.pb.h"

namespace epochfs::client {

void BatchSender::send_batch(Sequence first_sequence, proto::CommitRequest request,
                             uint64_t omitted_bytes, ShardLink::ReplyHandler on_reply) {
  Batch& batch = batches_[first_sequence];
  const uint64_t size_bytes = request.has_encoded_batch() ? request.encoded_batch().ByteSizeLong()
                                                          : request.change_set().size();
  batch = {.request = std::move(request), .on_reply = std::move(on_reply)};
  if (used_standing_bytes_ + size_bytes > context_.standing_credit_bytes) {
    request_credit(first_sequence, size_bytes, omitted_bytes, batch);
    return;
  }
  batch.standing_bytes = size_bytes;
  used_standing_bytes_ += batch.standing_bytes;
  request_commit(first_sequence, batch);
}

void BatchSender::abandon_batch(Sequence first_sequence) {
  if (const auto batch = batches_.extract(first_sequence)) {
    context_.link.abandon_request(batch.mapped().request_id);
    used_standing_bytes_ -= batch.mapped().standing_bytes;
  }
}

void BatchSender::request_credit(Sequence first_sequence, uint64_t size_bytes,
                                 uint64_t omitted_bytes, Batch& batch) {
  PROBE("client.credit_requested");
  proto::Message message;
  proto::CreditRequest& request = *message.mutable_credit_request();
  request.set_session_id(context_.session_id);
  request.set_first_sequence(first_sequence);
  request.set_size_bytes(size_bytes);
  request.set_omitted_bytes(omitted_bytes);
  batch.request_time = context_.runtime.get_time();
  batch.request_id = context_.link.send_request(
      std::move(message), Channel::kControl, [this, first_sequence, &batch](const proto::Message&) {
        record_reply(batch);
        send_receipt(first_sequence);
        request_commit(first_sequence, batch);
      });
}

void BatchSender::send_receipt(Sequence first_sequence) {
  proto::Message message;
  proto::CreditReceipt& receipt = *message.mutable_credit_receipt();
  receipt.set_session_id(context_.session_id);
  receipt.set_first_sequence(first_sequence);
  receipt.set_round_trip_us(min_round_trip_ / std::chrono::microseconds(1));
  context_.link.abandon_request(
      context_.link.send_request(std::move(message), Channel::kControl, {}));
}

void BatchSender::request_commit(Sequence first_sequence, Batch& batch) {
  proto::Message message;
  *message.mutable_commit_request() = std::move(batch.request);
  message.mutable_commit_request()->set_session_id(context_.session_id);
  batch.request_time = context_.runtime.get_time();
  batch.request_id = context_.link.send_request(
      std::move(message), Channel::kBulk, [this, first_sequence, &batch](proto::Message reply) {
        record_reply(batch);
        const ShardLink::ReplyHandler on_reply = std::move(batch.on_reply);
        abandon_batch(first_sequence);
        on_reply(std::move(reply));
      });
}

void BatchSender::record_reply(const Batch& batch) {
  const Duration duration = context_.runtime.get_time() - batch.request_time;
  min_round_trip_ = min_round_trip_ == Duration{} ? duration : std::min(min_round_trip_, duration);
}

}  // namespace epochfs::client
