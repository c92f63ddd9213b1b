#include <fuzzer/FuzzedDataProvider.h>

#include <string>
#include <vector>

#include "storage/file.h"
#include "storage/log_format.h"

namespace epochfs::storage {
namespace {

constexpr size_t kMinForgeryBytes = 6;

// The input describes a valid segment and damage to it. The decoder must return a prefix of the
// records, or report the damage.
void check_damaged_segment(FuzzedDataProvider& provider) {
  const storage::Segment segment{provider.ConsumeIntegral<uint32_t>(),
                                 provider.ConsumeIntegral<uint64_t>()};
  std::string content = storage::encode_segment_header(segment);
  std::vector<std::string> records;
  for (int count = provider.ConsumeIntegralInRange(0, 8); count > 0; --count) {
    const storage::Position position =
        segment.start_position + content.size() - storage::kSegmentHeaderBytes;
    if (provider.ConsumeBool()) {
      records.push_back(provider.ConsumeRandomLengthString());
      storage::append_frame(segment, position, {storage::FrameType::kRecord, records.back()},
                            content);
    } else {
      storage::append_frame(segment, position, {storage::FrameType::kSyncMarker, {}}, content);
    }
  }
  const size_t offset = provider.ConsumeIntegralInRange<size_t>(0, content.size());
  const size_t replaced_bytes = provider.ConsumeIntegral<uint8_t>();
  const std::string intact_content = content;
  const std::string replacement = provider.ConsumeRemainingBytesAsString();
  content.replace(offset, replaced_bytes, replacement);
  // The fuzzer learns compared values, so it can insert a whole checksum.
  const bool may_be_forged = replacement.size() >= kMinForgeryBytes;

  const Result<storage::Segment> decoded = storage::decode_segment_header(content);
  if (!decoded) {
    CHECK(offset < storage::kSegmentHeaderBytes &&
          (may_be_forged || decoded.error().code == storage::kDamageErrorCode));
    return;
  }
  size_t record_count = 0;
  const Result<storage::Position> end =
      storage::scan_segment(*decoded, content, [&](storage::Position, std::string_view data) {
        CHECK(may_be_forged || (record_count < records.size() && data == records[record_count]));
        ++record_count;
      });
  CHECK(content != intact_content || (end && record_count == records.size()));
}

}  // namespace
}  // namespace epochfs::storage

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  FuzzedDataProvider provider(data, size_bytes);
  epochfs::storage::check_damaged_segment(provider);
  return 0;
}
