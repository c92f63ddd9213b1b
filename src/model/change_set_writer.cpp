#include "model/change_set_writer.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <utility>

#include "base/serialization.h"

namespace epochfs {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedOutputStream;

// The result is reallocated if it leaves more than this fraction of its capacity unused.
constexpr size_t kUnusedCapacityDivisor = 8;

}  // namespace

// The concatenation of serialized messages is the serialization of their union.
ChangeSetWriter::ChangeSetWriter(Sequence first_sequence, Sequence last_sequence,
                                 uint64_t expected_bytes) {
  output_.reserve(expected_bytes);
  proto::ChangeSet header;
  header.set_first_sequence(first_sequence);
  header.set_last_sequence(last_sequence);
  append_serialized_message(header, output_);
}

void ChangeSetWriter::append_object(const proto::ObjectChange& change) {
  const size_t size_bytes = change.ByteSizeLong();
  append_object_header(size_bytes);
  const size_t offset = output_.size();
  output_.resize(offset + size_bytes);
  change.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output_.data() + offset));
}

void ChangeSetWriter::append_serialized_object(std::string_view change) {
  append_object_header(change.size());
  output_.append(change);
}

void ChangeSetWriter::append_object_header(size_t size_bytes) {
  std::array<uint8_t, 16> header{};
  uint8_t* end =
      WireFormatLite::WriteTagToArray(proto::ChangeSet::kObjectsFieldNumber,
                                      WireFormatLite::WIRETYPE_LENGTH_DELIMITED, header.data());
  end = CodedOutputStream::WriteVarint64ToArray(size_bytes, end);
  output_.append(reinterpret_cast<const char*>(header.data()), end - header.data());
}

std::string ChangeSetWriter::take_result(const absl::btree_map<ShardId, Space>& charges) && {
  proto::ChangeSet trailer;
  for (const auto& [shard_id, space] : charges) {
    proto::SpaceCharge& charge = *trailer.add_charges();
    charge.set_shard_id(shard_id);
    *charge.mutable_space() = encode_space(space);
  }
  append_serialized_message(trailer, output_);
  if (output_.capacity() - output_.size() > output_.capacity() / kUnusedCapacityDivisor) {
    output_.shrink_to_fit();
  }
  return std::move(output_);
}

}  // namespace epochfs
