#include "net/tls_stream.h"

#include <array>
#include <boost/asio/post.hpp>

#include "base/check.h"
#include "base/probe.h"
#include "net/certificate.h"

namespace epochfs::net {
namespace {

constexpr size_t kMaxIdleBufferBytes = 64 * kKiB;

tl::unexpected<Error> make_closed_error() {
  return make_error(std::errc::connection_aborted, "closed locally");
}

}  // namespace

TlsStream::TlsStream(const TlsContext& context, Side side, std::unique_ptr<ByteStream> stream,
                     asio::any_io_executor executor, std::shared_ptr<TrafficCounters> counters)
    : stream_(std::move(stream)),
      executor_(std::move(executor)),
      counters_(std::move(counters)),
      session_(SSL_new(context.settings.get())) {
  counters_->local_host_id = stream_->get_local_host_id();
  BIO* bio = BIO_new(get_bio_method());
  CHECK(session_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (side == Side::kConnecting) {
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

// OpenSSL would invalidate a session that ends without a close_notify alert. Frames have lengths,
// so a truncated stream is detected without one.
TlsStream::~TlsStream() { SSL_set_shutdown(session_.get(), SSL_SENT_SHUTDOWN); }

void TlsStream::enable_resumption(std::shared_ptr<TlsSessionCache> cache, std::string address) {
  const std::scoped_lock lock(mutex_);
  if (const TlsSessionCache::Session session = cache->find_session(address)) {
    SSL_set_session(session_.get(), session.get());
  }
  session_cache_ = std::move(cache);
  peer_address_ = std::move(address);
}

Result<bool> TlsStream::buffer_input() {
  const std::scoped_lock lock(mutex_);
  if (!stream_) {
    return make_closed_error();
  }
  std::array<char, 4 * kKiB> buffer{};
  while (buffered_ciphertext_.size() < buffer.size()) {
    ASSIGN_OR_RETURN(const size_t size_bytes, stream_->read_bytes(buffer));
    if (size_bytes == 0) {
      break;
    }
    counters_->received_bytes += size_bytes;
    buffered_ciphertext_.append(buffer.data(), size_bytes);
  }
  return !buffered_ciphertext_.empty();
}

Result<std::optional<proto::Credential>> TlsStream::continue_handshake() {
  const std::scoped_lock lock(mutex_);
  if (!stream_) {
    return make_closed_error();
  }
  ERR_clear_error();
  const int status = SSL_do_handshake(session_.get());
  if (status != 1) {
    record_read_failure(status);
  }
  const Result<void> send_result = send_ciphertext();  // After a failure this sends the alert.
  if (read_error_) {
    return tl::unexpected(*read_error_);
  }
  RETURN_IF_ERROR(Result<void>(send_result));
  if (status != 1 || !unsent_ciphertext_.empty()) {
    return std::nullopt;
  }
  may_have_buffered_input_ = true;
  if (SSL_session_reused(session_.get()) == 1) {
    PROBE("net.session_resumed");
  }
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  if (certificate == nullptr) {
    return make_error(std::errc::permission_denied, "the peer presented no certificate");
  }
  return extract_credential(*certificate);
}

bool TlsStream::has_application_protocol() const {
  const std::scoped_lock lock(mutex_);
  const unsigned char* name = nullptr;
  unsigned int name_bytes = 0;
  SSL_get0_alpn_selected(session_.get(), &name, &name_bytes);
  return name_bytes != 0;
}

Result<size_t> TlsStream::read_bytes(std::span<char> buffer) {
  const std::scoped_lock lock(mutex_);
  size_t total_bytes = 0;
  ERR_clear_error();
  while (!read_error_ && total_bytes < buffer.size()) {
    size_t size_bytes = 0;
    const int status = SSL_read_ex(session_.get(), buffer.data() + total_bytes,
                                   buffer.size() - total_bytes, &size_bytes);
    if (status == 1) {
      total_bytes += size_bytes;
    } else {
      record_read_failure(status);
    }
    may_have_buffered_input_ = status == 1 && SSL_has_pending(session_.get()) == 1;
    if (!may_have_buffered_input_) {
      break;
    }
  }
  // The ticket precedes the peer's first frame.
  if (session_cache_ && total_bytes != 0) {
    std::exchange(session_cache_, nullptr)
        ->store_session(peer_address_, *SSL_get0_session(session_.get()));
  }
  if (read_error_ && total_bytes == 0) {
    return tl::unexpected(*read_error_);
  }
  return total_bytes;
}

Result<void> TlsStream::write_bytes(std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  if (!stream_) {
    return make_closed_error();
  }
  size_t size_bytes = 0;
  if (!bytes.empty() &&
      SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &size_bytes) != 1) {
    return make_openssl_error(std::errc::protocol_error, "TLS write failed");
  }
  return send_ciphertext();
}

bool TlsStream::has_unsent_bytes() const {
  const std::scoped_lock lock(mutex_);
  return !unsent_ciphertext_.empty();
}

void TlsStream::wait_until_ready(IoDirection direction, Task task) {
  const std::scoped_lock lock(mutex_);
  if (!stream_ || (direction == IoDirection::kRead && (may_have_buffered_input_ || read_error_))) {
    asio::post(executor_, std::move(task));
  } else {
    stream_->wait_until_ready(direction, std::move(task));
  }
}

Result<void> TlsStream::set_executor(const asio::any_io_executor& executor) {
  const std::scoped_lock lock(mutex_);
  executor_ = executor;
  return stream_ ? stream_->set_executor(executor) : make_closed_error();
}

void TlsStream::close() {
  const std::scoped_lock lock(mutex_);
  if (stream_) {
    std::exchange(stream_, nullptr)->close();
    read_error_ = make_closed_error().value();
  }
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "epochfs");
    CHECK(created != nullptr);
    BIO_meth_set_read(created, read_ciphertext);
    BIO_meth_set_write(created, buffer_ciphertext);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  return method;
}

int TlsStream::read_ciphertext(BIO* bio, char* buffer, int capacity_bytes) {
  auto& self = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (std::string& buffered = self.buffered_ciphertext_; !buffered.empty()) {
    const size_t copied_bytes = buffered.copy(buffer, static_cast<size_t>(capacity_bytes));
    buffered.erase(0, copied_bytes).shrink_to_fit();
    return static_cast<int>(copied_bytes);
  }
  Result<size_t> size_bytes = self.stream_->read_bytes({buffer, buffer + capacity_bytes});
  if (!size_bytes) {
    self.read_error_ = std::move(size_bytes.error());
    return -1;
  }
  if (*size_bytes == 0) {
    BIO_set_retry_read(bio);
    return -1;
  }
  self.counters_->received_bytes += *size_bytes;
  return static_cast<int>(*size_bytes);
}

int TlsStream::buffer_ciphertext(BIO* bio, const char* bytes, int size_bytes) {
  static_cast<TlsStream*>(BIO_get_data(bio))->unsent_ciphertext_.append(bytes, size_bytes);
  return size_bytes;
}

Result<void> TlsStream::send_ciphertext() {
  if (unsent_ciphertext_.empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const size_t size_bytes, stream_->write_bytes(unsent_ciphertext_));
  counters_->sent_bytes += size_bytes;
  unsent_ciphertext_.erase(0, size_bytes);
  if (unsent_ciphertext_.empty() && unsent_ciphertext_.capacity() > kMaxIdleBufferBytes) {
    unsent_ciphertext_.shrink_to_fit();
  }
  return {};
}

void TlsStream::record_read_failure(int status) {
  if (read_error_ || SSL_get_error(session_.get(), status) == SSL_ERROR_WANT_READ) {
    return;
  }
  const long verify_result = SSL_get_verify_result(session_.get());
  if (verify_result == X509_V_OK) {
    read_error_ = make_openssl_error(std::errc::protocol_error, "TLS failed").value();
  } else {
    read_error_ = Error{std::errc::permission_denied,
                        fmt::format("the peer's certificate is not from this node's authority: {}",
                                    X509_verify_cert_error_string(verify_result))};
  }
}

}  // namespace epochfs::net
