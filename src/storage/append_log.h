#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs::storage {

// A durable sequence of opaque records, used from one Runtime. After a crash it holds a prefix of
// the appended records, including every synced one, less possibly some trimmed ones at the front.
//
// An I/O error terminates the process.
class AppendLog {
 public:
  // Increases with each record, by at least the record's size. Stable across restarts.
  using Position = uint64_t;
  using Visitor = std::function<void(Position position, std::string_view record)>;

  virtual ~AppendLog() = default;

  // Visits all records in order. Call it once, before any other method.
  virtual void replay_records(const Visitor& visitor) = 0;
  virtual Position append_record(std::string record) = 0;
  // Calls `on_synced` as a later task once all earlier records are durable. Concurrent calls share
  // one sync and complete in order. Destroying the log suppresses pending callbacks.
  virtual void sync_records(std::function<void()> on_synced) = 0;
  // Reads any untrimmed record, synced or not. Fails on a checksum mismatch.
  [[nodiscard]] virtual Result<std::string> read_record(Position position) const = 0;
  // Allows the records before `position` to be discarded.
  virtual void trim_records(Position position) = 0;
};

}  // namespace epochfs::storage
