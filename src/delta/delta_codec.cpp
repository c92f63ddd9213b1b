#include "delta/delta_codec.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include "base/compression.h"

// A delta is a format byte and, possibly as a zstd frame, the sizes of the streams followed by the
// streams. Copies and literals produce an approximation of the target, which corrections repair.
namespace epochfs::delta {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

enum Stream : uint8_t {
  kCommands,     // Varints: literal length, copy length, and the change of the copy's shift.
  kLiterals,     //
  kGaps,         // Varints: the number of correct bytes before each correction.
  kCorrections,  // Bytes that are added.
  kStreamCount
};
constexpr char kPlainFormat = 0;
constexpr char kCompressedFormat = 1;
constexpr int kCompressionLevel = 3;

// The base is indexed at every kIndexStride-th offset, by a hash of kSeedBytes.
constexpr int64_t kSeedBytes = 16;
constexpr int64_t kIndexStride = 8;
// The search accelerates in data without matches.
constexpr int64_t kMissCountPerStep = 16;
constexpr int64_t kMaxStepBytes = 31;
// A new copy starts where an exact match covers this many bytes that the current copy gets wrong.
constexpr int64_t kMinRepairedBytes = 8;
// In the extension of a copy, a wrong byte cancels this many correct ones.
constexpr int64_t kMismatchCost = 1;

uint64_t load_word(const char* data) {
  uint64_t word = 0;
  std::memcpy(&word, data, sizeof(word));
  return word;
}

void append_varint(uint64_t value, std::string& output) {
  for (; value >= 0x80; value >>= 7U) {
    output.push_back(static_cast<char>(value | 0x80U));
  }
  output.push_back(static_cast<char>(value));
}

int64_t count_equal_bytes(const char* first, const char* second, int64_t max_count) {
  int64_t count = 0;
  while (count + 8 <= max_count && load_word(first + count) == load_word(second + count)) {
    count += 8;
  }
  while (count < max_count && first[count] == second[count]) {
    ++count;
  }
  return count;
}

class DeltaEncoder {
 public:
  DeltaEncoder(std::string_view base, std::string_view target)
      : base_(base),
        target_(target),
        index_(std::bit_ceil((2 * base.size() / kIndexStride) + 2)),
        hash_shift_(64 - std::countr_zero(index_.size())) {
    // The first base is the most similar one, so its offsets are stored last.
    for (int64_t offset = std::ssize(base) - kSeedBytes; offset >= 0; offset -= kIndexStride) {
      index_[hash_seed(&base[offset])] = offset;
    }
  }

  std::array<std::string, kStreamCount> encode_streams() && {
    int64_t miss_count = 0;
    for (int64_t offset = 0; offset + kSeedBytes <= std::ssize(target_);) {
      if (const int64_t length = count_matching_bytes(offset, shift_); length != 0) {
        miss_count = length < kSeedBytes ? miss_count : 0;
        offset += length;
        continue;
      }
      const int64_t shift = index_[hash_seed(&target_[offset])] - offset;
      const int64_t length = count_matching_bytes(offset, shift);
      if (length < kSeedBytes) {
        // An odd step soon meets an indexed offset, and the extension recovers the skipped bytes.
        offset += std::min(++miss_count / kMissCountPerStep, kMaxStepBytes) | 1;
        continue;
      }
      miss_count = 0;
      if (repairs_current_copy(offset, offset + length)) {
        start_copy(offset, shift);
        exact_end_ = offset + length;
      }
      offset += length;
    }
    start_copy(std::ssize(target_), -std::ssize(target_));
    append_command(std::ssize(target_));
    return std::move(streams_);
  }

 private:
  [[nodiscard]] size_t hash_seed(const char* seed) const {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    return ((std::rotl(load_word(seed) * kMultiplier, 32) ^ load_word(seed + kSeedBytes - 8)) *
            kMultiplier) >>
           hash_shift_;
  }

  // A copy with `shift` takes the target's byte at `offset` from `offset + shift` of the base.
  [[nodiscard]] bool is_in_base(int64_t offset, int64_t shift) const {
    return offset + shift >= 0 && offset + shift < std::ssize(base_);
  }
  [[nodiscard]] bool is_match(int64_t offset, int64_t shift) const {
    return is_in_base(offset, shift) && base_[offset + shift] == target_[offset];
  }
  [[nodiscard]] int64_t count_matching_bytes(int64_t offset, int64_t shift) const {
    return !is_match(offset, shift)
               ? 0
               : count_equal_bytes(
                     &base_[offset + shift], &target_[offset],
                     std::min(std::ssize(base_) - shift, std::ssize(target_)) - offset);
  }

  [[nodiscard]] bool repairs_current_copy(int64_t begin, int64_t end) const {
    int64_t count = 0;
    for (int64_t offset = begin; offset < end && count < kMinRepairedBytes; ++offset) {
      count += is_match(offset, shift_) ? 0 : 1;
    }
    return count == kMinRepairedBytes;
  }

  // Returns the length of the most accurate copy from `offset` in the direction `step`.
  [[nodiscard]] int64_t find_extension(int64_t offset, int64_t step, int64_t max_length,
                                       int64_t shift) const {
    int64_t best_length = 0;
    int64_t score = 0;  // Since `best_length`.
    for (int64_t length = 1; length <= max_length && is_in_base(offset, shift);
         ++length, offset += step) {
      score += is_match(offset, shift) ? 1 : -kMismatchCost;
      if (score > 0) {
        best_length = length;
        score = 0;
      }
    }
    return best_length;
  }

