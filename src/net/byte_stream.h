#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/runtime.h"

namespace epochfs::net {

namespace asio = boost::asio;

enum class IoDirection { kRead, kWrite };

// A non-blocking socket, possibly behind an emulated link. Not thread-safe.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Each returns the number of bytes transferred, which is 0 if it would block. The end of the
  // stream is an error.
  [[nodiscard]] virtual Result<size_t> read_bytes(std::span<char> buffer) = 0;
  [[nodiscard]] virtual Result<size_t> write_bytes(std::string_view bytes) = 0;

  // Runs `task` on the stream's executor once a transfer may be possible, or after close.
  virtual void wait_until_ready(IoDirection direction, Task task) = 0;
  // No wait may be pending.
  [[nodiscard]] virtual Result<void> set_executor(const asio::any_io_executor& executor) = 0;
  // See Connection::get_local_host_id.
  [[nodiscard]] virtual uint64_t get_local_host_id() const { return 0; }
  // Only the destructor may follow.
  virtual void close() = 0;
};

using IoDeadline = std::chrono::steady_clock::time_point;
using StreamHandler = std::function<void(Result<std::unique_ptr<ByteStream>>)>;

// Connects to `address` and then runs `handler` on `strand`, which is the stream's executor too.
using StreamConnector =
    std::function<void(const asio::any_io_executor& strand, const std::string& address,
                       IoDeadline deadline, StreamHandler handler)>;

}  // namespace epochfs::net
