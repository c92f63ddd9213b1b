#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "net/tls_stream.h"

namespace epochfs::net {

// The sending half of a connection: a queue of messages that it encodes and writes. Thread-safe.
//
// A socket error only ends the writing. The reading half reports it, after the messages that the
// peer sent before it closed.
class MessageWriter : public std::enable_shared_from_this<MessageWriter> {
 public:
  using ErrorHandler = std::function<void(const Error&)>;

  // `on_error` reports a message that cannot be encoded.
  MessageWriter(asio::any_io_executor executor, bool may_compress, ErrorHandler on_error)
      : executor_(std::move(executor)),
        may_compress_(may_compress),
        on_error_(std::move(on_error)) {}

  // Starts writing on the executor.
  void attach_stream(std::shared_ptr<TlsStream> stream);
  // Drops the queued and all later messages.
  void discard_messages();

  // Returns whether the caller must arrange a call of write_queued_messages.
  [[nodiscard]] bool enqueue_message(std::shared_ptr<const proto::Message> message);
  // Writes one batch on the calling thread, and leaves the rest to the executor.
  void write_queued_messages();
  // The same if the next message is small. Otherwise it leaves everything to the executor.
  void write_or_schedule_messages();
  // Writes a keepalive unless a message was queued since the previous call.
  void write_keepalive_if_idle();

 private:
  enum class State {
    kIdle,
    kBusy,  // Exactly one call of write_queued_messages is running or due.
    kDiscarding,
  };

  [[nodiscard]] Result<void> encode_batch();
  [[nodiscard]] std::shared_ptr<const proto::Message> take_message();
  [[nodiscard]] bool become_idle();
  void schedule_write();

  const asio::any_io_executor executor_;
  const bool may_compress_;
  const ErrorHandler on_error_;

  std::mutex mutex_;
  State state_ = State::kBusy;  // The first call is due from attach_stream.
  std::deque<std::shared_ptr<const proto::Message>> queue_;
  bool has_recent_message_ = false;

  // Only the call that is due in State::kBusy uses these.
  std::shared_ptr<TlsStream> stream_;
  std::string frames_;
  size_t written_bytes_ = 0;
};

}  // namespace epochfs::net