  // Ends the current copy, and starts one that includes `offset`.
  void start_copy(int64_t offset, int64_t shift) {
    int64_t end = exact_end_ + find_extension(exact_end_, 1, offset - exact_end_, shift_);
    int64_t begin = offset - find_extension(offset - 1, -1, offset - exact_end_, shift);
    int64_t advantage = 0;  // Of the current copy, since `begin`.
    for (int64_t overlap = begin; overlap < end; ++overlap) {
      advantage += (is_match(overlap, shift_) ? 1 : 0) - (is_match(overlap, shift) ? 1 : 0);
      if (advantage > 0) {
        begin = overlap + 1;
        advantage = 0;
      }
    }
    append_command(std::min(end, begin));
    copy_begin_ = begin;
    shift_ = shift;
  }

  void append_command(int64_t copy_end) {
    append_varint(copy_begin_ - literal_begin_, streams_[kCommands]);
    append_varint(copy_end - copy_begin_, streams_[kCommands]);
    append_varint(WireFormatLite::ZigZagEncode64(shift_ - std::exchange(written_shift_, shift_)),
                  streams_[kCommands]);
    streams_[kLiterals].append(target_.substr(literal_begin_, copy_begin_ - literal_begin_));
    for (int64_t offset = copy_begin_; offset < copy_end; ++offset) {
      offset += count_equal_bytes(&base_[offset + shift_], &target_[offset], copy_end - offset);
      if (offset < copy_end) {
        append_varint(offset - std::exchange(corrected_end_, offset + 1), streams_[kGaps]);
        streams_[kCorrections].push_back(
            static_cast<char>(target_[offset] - base_[offset + shift_]));
      }
    }
    literal_begin_ = copy_end;
  }

  const std::string_view base_;
  const std::string_view target_;
  std::vector<uint32_t> index_;
  const unsigned hash_shift_;
  std::array<std::string, kStreamCount> streams_;
  // The command that is not written yet, in offsets of the target.
  int64_t literal_begin_ = 0;
  int64_t copy_begin_ = 0;
  int64_t exact_end_ = 0;  // Of the match that started the copy.
  int64_t shift_ = 0;
  int64_t written_shift_ = 0;
  int64_t corrected_end_ = 0;
};

CodedInputStream open_stream(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

// Each returns false for malformed input.
bool split_streams(std::string_view body, std::array<std::string_view, kStreamCount>& streams) {
  for (std::string_view& stream : streams) {
    CodedInputStream input = open_stream(body);
    uint64_t size_bytes = 0;
    if (!input.ReadVarint64(&size_bytes) || size_bytes > body.size() - input.CurrentPosition()) {
      return false;
    }
    stream = body.substr(input.CurrentPosition(), size_bytes);
    body.remove_prefix(input.CurrentPosition() + size_bytes);
  }
  return body.empty();
}

bool apply_commands(std::string_view base, std::string_view commands, std::string_view literals,
                    size_t target_bytes, std::string& target) {
  CodedInputStream input = open_stream(commands);
  uint64_t shift = 0;
  for (uint64_t literal_bytes = 0; input.ReadVarint64(&literal_bytes);) {
    uint64_t copy_bytes = 0;
    uint64_t shift_change = 0;
    if (!input.ReadVarint64(&copy_bytes) || !input.ReadVarint64(&shift_change) ||
        literal_bytes > literals.size() || copy_bytes > base.size() ||
        literal_bytes + copy_bytes > target_bytes - target.size()) {
      return false;
    }
    target.append(literals.substr(0, literal_bytes));
    literals.remove_prefix(literal_bytes);
    shift += WireFormatLite::ZigZagDecode64(shift_change);
    const uint64_t offset = copy_bytes == 0 ? 0 : target.size() + shift;
    if (offset > base.size() - copy_bytes) {
      return false;
    }
    target.append(base.substr(offset, copy_bytes));
  }
  return target.size() == target_bytes;
}

bool apply_corrections(std::string_view gaps, std::string_view corrections, std::string& target) {
  CodedInputStream input = open_stream(gaps);
  uint64_t offset = 0;
  for (const char correction : corrections) {
    uint64_t gap = 0;
    if (!input.ReadVarint64(&gap) || gap >= target.size() - offset) {
      return false;
    }
    offset += gap;
    target[offset] = static_cast<char>(target[offset] + correction);
    ++offset;
  }
  return true;
}

}  // namespace

std::string encode_delta(std::string_view base, std::string_view target) {
  std::string body;
  for (const std::string& stream : DeltaEncoder(base, target).encode_streams()) {
    append_varint(stream.size(), body);
    body += stream;
  }
  const std::optional<std::string> frame = compress_data(body, kCompressionLevel);
  return frame ? kCompressedFormat + *frame : kPlainFormat + body;
}

Result<std::string> decode_delta(std::string_view base, std::string_view delta,
                                 size_t target_bytes) {
  std::string_view body = delta.substr(std::min<size_t>(delta.size(), 1));
  std::string buffer;
  if (delta.starts_with(kCompressedFormat)) {
    RETURN_IF_ERROR(decompress_data(body, (4 * target_bytes) + 64, buffer));
    body = buffer;
  }
  std::array<std::string_view, kStreamCount> streams;
  std::string target;
  target.reserve(target_bytes);
  if (!split_streams(body, streams) ||
      !apply_commands(base, streams[kCommands], streams[kLiterals], target_bytes, target) ||
      !apply_corrections(streams[kGaps], streams[kCorrections], target)) {
    return make_error(std::errc::bad_message,
                      "delta does not produce target_bytes={} from a base of {} bytes",
                      target_bytes, base.size());
  }
  return target;
}

}  // namespace epochfs::delta
