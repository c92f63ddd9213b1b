#pragma once

#include <atomic>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <mutex>

#include "net/event_loop.h"
#include "net/handshake.h"
#include "net/message_reader.h"
#include "net/message_writer.h"

namespace epochfs::net {

// The I/O side of a Connection: moves messages between a stream and an event loop, and detects a
// silent peer. Its pending operations own it. Thread-safe unless stated otherwise.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // Run as callbacks of the loop. on_closed may run repeatedly, and before on_message.
  struct Callbacks {
    std::function<void(proto::Credential)> on_established;
    std::function<void(proto::Message)> on_message;
    std::function<void(const Error&)> on_closed;
  };

  // A bulk channel does its I/O on `bulk_context`, and any other on the loop's thread.
  [[nodiscard]] static std::shared_ptr<Channel> create(EventLoop& loop,
                                                       asio::io_context& bulk_context,
                                                       const proto::ConnectionHello& hello,
                                                       Callbacks callbacks);

  // Takes the result of the handshake. Called once.
  void start_transfer(Result<EstablishedStream> established);

  // These two require the loop's mutex, and take effect once it is released.
  void send_message(std::shared_ptr<const proto::Message> message);
  void request_close();
  // See Connection::set_stall_message.
  void set_stall_message(std::shared_ptr<const proto::Message> message);

 private:
  Channel(EventLoop& loop, asio::io_context& bulk_context, const proto::ConnectionHello& hello,
          Callbacks callbacks);

  void run_io_after_unlock(Task action);
  void close_stream();
  void close_with_error(const Error& error);

  void receive_batch();
  void deliver_messages(std::vector<proto::Message>& messages);
  void post_messages(std::vector<proto::Message> messages, size_t size_bytes);
  [[nodiscard]] bool pause_reading_if_ahead();
  void release_read_ahead(size_t size_bytes);

  void schedule_tick();
  void handle_tick();

  void write_deferred_messages();
  void schedule_stall_check();
  void check_for_stall();

  EventLoop& loop_;
  const bool is_bulk_;
  const Duration idle_timeout_;
  const asio::any_io_executor executor_;
  const Callbacks callbacks_;
  std::shared_ptr<MessageWriter> writer_;
  proto::Role peer_role_ = proto::ROLE_UNSPECIFIED;
  FrameDecoder decoder_;  // At most one call of receive_batch is running or due.
  // A call of write_queued_messages is due once the loop's mutex is released.
  std::atomic<bool> is_write_deferred_ = false;

  std::mutex mutex_;
  std::shared_ptr<TlsStream> stream_;  // Constant once set, as is `counters_`.
  std::shared_ptr<TrafficCounters> counters_;
  bool is_closed_ = false;
  size_t undelivered_bytes_ = 0;
  bool is_reading_paused_ = false;
  asio::steady_timer tick_timer_;
  uint64_t received_bytes_at_tick_ = 0;
  int silent_tick_count_ = 0;
  std::shared_ptr<const proto::Message> stall_message_;
  std::chrono::steady_clock::time_point stall_message_time_;
  asio::steady_timer stall_timer_;
  bool is_stall_check_scheduled_ = false;
};

}  // namespace epochfs::net
