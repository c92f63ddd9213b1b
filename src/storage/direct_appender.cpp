#include "storage/direct_appender.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <utility>

#include "base/units.h"

namespace epochfs::storage {
namespace {

// A multiple of the logical block size of all common devices.
constexpr uint64_t kAlignmentBytes = 4 * kKiB;

uint64_t align_down(uint64_t offset) { return offset - (offset % kAlignmentBytes); }

}  // namespace

Result<DirectAppender> DirectAppender::open_path(const std::filesystem::path& path,
                                                 uint64_t end_offset) {
  ASSIGN_OR_RETURN(File file, File::open_path(path, O_WRONLY | O_DIRECT | O_DSYNC));
  ASSIGN_OR_RETURN(const File reader, File::open_path(path, O_RDONLY));
  const uint64_t tail_offset = align_down(end_offset);
  ASSIGN_OR_RETURN(std::string tail, reader.read_range(tail_offset, end_offset - tail_offset));
  return DirectAppender(std::move(file), tail_offset, std::move(tail));
}

DirectAppender::DirectAppender(File file, uint64_t tail_offset, std::string tail)
    : file_(std::move(file)), tail_offset_(tail_offset), tail_(std::move(tail)) {}

Result<void> DirectAppender::append_durably(std::string_view bytes, uint64_t padded_end_offset) {
  const uint64_t content_bytes = tail_.size() + bytes.size();
  const uint64_t end_offset = std::max(tail_offset_ + content_bytes, padded_end_offset);
  const uint64_t size_bytes = align_down(end_offset + kAlignmentBytes - 1) - tail_offset_;
  const std::unique_ptr<char, decltype(&std::free)> buffer(
      static_cast<char*>(std::aligned_alloc(kAlignmentBytes, size_bytes)), &std::free);
  CHECK(buffer != nullptr);
  char* const content_end =
      std::ranges::copy(bytes, std::ranges::copy(tail_, buffer.get()).out).out;
  std::fill(content_end, buffer.get() + size_bytes, '\0');
  RETURN_IF_ERROR(file_.write_range(tail_offset_, {buffer.get(), size_bytes}));
  tail_.assign(buffer.get() + align_down(content_bytes), content_end);
  tail_offset_ += align_down(content_bytes);
  return {};
}

}  // namespace epochfs::storage
