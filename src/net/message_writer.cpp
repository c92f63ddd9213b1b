#include "net/message_writer.h"

#include <boost/asio/post.hpp>

#include "net/frame.h"
#include "proto/message.pb.h"

namespace epochfs::net {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
// Encoding, encrypting and sending more takes longer than the wake-up of the executor.
constexpr size_t kMaxInlineMessageBytes = 64 * kKiB;

}  // namespace

void MessageWriter::attach_stream(std::shared_ptr<TlsStream> stream) {
  stream_ = std::move(stream);
  schedule_write();
}

void MessageWriter::discard_messages() {
  const std::scoped_lock lock(mutex_);
  state_ = State::kDiscarding;
  queue_.clear();
}

bool MessageWriter::enqueue_message(std::shared_ptr<const proto::Message> message) {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kDiscarding) {
    return false;
  }
  queue_.push_back(std::move(message));
  has_recent_message_ = true;
  return std::exchange(state_, State::kBusy) == State::kIdle;
}

void MessageWriter::write_queued_messages() {
  std::string_view slice;
  if (!stream_->has_unsent_bytes()) {
    if (const Result<void> result = encode_batch(); !result) {
      on_error_(result.error());
      return;
    }
    slice = std::string_view(frames_).substr(written_bytes_, kBatchBytes);
  }
  if (!stream_->write_bytes(slice)) {
    discard_messages();
    return;
  }
  written_bytes_ += slice.size();
  if (written_bytes_ == frames_.size()) {
    written_bytes_ = 0;
    std::string().swap(frames_);
  }
  if (stream_->has_unsent_bytes()) {
    stream_->wait_until_ready(IoDirection::kWrite,
                              [self = shared_from_this()] { self->write_queued_messages(); });
  } else if (!frames_.empty() || !become_idle()) {
    schedule_write();
  }
}

void MessageWriter::write_or_schedule_messages() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const proto::Message> message = queue_.empty() ? nullptr : queue_.front();
  lock.unlock();
  if (message && message->ByteSizeLong() > kMaxInlineMessageBytes) {
    schedule_write();
  } else {
    write_queued_messages();
  }
}

void MessageWriter::write_keepalive_if_idle() {
  {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(has_recent_message_, false) || state_ != State::kIdle) {
      return;
    }
    state_ = State::kBusy;
  }
  append_frame(FrameType::kKeepalive, {}, frames_);
  write_queued_messages();
}

// Does nothing while part of the previous batch is unwritten.
Result<void> MessageWriter::encode_batch() {
  while (written_bytes_ == 0 && frames_.size() < kBatchBytes) {
    const std::shared_ptr<const proto::Message> message = take_message();
    if (!message) {
      break;
    }
    RETURN_IF_ERROR(append_message_frame(*message, may_compress_, frames_));
  }
  return {};
}

std::shared_ptr<const proto::Message> MessageWriter::take_message() {
  const std::scoped_lock lock(mutex_);
  if (queue_.empty()) {
    return nullptr;
  }
  std::shared_ptr<const proto::Message> message = std::move(queue_.front());
  queue_.pop_front();
  return message;
}

// Returns false if messages remain.
bool MessageWriter::become_idle() {
  const std::scoped_lock lock(mutex_);
  if (queue_.empty() && state_ == State::kBusy) {
    state_ = State::kIdle;
  }
  return queue_.empty();
}

void MessageWriter::schedule_write() {
  asio::post(executor_, [self = shared_from_this()] { self->write_queued_messages(); });
}

}  // namespace epochfs::net
