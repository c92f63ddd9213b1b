#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/raft.pb.h"
#include "support/memory_append_log.h"

namespace epochfs::raft {

// Returns what a start keeps of the log on `disk` if the record of its last entry is damaged.
inline MemoryLogDisk copy_records_after_last_entry(Runtime& runtime, MemoryLogDisk disk) {
  std::vector<std::string> records;
  MemoryAppendLog(runtime, disk).visit_records([&](auto, std::string_view bytes) {
    records.emplace_back(bytes);
    if (proto::RaftLogRecord record; record.ParseFromString(records.back()) && record.has_entry()) {
      records.clear();
    }
  });
  MemoryLogDisk output_disk;
  MemoryAppendLog output_log(runtime, output_disk);
  for (const std::string& record : records) {
    output_log.append_record(record);
  }
  return output_disk;
}

}  // namespace epochfs::raft
