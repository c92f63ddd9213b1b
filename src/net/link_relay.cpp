#include "net/link_relay.h"

#include <boost/asio/local/connect_pair.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>

#include "net/clock.h"
#include "net/socket_stream.h"

namespace epochfs::net {
namespace {

// A connection queues its next quantum this long before the link finishes its last one, so that a
// late timer does not leave the link idle.
constexpr Duration kQueueAheadTime = std::chrono::milliseconds(2);
// Stands for TCP's window: the limit on bytes that the receiver has not accepted.
constexpr size_t kMaxInFlightBytes = 16 * kMiB;
// Limit on the quanta per handler, so that one connection cannot monopolize the relay's thread.
constexpr int kMaxQuantumCount = 8;

// Copies one direction of a connection. Its pending operations own it.
class LinkPump : public std::enable_shared_from_this<LinkPump> {
 public:
  // Shared by both directions. Null once either has delivered the end of its stream.
  using StreamSlot = std::shared_ptr<std::unique_ptr<ByteStream>>;

  LinkPump(StreamSlot source, StreamSlot destination, LinkPath path, LinkRoute route,
           const asio::any_io_executor& executor)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        path_(std::move(path)),
        route_(std::move(route)),
        read_timer_(executor),
        write_timer_(executor) {}

  // Moves bytes from the source into the queue.
  void read_segments() {
    is_read_blocked_ = false;
    for (int quantum_count = 0; *source_; ++quantum_count) {
      const TimePoint now = get_boot_time();
      if (in_flight_bytes_ >= kMaxInFlightBytes) {
        is_read_blocked_ = true;
        return;
      }
      if (path_.is_partitioned()) {
        schedule_step(read_timer_, LinkPath::kPartitionPollInterval, &LinkPump::read_segments);
        return;
      }
      if (next_read_time_ > now || quantum_count == kMaxQuantumCount) {
        schedule_step(read_timer_, next_read_time_ - now, &LinkPump::read_segments);
        return;
      }
      if (!read_segment(now)) {
        return;
      }
    }
  }

 private:
  struct Segment {
    TimePoint arrival_time;
    std::string bytes;  // Empty for the end of the stream.
  };

  // Returns whether the source may have more bytes now.
  bool read_segment(TimePoint now) {
    thread_local std::vector<char> buffer;
    buffer.resize(route_.get_quantum_bytes());
    const Result<size_t> size_bytes = (*source_)->read_bytes(buffer);
    if (!size_bytes) {
      enqueue_segment({now + route_.get_delay(), {}});
      return false;
    }
    if (*size_bytes == 0) {
      (*source_)->wait_until_ready(IoDirection::kRead,
                                   [self = shared_from_this()] { self->read_segments(); });
      return false;
    }
    const LinkRoute::Transmission transmission = route_.transmit_bytes(*size_bytes, now);
    next_read_time_ = transmission.end_time - kQueueAheadTime;
    enqueue_segment({transmission.arrival_time, std::string(buffer.data(), *size_bytes)});
    return true;
  }

  void enqueue_segment(Segment segment) {
    if (segments_.empty()) {
      schedule_step(write_timer_, segment.arrival_time - get_boot_time(),
                    &LinkPump::write_segments);
    }
    in_flight_bytes_ += segment.bytes.size();
    segments_.push_back(std::move(segment));
  }

  // Moves the bytes that have arrived from the queue to the destination.
  void write_segments() {
    while (*destination_ && !segments_.empty() && write_segment()) {
    }
    if (is_read_blocked_) {
      read_segments();
    }
  }

  // Returns whether it finished the first segment.
  bool write_segment() {
    Segment& segment = segments_.front();
    const Duration remaining_time = path_.is_partitioned() ? LinkPath::kPartitionPollInterval
                                                           : segment.arrival_time - get_boot_time();
    if (remaining_time > Duration::zero()) {
      schedule_step(write_timer_, remaining_time, &LinkPump::write_segments);
      return false;
    }
    if (segment.bytes.empty()) {
      std::exchange(*source_, nullptr)->close();
      std::exchange(*destination_, nullptr)->close();
      return false;
    }
    // Bytes for a closed destination are dropped. The other direction delivers the closing.
    const size_t size_bytes =
        (*destination_)->write_bytes(segment.bytes).value_or(segment.bytes.size());
    in_flight_bytes_ -= size_bytes;
    if (size_bytes < segment.bytes.size()) {
      segment.bytes.erase(0, size_bytes);
      (*destination_)->wait_until_ready(IoDirection::kWrite, [self = shared_from_this()] {
        self->write_segments();
      });
      return false;
    }
    segments_.pop_front();
    return true;
  }

  void schedule_step(asio::steady_timer& timer, Duration delay, void (LinkPump::*step)()) {
    timer.expires_after(delay);
    timer.async_wait(
        [self = shared_from_this(), step](boost::system::error_code) { std::invoke(step, self); });
  }

  const StreamSlot source_;
  const StreamSlot destination_;
  const LinkPath path_;
  const LinkRoute route_;
  asio::steady_timer read_timer_;
  asio::steady_timer write_timer_;
  TimePoint next_read_time_;
  bool is_read_blocked_ = false;
  std::deque<Segment> segments_;
  size_t in_flight_bytes_ = 0;
};

}  // namespace

Result<std::unique_ptr<ByteStream>> start_link_relay(std::unique_ptr<ByteStream> remote_stream,
                                                     const LinkPath& path,
                                                     const asio::any_io_executor& relay_executor,
                                                     const asio::any_io_executor& local_executor) {
  asio::local::stream_protocol::socket local_socket(local_executor);
  asio::local::stream_protocol::socket relay_socket(relay_executor);
  boost::system::error_code error;
  if (asio::local::connect_pair(local_socket, relay_socket, error)) {
    return make_socket_error("cannot create a socket pair", error);
  }
  RETURN_IF_ERROR(remote_stream->set_executor(relay_executor));
  const auto remote = std::make_shared<std::unique_ptr<ByteStream>>(std::move(remote_stream));
  const auto local = std::make_shared<std::unique_ptr<ByteStream>>();
  ASSIGN_OR_RETURN(*local, make_socket_stream(std::move(relay_socket)));
  asio::post(relay_executor, [=] {
    std::make_shared<LinkPump>(local, remote, path, path.outgoing, relay_executor)->read_segments();
    std::make_shared<LinkPump>(remote, local, path, path.incoming, relay_executor)->read_segments();
  });
  return make_socket_stream(std::move(local_socket));
}

}  // namespace epochfs::net
