#include "model/fold.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "base/check.h"
#include "model/change_set_writer.h"
#include "model/object_log.h"

namespace epochfs {
namespace {

using google::protobuf::internal::WireFormatLite;

// Covers the sequences and charges of a change set, or the framing of one object.
constexpr uint64_t kFramingBytes = 256;
constexpr uint64_t kObjectFramingBytes = 4;

// Calls `on_number(field_number, uint64_t)` and `on_bytes(field_number, std::string_view)` for the
// varint and length-delimited fields of `message`, which must be well-formed.
void visit_fields(std::string_view message, const auto& on_number, const auto& on_bytes) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  while (const uint32_t tag = input.ReadTag()) {
    const int field_number = WireFormatLite::GetTagFieldNumber(tag);
    const WireFormatLite::WireType type = WireFormatLite::GetTagWireType(tag);
    if (type != WireFormatLite::WIRETYPE_VARINT &&
        type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      CHECK(WireFormatLite::SkipField(&input, tag));
      continue;
    }
    uint64_t value = 0;
    CHECK(input.ReadVarint64(&value));
    if (type == WireFormatLite::WIRETYPE_VARINT) {
      on_number(field_number, value);
    } else {
      on_bytes(field_number, message.substr(input.CurrentPosition(), value));
      CHECK(input.Skip(static_cast<int>(value)));
    }
  }
}

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

proto::ObjectChange fold_changes(const auto& changes) {
  std::optional<ObjectLog> log;
  for (const auto& serialized : changes) {
    auto change = parse_message<proto::ObjectChange>(serialized.bytes);
    if (!log) {
      log.emplace(change);
    }
    log->append_change(change);
  }
  return log->take_net_change();
}

}  // namespace

ChangeSetFolder::SerializedChange ChangeSetFolder::index_change(std::string_view bytes) {
  SerializedChange change{.bytes = bytes};
  visit_fields(
      bytes,
      [&](int field_number, uint64_t value) {
        if (field_number == proto::ObjectChange::kInodeIdFieldNumber) {
          change.inode_id = value;
        } else if (field_number == proto::ObjectChange::kIsUnreferencedFieldNumber) {
          change.is_unreferenced = value != 0;
        }
      },
      [&](int field_number, std::string_view) {
        if (field_number == proto::ObjectChange::kExpectedVersionFieldNumber) {
          change.is_creation = false;
        }
      });
  return change;
}

void ChangeSetFolder::append_change_set(std::string_view change_set) {
  Sequence first_sequence = 0;
  const Sequence previous_sequence = std::exchange(last_sequence_, 0);
  visit_fields(
      change_set,
      [&](int field_number, uint64_t value) {
        if (field_number == proto::ChangeSet::kFirstSequenceFieldNumber) {
          first_sequence = value;
        } else if (field_number == proto::ChangeSet::kLastSequenceFieldNumber) {
          last_sequence_ = value;
        }
      },
      [&](int field_number, std::string_view bytes) {
        if (field_number == proto::ChangeSet::kObjectsFieldNumber) {
          changes_.push_back(index_change(bytes));
        } else if (field_number == proto::ChangeSet::kChargesFieldNumber) {
          const auto charge = parse_message<proto::SpaceCharge>(bytes);
          charges_[charge.shard_id()] += decode_space(charge.space());
        }
      });
  if (first_sequence_ == 0) {
    first_sequence_ = first_sequence;
  } else {
    CHECK(first_sequence == previous_sequence + 1);
  }
}

void ChangeSetFolder::remove_objects(const std::vector<InodeId>& inode_ids) {
  std::erase_if(changes_, [&](const SerializedChange& change) {
    return std::ranges::binary_search(inode_ids, change.inode_id);
  });
}

std::string ChangeSetFolder::take_serialized_result() && {
  std::ranges::stable_sort(changes_, {}, &SerializedChange::inode_id);
  std::vector<std::span<const SerializedChange>> logs;
  uint64_t max_bytes = kFramingBytes;
  for (auto first = changes_.begin(); first != changes_.end();) {
    const auto end = std::find_if(first, changes_.end(), [&](const SerializedChange& change) {
      return change.inode_id != first->inode_id;
    });
    const std::span log(std::exchange(first, end), end);
    if (!log.front().is_creation || !log.back().is_unreferenced) {
      for (const SerializedChange& change : logs.emplace_back(log)) {
        max_bytes += kObjectFramingBytes + change.bytes.size();
      }
    }
  }
  ChangeSetWriter writer(first_sequence_, last_sequence_, max_bytes);
  for (const std::span<const SerializedChange> log : logs) {
    if (log.size() == 1) {
      writer.append_serialized_object(log.front().bytes);
    } else {
      writer.append_object(fold_changes(log));
    }
  }
  return std::move(writer).take_result(charges_);
}

proto::ChangeSet ChangeSetFolder::take_result() && {
  return parse_message<proto::ChangeSet>(std::move(*this).take_serialized_result());
}

}  // namespace epochfs
