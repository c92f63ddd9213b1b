#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "net/byte_stream.h"
#include "net/tls_context.h"

namespace epochfs::net {

struct TrafficCounters {
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> local_host_id = 0;  // Of the stream that carries them.
};

// Non-blocking TLS over a ByteStream. Thread-safe, so that any thread can write without handing the
// bytes to the thread that reads. After close, transfers fail and waits complete at once.
class TlsStream {
 public:
  enum class Side { kConnecting, kAccepting };

  TlsStream(const TlsContext& context, Side side, std::unique_ptr<ByteStream> stream,
            asio::any_io_executor executor, std::shared_ptr<TrafficCounters> counters);

  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  // Offers the session that `cache` has for `address`, and stores the next one there. A resumed
  // session has the peer's certificate, so its credential is checked like any other. Call it before
  // the handshake of the connecting side.
  void enable_resumption(std::shared_ptr<TlsSessionCache> cache, std::string address);
  // Reads what has arrived, without any computation. Returns whether input is buffered. Fails if
  // the peer has closed the stream after it.
  [[nodiscard]] Result<bool> buffer_input();

  // Returns the peer's credential once the handshake is complete, and nullopt if it must wait: for
  // kWrite if has_unsent_bytes, otherwise for kRead.
  [[nodiscard]] Result<std::optional<proto::Credential>> continue_handshake();
  // After the handshake. See load_tls_context.
  [[nodiscard]] bool has_application_protocol() const;

  // Returns the number of bytes decrypted into `buffer`, which is 0 if it would block. Reports an
  // error only after all bytes before it.
  [[nodiscard]] Result<size_t> read_bytes(std::span<char> buffer);
  // Encrypts all of `bytes`, and sends as much as the socket accepts, in one system call.
  [[nodiscard]] Result<void> write_bytes(std::string_view bytes);
  // If true, wait for kWrite and call write_bytes again, possibly with no bytes.
  [[nodiscard]] bool has_unsent_bytes() const;

  void wait_until_ready(IoDirection direction, Task task);
  // No wait may be pending.
  [[nodiscard]] Result<void> set_executor(const asio::any_io_executor& executor);
  void close();

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_ciphertext(BIO* bio, char* buffer, int capacity_bytes);
  static int buffer_ciphertext(BIO* bio, const char* bytes, int size_bytes);

  [[nodiscard]] Result<void> send_ciphertext();
  // Sets `read_error_` unless the OpenSSL call that returned `status` only lacks input.
  void record_read_failure(int status);

  mutable std::mutex mutex_;
  std::unique_ptr<ByteStream> stream_;  // Null after close.
  asio::any_io_executor executor_;
  const std::shared_ptr<TrafficCounters> counters_;
  const OpenSslPointer<SSL, SSL_free> session_;
  std::shared_ptr<TlsSessionCache> session_cache_;  // Null once the session is stored.
  std::string peer_address_;
  std::string buffered_ciphertext_;  // Of buffer_input.
  std::string unsent_ciphertext_;
  bool may_have_buffered_input_ = false;  // OpenSSL may hold a whole record that it read ahead.
  std::optional<Error> read_error_;
};

}  // namespace epochfs::net
