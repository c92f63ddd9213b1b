#include "model/change_set_summary.h"

#include <limits>

#include "model/limits.h"
#include "model/wire_fields.h"

namespace epochfs {
namespace {

constexpr Sequence kMaxSequence = std::numeric_limits<int64_t>::max();

// Each returns false if its message is malformed.
bool count_access_records(std::string_view access, uint64_t& record_count) {
  return visit_wire_fields(access, [&](const WireField& field) {
    record_count += field.is_bytes(proto::Access::kExtendedAttributesFieldNumber) ? 1 : 0;
  });
}

bool count_object_records(std::string_view change, uint64_t& record_count) {
  ++record_count;
  bool is_access_valid = true;
  const bool is_valid = visit_wire_fields(change, [&](const WireField& field) {
    if (field.is_bytes(proto::ObjectChange::kEntriesFieldNumber) ||
        field.is_bytes(proto::ObjectChange::kWritesFieldNumber)) {
      ++record_count;
    } else if (field.is_bytes(proto::ObjectChange::kAccessFieldNumber)) {
      is_access_valid &= count_access_records(field.bytes, record_count);
    }
  });
  return is_valid && is_access_valid;
}

}  // namespace

Result<ChangeSetSummary> summarize_change_set(std::string_view change_set) {
  if (change_set.size() > kMaxChangeSetBytes) {
    return make_error(std::errc::message_size, "change_set has {} bytes, the limit is {}",
                      change_set.size(), kMaxChangeSetBytes);
  }
  ChangeSetSummary summary;
  while (!change_set.empty()) {
    const std::optional<WireField> field = take_wire_field(change_set);
    if (!field || (field->is_bytes(proto::ChangeSet::kObjectsFieldNumber) &&
                   !count_object_records(field->bytes, summary.record_count))) {
      return make_error(std::errc::bad_message, "change_set is not a serialized ChangeSet");
    }
    if (field->is_varint(proto::ChangeSet::kFirstSequenceFieldNumber)) {
      summary.first_sequence = field->varint;
    } else if (field->is_varint(proto::ChangeSet::kLastSequenceFieldNumber)) {
      summary.last_sequence = field->varint;
    } else if (field->is_bytes(proto::ChangeSet::kChargesFieldNumber)) {
      ++summary.record_count;
    }
    if (summary.record_count > kMaxChangeSetRecordCount) {
      return make_error(std::errc::message_size,
                        "change_set has more than {} objects, entries, writes, extended "
                        "attributes and charges",
                        kMaxChangeSetRecordCount);
    }
  }
  if (summary.first_sequence == 0 || summary.last_sequence < summary.first_sequence ||
      summary.last_sequence > kMaxSequence) {
    return make_error(std::errc::invalid_argument,
                      "first_sequence={} and last_sequence={} are not a valid range",
                      summary.first_sequence, summary.last_sequence);
  }
  return summary;
}

}  // namespace epochfs
