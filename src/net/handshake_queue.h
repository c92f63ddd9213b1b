#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <cstdint>
#include <deque>
#include <mutex>

#include "net/byte_stream.h"

namespace epochfs::net {

// Admits incoming handshakes at the rate at which the network threads complete their other work,
// including the later steps of admitted handshakes. Thread-safe.
//
// The newest goes first. Under overload, the oldest would reach its peer's timeout before it
// completes, and so would each of its successors.
class HandshakeQueue {
 public:
  // Runs `step`, the first computation of a handshake, on `strand`. May drop it after `deadline`.
  // `step` must not own the stream.
  void add_handshake(asio::any_io_executor strand, IoDeadline deadline, Task step);

 private:
  struct Entry {
    asio::any_io_executor strand;
    IoDeadline deadline;
    Task step;
  };

  // Requires `mutex_`.
  void admit_next_handshake();

  std::mutex mutex_;
  std::deque<Entry> entries_;  // In order of arrival.
  uint32_t admitted_count_ = 0;
};

}  // namespace epochfs::net
