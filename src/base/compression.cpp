#include "base/compression.h"

#include <zstd.h>

#include <memory>
#include <span>

#include "base/check.h"
#include "base/units.h"

namespace epochfs {
namespace {

// A context grows with its input, to over 1 MiB, and any thread of a pool may compress. So a thread
// keeps one only for smaller inputs, for which its initialization would be a large part of the
// work.
constexpr size_t kMinTemporaryContextInputBytes = 32 * kKiB;

size_t compress_frame(std::string_view data, int level, std::span<char> output) {
  if (data.size() >= kMinTemporaryContextInputBytes) {
    return ZSTD_compress(output.data(), output.size(), data.data(), data.size(), level);
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  CHECK(context != nullptr);
  return ZSTD_compressCCtx(context.get(), output.data(), output.size(), data.data(), data.size(),
                           level);
}

}  // namespace

std::optional<std::string> compress_data(std::string_view data, int level) {
  const size_t capacity_bytes = ZSTD_compressBound(data.size());
  const auto buffer = std::make_unique_for_overwrite<char[]>(capacity_bytes);
  const size_t size_bytes = compress_frame(data, level, {buffer.get(), capacity_bytes});
  if (ZSTD_isError(size_bytes) != 0 || size_bytes >= data.size()) {
    return std::nullopt;
  }
  return std::string(buffer.get(), size_bytes);
}

bool is_compressed_data(std::string_view data) { return data.starts_with("\x28\xB5\x2F\xFD"); }

Result<void> decompress_data(std::string_view frame, uint64_t max_bytes, std::string& output) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  CHECK(context != nullptr);
  const uint64_t declared_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (declared_bytes == ZSTD_CONTENTSIZE_UNKNOWN || declared_bytes == ZSTD_CONTENTSIZE_ERROR) {
    return make_error(std::errc::bad_message, "compressed frame declares no content size");
  }
  if (declared_bytes > max_bytes) {
    return make_error(std::errc::message_size, "frame decompresses to {} bytes; the limit is {}",
                      declared_bytes, max_bytes);
  }
  output.resize(declared_bytes);
  const size_t size_bytes =
      ZSTD_decompressDCtx(context.get(), output.data(), output.size(), frame.data(), frame.size());
  if (size_bytes != declared_bytes) {
    return make_error(std::errc::bad_message, "frame does not decompress to its {} declared bytes",
                      declared_bytes);
  }
  return {};
}

}  // namespace epochfs
