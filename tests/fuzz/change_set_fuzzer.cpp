#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/unknown_field_set.h>

#include <string>
#include <utility>

#include "base/check.h"
#include "model/fold.h"
#include "model/limits.h"
#include "participant/change_recorder.h"
#include "server/coordinator/batch_parts.h"

namespace epochfs {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr SessionId kSessionId = 1;

uint64_t generate_number(FuzzedDataProvider& provider) {
  const uint64_t base = provider.PickValueInArray<uint64_t>(
      {0, kMaxInlineDataBytes, kBlockBytes, make_id(1, 0), kMaxFileBytes});
  return base + provider.ConsumeIntegralInRange<int64_t>(-8, 8);
}

// Clears, duplicates, adds or overwrites one field, at any depth.
void mutate_field(FuzzedDataProvider& provider, Message& message) {
  const auto& descriptor = *message.GetDescriptor();
  const auto& reflection = *message.GetReflection();
  const FieldDescriptor* field =
      descriptor.field(provider.ConsumeIntegralInRange(0, descriptor.field_count() - 1));
  if (provider.ConsumeIntegralInRange(0, 7) == 7) {
    reflection.ClearField(&message, field);
  } else if (field->type() == FieldDescriptor::TYPE_MESSAGE && field->is_repeated()) {
    const int size = reflection.FieldSize(message, field);
    const int index = provider.ConsumeIntegralInRange(0, size);
    if (index == size) {
      Message* added = reflection.AddMessage(&message, field);
      if (size > 0) {
        added->CopyFrom(reflection.GetRepeatedMessage(message, field, size - 1));
      }
    }
    mutate_field(provider, *reflection.MutableRepeatedMessage(&message, field, index));
  } else if (field->type() == FieldDescriptor::TYPE_MESSAGE) {
    mutate_field(provider, *reflection.MutableMessage(&message, field));
  } else {
    // The parser converts the value to the field's type, and appends it to a repeated field.
    google::protobuf::UnknownFieldSet value;
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_STRING) {
      value.AddLengthDelimited(field->number(), provider.ConsumeRandomLengthString(8));
    } else {
      value.AddVarint(field->number(), generate_number(provider));
    }
    std::string encoding;
    value.SerializeToString(&encoding);
    message.MergeFromString(encoding);
  }
}

// Returns a valid part that changes a small committed tree in every way.
proto::ChangeSet make_valid_part(server::ChangeRecorder& writer) {
  const InodeId directory_id = writer.create_directory(kRootInodeId, "d");
  const InodeId small_id = writer.create_object(directory_id, "small");
  const InodeId large_id = writer.create_object(directory_id, "large");
  const InodeId deleted_id = writer.create_object(directory_id, "deleted");
  writer.write_data(small_id, 0, "content");
  writer.write_data(large_id, kBlockBytes, "content");
  writer.commit_changes();

  writer.create_object(writer.create_directory(kRootInodeId, "e"), "f");
  writer.link_object(kRootInodeId, "link", small_id);
  writer.write_data(small_id, 3, "content");
  writer.truncate_file(large_id, kBlockBytes + 2);
  writer.write_data(large_id, 5, "content");
  writer.unlink_object(directory_id, "deleted", deleted_id);
  writer.mark_unreferenced(deleted_id);
  return writer.take_part();
}

// No batch may abort a server, and one that is accepted must keep the space accounting exact.
void check_mutated_batch(FuzzedDataProvider& provider) {
  server::FakeShard shard;
  server::ChangeRecorder writer(shard, kSessionId);
  proto::ChangeSet mutated = make_valid_part(writer);
  const bool is_folded = provider.ConsumeBool();
  while (provider.remaining_bytes() > 0) {
    mutate_field(provider, mutated);
  }
  const std::string serialized = mutated.SerializeAsString();
  Result<proto::ChangeSet> batch = server::parse_batch(serialized);
  if (batch && is_folded) {
    // Recovery folds epochs before they are validated.
    ChangeSetFolder folder;
    folder.append_change_set(serialized);
    batch = std::move(folder).take_result();
  }
  const Result<server::BatchParts> parts = std::move(batch).and_then(
      [](proto::ChangeSet valid) { return server::split_batch(std::move(valid), 1); });
  if (!parts || parts->empty()) {
    return;
  }
  const Space used = shard.ledger.used;
  if (!shard.commit_part(kSessionId, parts->at(kRootShardId)).empty()) {
    CHECK(shard.ledger.used == used);
  }
  shard.end_session(kSessionId);
  shard.run_for();
  CHECK(shard.ledger.used == shard.measure_stored_space());
}

}  // namespace
}  // namespace epochfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  FuzzedDataProvider provider(data, size_bytes);
  epochfs::check_mutated_batch(provider);
  return 0;
}
