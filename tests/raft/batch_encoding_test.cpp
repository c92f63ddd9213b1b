#include "raft/batch_encoding.h"

#include <gtest/gtest.h>

#include "base/serialization.h"
#include "base/units.h"
#include "model/wire_fields.h"
#include "raft/batch_history.h"

namespace epochfs::raft {
namespace {

TEST(BatchEncoding, MatchesProtocolBuffers) {
  for (const uint64_t value_bytes : {0UL, 127UL, 16 * kKiB, 2 * kMiB}) {
    proto::WriteBatch batch = BatchHistory().make_batch(1, value_bytes);
    batch.mutable_writes(0)->set_value("");
    const std::string expected = serialize_message(batch);
    EXPECT_TRUE(encode_write_batch(batch) == expected) << "value_bytes=" << value_bytes;
    EXPECT_TRUE(serialize_message(decode_write_batch(expected).value()) == expected);
  }
}

TEST(BatchEncoding, TruncatedWriteIsMalformed) {
  proto::WriteBatch batch;
  batch.add_writes()->set_key(std::string(300, 'k'));
  const std::string bytes = encode_write_batch(batch);
  for (size_t size_bytes = 1; size_bytes < bytes.size(); ++size_bytes) {
    EXPECT_FALSE(decode_write_batch(bytes.substr(0, size_bytes))) << "size_bytes=" << size_bytes;
  }
}

TEST(BatchEncoding, FieldLengthsExceedTheLimitOfProtocolBuffers) {
  std::string header;
  append_wire_field_header(1, 5 * kGiB, header);
  EXPECT_EQ(header, "\x0a\x80\x80\x80\x80\x14");
  EXPECT_EQ(get_wire_field_bytes(1, 5 * kGiB), header.size() + (5 * kGiB));
}

struct UnserializableMessage {
  static bool AppendToString(std::string* /*output*/) { return false; }  // NOLINT: protobuf's name.
  static std::string GetTypeName() { return "WriteBatch"; }              // NOLINT
  static size_t ByteSizeLong() { return 2 * kGiB; }                      // NOLINT
};

TEST(SerializationDeathTest, FailureAbortsInsteadOfReturningAnEmptyMessage) {
  EXPECT_DEATH(std::ignore = serialize_message(UnserializableMessage()),
               "cannot serialize a WriteBatch of size_bytes=2147483648");
}

}  // namespace
}  // namespace epochfs::raft
