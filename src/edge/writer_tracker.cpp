#include "edge/writer_tracker.h"

#include <algorithm>
#include <chrono>

namespace epochfs::edge {
namespace {

// A client without a connection to the edge attaches again every second.
constexpr Duration kContactTimeout = std::chrono::seconds(5);

}  // namespace

void WriterTracker::record_sequence(const SessionLogKey& key, Sequence sealed_sequence,
                                    TimePoint now) {
  if (now >= pruning_time_ + kContactTimeout) {
    pruning_time_ = now;
    std::erase_if(writers_, [=](const auto& element) {
      return now >= element.second.contact_time + kContactTimeout;
    });
  }
  Writer& writer = writers_[key];
  writer = {std::max(writer.sealed_sequence, sealed_sequence), now};
}

Sequence WriterTracker::get_writer_sequence(const SessionLogKey& key, TimePoint now) const {
  if (const auto writer = writers_.find(key);
      writer != writers_.end() && now < writer->second.contact_time + kContactTimeout) {
    return writer->second.sealed_sequence;
  }
  return now < start_time_ + kContactTimeout ? UINT64_MAX : 0;
}

}  // namespace epochfs::edge
