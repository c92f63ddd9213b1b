#include "net/handshake.h"

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/serialization.h"

namespace epochfs::net {
namespace {

constexpr size_t kMaxHelloBytes = 4 * kKiB;

// Runs on one strand.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(const TlsContext& context, TlsStream::Side side, HandshakeRequest request,
            proto::Role expected_role = {}, const proto::ConnectionHello& hello = {})
      : side_(side),
        expected_role_(expected_role),
        is_backup_test_(context.is_backup_test),
        timer_(request.strand, request.deadline),
        handler_(std::move(request.handler)) {
    result_.stream = std::make_shared<TlsStream>(context, side, std::move(request.stream),
                                                 request.strand, request.counters);
    result_.counters = std::move(request.counters);
    result_.hello = hello;
  }

  void set_queue(HandshakeQueue& queue) { queue_ = &queue; }
  [[nodiscard]] TlsStream& get_stream() const { return *result_.stream; }

  void start_exchange() {
    asio::post(timer_.get_executor(), [self = shared_from_this()] {
      self->timer_.async_wait([self](boost::system::error_code) {
        self->report_error({std::errc::timed_out, "handshake timed out"});
      });
      self->continue_exchange();
    });
  }

 private:
  void wait_for_admission() {
    const Result<bool> has_input = get_stream().buffer_input();
    if (!has_input) {
      report_error(has_input.error());
    } else if (*has_input) {
      // The wait of `timer_` owns this object until the deadline.
      std::exchange(queue_, nullptr)
          ->add_handshake(timer_.get_executor(), timer_.expiry(), [weak = weak_from_this()] {
            if (const std::shared_ptr<Handshake> self = weak.lock()) {
              self->handle_admission();
            }
          });
    } else {
      get_stream().wait_until_ready(IoDirection::kRead,
                                    [self = shared_from_this()] { self->continue_exchange(); });
    }
  }

  void handle_admission() {
    // The peer may have abandoned the attempt meanwhile.
    if (const Result<bool> has_input = get_stream().buffer_input(); !has_input) {
      report_error(has_input.error());
    }
    continue_exchange();
  }

  void continue_exchange() {
    if (!handler_) {
      return;
    }
    if (queue_ != nullptr) {
      wait_for_admission();
      return;
    }
    const Result<bool> is_complete = exchange_available_bytes();
    if (!is_complete) {
      report_error(is_complete.error());
    } else if (*is_complete) {
      timer_.cancel();
      std::exchange(handler_, nullptr)(std::move(result_));
    } else {
      TlsStream& stream = *result_.stream;
      const bool must_write = !is_authenticated_ && stream.has_unsent_bytes();
      stream.wait_until_ready(must_write ? IoDirection::kWrite : IoDirection::kRead,
                              [self = shared_from_this()] { self->continue_exchange(); });
    }
  }

  // This function and the next two return whether the handshake is complete.
  Result<bool> exchange_available_bytes() {
    if (!is_authenticated_) {
      ASSIGN_OR_RETURN(auto credential, result_.stream->continue_handshake());
      if (!credential) {
        return false;
      }
      result_.peer_credential = std::move(*credential);
      is_authenticated_ = true;
      // A copy has the credentials of its original, and an address can pass from one to the other.
      if (is_backup_test_ && !result_.stream->has_application_protocol()) {
        return make_error(
            std::errc::connection_refused,
            "only the {} process belongs to the test of a backup. Each process of a "
            "test needs `backup_test = true` in its cluster file, or the mount option "
            "backup_test",
            side_ == TlsStream::Side::kConnecting ? "connecting" : "listening");
      }
    }
    return side_ == TlsStream::Side::kConnecting ? send_hello() : receive_hello();
  }

  Result<bool> send_hello() {
    const proto::Credential& peer = result_.peer_credential;
    if (peer.role() != expected_role_) {
      return make_error(std::errc::permission_denied, "peer {:?} has role {}; expected {}",
                        peer.name(), proto::Role_Name(peer.role()),
                        proto::Role_Name(expected_role_));
    }
    std::string frame;
    append_frame(FrameType::kHello, serialize_message(result_.hello), frame);
    RETURN_IF_ERROR(result_.stream->write_bytes(frame));
    return true;
  }

  Result<bool> receive_hello() {
    std::array<char, kMaxHelloBytes> buffer{};
    ASSIGN_OR_RETURN(const size_t size_bytes, result_.stream->read_bytes(buffer));
    received_bytes_ += size_bytes;
    result_.decoder.append_bytes({buffer.data(), size_bytes});
    ASSIGN_OR_RETURN(const std::optional<Frame> frame, result_.decoder.decode_frame());
    if (!frame && received_bytes_ < kMaxHelloBytes) {
      return false;
    }
    if (!frame || frame->type != FrameType::kHello ||
        !result_.hello.ParseFromArray(frame->payload.data(),
                                      static_cast<int>(frame->payload.size()))) {
      return make_error(std::errc::bad_message, "the first frame is not a valid hello");
    }
    return true;
  }

  void report_error(const Error& error) {
    if (!handler_) {
      return;
    }
    timer_.cancel();
    if (is_authenticated_ && side_ == TlsStream::Side::kAccepting) {
      refuse_stream(*result_.stream, error.message);
    } else {
      result_.stream->close();
    }
    std::exchange(handler_, nullptr)(tl::unexpected(error));
  }

  const TlsStream::Side side_;
  const proto::Role expected_role_;
  const bool is_backup_test_;
  asio::steady_timer timer_;
  HandshakeHandler handler_;         // Empty once it has run.
  HandshakeQueue* queue_ = nullptr;  // Set until an incoming handshake has entered it.
  EstablishedStream result_;
  bool is_authenticated_ = false;
  size_t received_bytes_ = 0;
};

}  // namespace

void start_connecting_handshake(const TlsContext& context, HandshakeRequest request,
                                const std::string& address, proto::Role peer_role,
                                const proto::ConnectionHello& hello) {
  const auto handshake = std::make_shared<Handshake>(context, TlsStream::Side::kConnecting,
                                                     std::move(request), peer_role, hello);
  handshake->get_stream().enable_resumption(context.outgoing_sessions, address);
  handshake->start_exchange();
}

void start_accepting_handshake(const TlsContext& context, HandshakeQueue& queue,
                               HandshakeRequest request) {
  const auto handshake =
      std::make_shared<Handshake>(context, TlsStream::Side::kAccepting, std::move(request));
  handshake->set_queue(queue);
  handshake->start_exchange();
}

void refuse_stream(TlsStream& stream, std::string_view reason) {
  std::string frame;
  append_frame(FrameType::kRefusal, reason, frame);
  std::ignore = stream.write_bytes(frame);
  stream.close();
}

}  // namespace epochfs::net
