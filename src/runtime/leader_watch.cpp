#include "runtime/leader_watch.h"

#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
// No election has ended earlier, and the connection to the witness takes a few round trips.
constexpr int kSilentCheckCount = 8;

}  // namespace

void LeaderWatch::start_watching() {
  if (!timer_.is_pending()) {
    received_bytes_ = handlers_.get_received_bytes();
    silent_check_count_ = 0;
    timer_.start_periodic(kCheckInterval, [this] { check_progress(); });
  }
}

void LeaderWatch::check_progress() {
  const std::optional<uint64_t> received_bytes = handlers_.get_received_bytes();
  if (!received_bytes) {
    timer_.cancel();
    witness_.reset();
  } else if (std::exchange(received_bytes_, received_bytes) != received_bytes) {
    silent_check_count_ = 0;
  } else if (++silent_check_count_ >= kSilentCheckCount) {
    ask_witness();
  }
}

void LeaderWatch::ask_witness() {
  if (witness_ == nullptr) {
    std::optional<std::string> address = handlers_.choose_witness();
    if (!address) {
      return;
    }
    is_answer_awaited_ = false;
    witness_ = runtime_.connect({.address = *std::move(address), .service_id = shard_id_});
    witness_->set_handlers({.on_message =
                                [this](const proto::Message& reply) {
                                  is_answer_awaited_ = false;
                                  if (silent_check_count_ >= kSilentCheckCount &&
                                      handlers_.follow_hint(reply.not_leader())) {
                                    PROBE("runtime.silent_leader_left");
                                    silent_check_count_ = 0;
                                    witness_.reset();
                                  }
                                },
                            .on_closed =
                                [this](const Error&) {
                                  silent_check_count_ = 0;
                                  witness_.reset();
                                }});
  }
  if (!std::exchange(is_answer_awaited_, true)) {
    proto::Message request;
    request.mutable_leader_request();
    witness_->send_message(std::move(request));
  }
}

}  // namespace epochfs
