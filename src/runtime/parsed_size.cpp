#include "runtime/parsed_size.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message.h>
#include <google/protobuf/wire_format_lite.h>

#include <unordered_map>

namespace epochfs {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;

// The pointer to an allocation, and the allocator's overhead.
constexpr uint64_t kAllocationBytes = 24;
constexpr uint64_t kUnknownFieldBytes = 16;

uint64_t get_empty_message_bytes(const Descriptor& descriptor) {
  thread_local std::unordered_map<const Descriptor*, uint64_t> sizes;
  uint64_t& size_bytes = sizes[&descriptor];
  if (size_bytes == 0) {
    size_bytes = google::protobuf::MessageFactory::generated_factory()
                     ->GetPrototype(&descriptor)
                     ->SpaceUsedLong();
  }
  return size_bytes;
}

class SizeEstimator {
 public:
  SizeEstimator(std::string_view bytes, uint64_t limit_bytes)
      : input_(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size())),
        limit_bytes_(limit_bytes) {}

  [[nodiscard]] uint64_t get_total_bytes() const { return total_bytes_; }

  // This function and the next return false for malformed input, and above the limit.
  bool add_fields(const Descriptor& descriptor) {
    while (const uint32_t tag = input_.ReadTag()) {
      if (!add_field(descriptor.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag)), tag) ||
          total_bytes_ > limit_bytes_) {
        return false;
      }
    }
    return input_.ConsumedEntireMessage();
  }

 private:
  bool add_field(const FieldDescriptor* field, uint32_t tag) {
    const WireFormatLite::WireType type = WireFormatLite::GetTagWireType(tag);
    // A field with an unexpected wire type is stored as an unknown one. No message has a group.
    if (type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      total_bytes_ += kUnknownFieldBytes;
      return type != WireFormatLite::WIRETYPE_START_GROUP &&
             WireFormatLite::SkipField(&input_, tag);
    }
    int length = 0;
    if (!input_.ReadVarintSizeAsInt(&length)) {
      return false;
    }
    total_bytes_ += kAllocationBytes;
    if (field != nullptr && field->message_type() != nullptr) {
      total_bytes_ += get_empty_message_bytes(*field->message_type());
      const auto [limit, remaining_depth] = input_.IncrementRecursionDepthAndPushLimit(length);
      return remaining_depth >= 0 && add_fields(*field->message_type()) &&
             input_.DecrementRecursionDepthAndPopLimit(limit);
    }
    const uint64_t factor = field != nullptr && field->is_packable() ? sizeof(uint64_t) : 1;
    total_bytes_ += sizeof(std::string) + (factor * static_cast<uint64_t>(length));
    return input_.Skip(length);
  }

  google::protobuf::io::CodedInputStream input_;
  const uint64_t limit_bytes_;
  uint64_t total_bytes_ = 0;
};

}  // namespace

Result<uint64_t> estimate_parsed_bytes(const Descriptor& descriptor, std::string_view bytes,
                                       uint64_t limit_bytes) {
  SizeEstimator estimator(bytes, limit_bytes);
  if (estimator.add_fields(descriptor)) {
    return estimator.get_total_bytes();
  }
  if (estimator.get_total_bytes() > limit_bytes) {
    return make_error(std::errc::message_size,
                      "a {} of {} bytes would exceed limit_bytes={} of memory when parsed",
                      descriptor.name(), bytes.size(), limit_bytes);
  }
  return make_error(std::errc::bad_message, "cannot parse a message of {} bytes", bytes.size());
}

}  // namespace epochfs
