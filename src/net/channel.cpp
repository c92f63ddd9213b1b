#include "net/channel.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/check.h"
#include "base/probe.h"
#include "runtime/connection.h"

namespace epochfs::net {
namespace {

// Limit on the messages that a bulk channel has parsed and its runtime has not handled.
constexpr size_t kMaxUndeliveredBytes = 4 * kMiB;

constexpr int kTicksPerIdleTimeout = 4;
constexpr uint64_t kMinIdleTimeoutMs = 20;
constexpr uint64_t kMaxIdleTimeoutMs = 3'600'000;

}  // namespace

Channel::Channel(EventLoop& loop, asio::io_context& bulk_context,
                 const proto::ConnectionHello& hello, Callbacks callbacks)
    : loop_(loop),
      is_bulk_(hello.is_bulk()),
      idle_timeout_(std::chrono::milliseconds(
          std::clamp(hello.idle_timeout_ms(), kMinIdleTimeoutMs, kMaxIdleTimeoutMs))),
      executor_(is_bulk_ ? bulk_context.get_executor() : loop.get_context().get_executor()),
      callbacks_(std::move(callbacks)),
      tick_timer_(executor_),
      stall_timer_(executor_) {}

std::shared_ptr<Channel> Channel::create(EventLoop& loop, asio::io_context& bulk_context,
                                         const proto::ConnectionHello& hello, Callbacks callbacks) {
  std::shared_ptr<Channel> channel(new Channel(loop, bulk_context, hello, std::move(callbacks)));
  channel->writer_ =
      std::make_shared<MessageWriter>(channel->executor_, hello.is_compressed(),
                                      [weak = std::weak_ptr(channel)](const Error& error) {
                                        if (const std::shared_ptr<Channel> self = weak.lock()) {
                                          self->close_with_error(error);
                                        }
                                      });
  return channel;
}

void Channel::start_transfer(Result<EstablishedStream> established) {
  const Result<void> result = established ? established->stream->set_executor(executor_)
                                          : tl::unexpected(established.error());
  if (!result) {
    close_with_error(result.error());
    return;
  }
  const std::scoped_lock lock(mutex_);
  stream_ = std::move(established->stream);
  counters_ = std::move(established->counters);
  decoder_ = std::move(established->decoder);
  peer_role_ = established->peer_credential.role();
  if (is_closed_) {
    stream_->close();
    return;
  }
  asio::post(loop_.get_context(),
             [self = shared_from_this(), credential = std::move(established->peer_credential)] {
               self->loop_.run_callback([&] { self->callbacks_.on_established(credential); });
             });
  writer_->attach_stream(stream_);
  asio::post(executor_, [self = shared_from_this()] { self->receive_batch(); });
  schedule_tick();
}

void Channel::send_message(std::shared_ptr<const proto::Message> message) {
  if (!writer_->enqueue_message(std::move(message))) {
    return;
  }
  if (is_bulk_ || loop_.get_context().get_executor().running_in_this_thread()) {
    is_write_deferred_ = true;
    run_io_after_unlock([self = shared_from_this()] { self->write_deferred_messages(); });
  } else {
    loop_.run_after_unlock([writer = writer_] { writer->write_or_schedule_messages(); });
  }
}

void Channel::write_deferred_messages() {
  if (is_write_deferred_.exchange(false)) {
    writer_->write_queued_messages();
  }
}

void Channel::set_stall_message(std::shared_ptr<const proto::Message> message) {
  CHECK(is_bulk_, "a stall message requires a connection whose I/O is off the runtime's thread");
  const std::scoped_lock lock(mutex_);
  stall_message_ = std::move(message);
  stall_message_time_ = std::chrono::steady_clock::now();
  schedule_stall_check();
}

// Requires `mutex_`.
void Channel::schedule_stall_check() {
  if (stall_message_ && !is_closed_ && !std::exchange(is_stall_check_scheduled_, true)) {
    stall_timer_.expires_after(kStallMessageInterval);
    stall_timer_.async_wait(
        [self = shared_from_this()](boost::system::error_code) { self->check_for_stall(); });
  }
}

void Channel::check_for_stall() {
  std::unique_lock lock(mutex_);
  is_stall_check_scheduled_ = false;
  const auto stall_duration = std::chrono::steady_clock::now() - stall_message_time_;
  if (stall_duration > kMaxStallDuration) {
    stall_message_.reset();
  }
  schedule_stall_check();
  const std::shared_ptr<const proto::Message> message = stall_message_;
  lock.unlock();
  if (!message || stall_duration < kStallMessageInterval) {
    return;
  }
  PROBE("net.stall_message_sent");
  if (writer_->enqueue_message(message)) {
    writer_->write_queued_messages();
  } else {
    write_deferred_messages();  // The long task may have queued messages itself.
  }
}

void Channel::request_close() {
  run_io_after_unlock([self = shared_from_this()] { self->close_stream(); });
}

void Channel::run_io_after_unlock(Task action) {
  if (is_bulk_) {
    action = [executor = executor_, action = std::move(action)] { asio::post(executor, action); };
  }
  loop_.run_after_unlock(std::move(action));
}

void Channel::close_stream() {
  writer_->discard_messages();
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  tick_timer_.cancel();
  stall_timer_.cancel();
  if (stream_) {
    stream_->close();
  }
}

void Channel::close_with_error(const Error& error) {
  // Posted first, so that it precedes the error of the read that the closing aborts.
  asio::post(loop_.get_context(), [self = shared_from_this(), error] {
    self->loop_.run_callback([&] { self->callbacks_.on_closed(error); });
  });
  close_stream();
}

void Channel::receive_batch() {
  ReceivedBatch batch = receive_message_batch(*stream_, decoder_, peer_role_);
  if (!batch.messages.empty() && !is_bulk_) {
    deliver_messages(batch.messages);
  } else if (!batch.messages.empty()) {
    post_messages(std::move(batch.messages), batch.size_bytes);
  }
  if (batch.error) {
    close_with_error(*batch.error);
    return;
  }
  if (is_bulk_ && pause_reading_if_ahead()) {
    return;
  }
  Task resume = [self = shared_from_this()] { self->receive_batch(); };
  if (batch.is_full) {
    asio::post(executor_, std::move(resume));
  } else {
    stream_->wait_until_ready(IoDirection::kRead, std::move(resume));
  }
}

void Channel::deliver_messages(std::vector<proto::Message>& messages) {
  loop_.run_callback([&] {
    for (proto::Message& message : messages) {
      callbacks_.on_message(std::move(message));
    }
  });
}

void Channel::post_messages(std::vector<proto::Message> messages, size_t size_bytes) {
  {
    const std::scoped_lock lock(mutex_);
    undelivered_bytes_ += size_bytes;
  }
  asio::post(loop_.get_context(),
             [self = shared_from_this(), messages = std::move(messages), size_bytes]() mutable {
               self->deliver_messages(messages);
               self->release_read_ahead(size_bytes);
             });
}

bool Channel::pause_reading_if_ahead() {
  const std::scoped_lock lock(mutex_);
  is_reading_paused_ = undelivered_bytes_ > kMaxUndeliveredBytes;
  if (is_reading_paused_) {
    PROBE("net.read_ahead_limit");
  }
  return is_reading_paused_;
}

void Channel::release_read_ahead(size_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  undelivered_bytes_ -= size_bytes;
  if (is_reading_paused_ && undelivered_bytes_ <= kMaxUndeliveredBytes) {
    is_reading_paused_ = false;
    asio::post(executor_, [self = shared_from_this()] { self->receive_batch(); });
  }
}

// Requires `mutex_`.
void Channel::schedule_tick() {
  tick_timer_.expires_after(idle_timeout_ / kTicksPerIdleTimeout);
  tick_timer_.async_wait(
      [self = shared_from_this()](boost::system::error_code) { self->handle_tick(); });
}

void Channel::handle_tick() {
  std::unique_lock lock(mutex_);
  if (is_closed_) {
    return;
  }
  // A late tick means that this process was stalled. It is not counted, so the socket gets one more
  // interval in which it is read.
  const bool is_late = std::chrono::steady_clock::now() - tick_timer_.expiry() >
                       idle_timeout_ / kTicksPerIdleTimeout;
  const uint64_t received_bytes = counters_->received_bytes;
  if (std::exchange(received_bytes_at_tick_, received_bytes) != received_bytes ||
      is_reading_paused_) {
    silent_tick_count_ = 0;
  } else if (!is_late && ++silent_tick_count_ == kTicksPerIdleTimeout) {
    lock.unlock();
    PROBE("net.idle_timeout");
    close_with_error(
        {std::errc::timed_out, fmt::format("received nothing for idle_timeout_ms={}",
                                           idle_timeout_ / std::chrono::milliseconds(1))});
    return;
  }
  schedule_tick();
  lock.unlock();
  writer_->write_keepalive_if_idle();
}

}  // namespace epochfs::net
