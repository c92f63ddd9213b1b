#include "client/overlay/inode_codec.h"

#include <string_view>

#include "base/check.h"
#include "base/serialization.h"

// The common fields of the two messages are columns. The bytes hold the serialized remainder of
// each message, which is usually empty, and then the entries.
namespace epochfs::client {
namespace {

constexpr uint64_t kMaxAccessBytes = kKiB;

// The binding fails to compile if a field is added but not listed.
void visit_session_fields(Inode& inode, auto visitor) {
  auto& [inode_id, has_access, has_status, is_hot, is_destroyed, is_prefetched,
         has_sent_lock_request, access, status, entries, access_bytes, last_change_sequence,
         pending_change, creation_sequence, listing_position, trimmed_entry_count, pin_generation,
         backing_retry_time, page_reservation] = inode;
  visitor(has_access, has_status, is_hot, is_destroyed, is_prefetched, has_sent_lock_request,
          access_bytes, last_change_sequence, creation_sequence, listing_position,
          trimmed_entry_count, pin_generation, backing_retry_time);
}

void write_version(ColumnWriter& writer, bool is_present, const proto::Version& version) {
  writer.write_fields(is_present, version.session_id(), version.sequence());
}

void read_version(ColumnReader& reader, auto get_version) {
  const bool is_present = reader.read_value<bool>();
  const SessionId session_id = reader.read_value();
  const Sequence sequence = reader.read_value();
  if (is_present) {
    proto::Version& version = *get_version();
    version.set_session_id(session_id);
    version.set_sequence(sequence);
  }
}

void write_remainder(const auto& message, Row& row) {
  const size_t offset = row.bytes.size();
  append_serialized_message(message, row.bytes);
  ColumnWriter(row).write_fields(row.bytes.size() - offset);
}

void read_remainder(ColumnReader& reader, std::string_view& bytes, auto& message) {
  if (const size_t size_bytes = reader.read_value(); size_bytes != 0) {
    CHECK(message.MergeFromString(std::string(bytes.substr(0, size_bytes))));
    bytes.remove_prefix(size_bytes);
  }
}

void write_access(proto::Access& access, Row& row) {
  const InodeId sole_parent_id = access.parent_ids_size() == 1 ? access.parent_ids(0) : 0;
  ColumnWriter(row).write_fields(access.type(), access.mode(), access.user_id(), access.group_id(),
                                 sole_parent_id);
  access.clear_type();
  access.clear_mode();
  access.clear_user_id();
  access.clear_group_id();
  if (sole_parent_id != 0) {
    access.clear_parent_ids();
  }
  write_remainder(access, row);
}

void read_access(ColumnReader& reader, std::string_view& bytes, proto::Access& access) {
  access.set_type(reader.read_value<proto::FileType>());
  access.set_mode(reader.read_value<uint32_t>());
  access.set_user_id(reader.read_value<uint32_t>());
  access.set_group_id(reader.read_value<uint32_t>());
  if (const InodeId sole_parent_id = reader.read_value(); sole_parent_id != 0) {
    access.add_parent_ids(sole_parent_id);
  }
  read_remainder(reader, bytes, access);
}

void write_status(proto::Status& status, Row& row) {
  ColumnWriter writer(row);
  write_version(writer, status.has_version(), status.version());
  // Zeros for an absent data version would widen its columns.
  write_version(writer, status.has_data_version(),
                status.has_data_version() ? status.data_version() : status.version());
  writer.write_fields(status.size_bytes(), status.access_time_ns(), status.modification_time_ns(),
                      status.change_time_ns());
  status.clear_version();
  status.clear_data_version();
  status.clear_size_bytes();
  status.clear_access_time_ns();
  status.clear_modification_time_ns();
  status.clear_change_time_ns();
  write_remainder(status, row);
}

void read_status(ColumnReader& reader, std::string_view& bytes, proto::Status& status) {
  read_version(reader, [&] { return status.mutable_version(); });
  read_version(reader, [&] { return status.mutable_data_version(); });
  status.set_size_bytes(reader.read_value());
  status.set_access_time_ns(reader.read_value<int64_t>());
  status.set_modification_time_ns(reader.read_value<int64_t>());
  status.set_change_time_ns(reader.read_value<int64_t>());
  read_remainder(reader, bytes, status);
}

}  // namespace

bool InodeCodec::is_packable(const Inode& inode) {
  return inode.pending_change == nullptr && inode.access_bytes <= kMaxAccessBytes &&
         inode.entries.is_single_leaf();
}

Row InodeCodec::pack_value(Inode&& inode) {
  Row row;
  visit_session_fields(inode,
                       [&](const auto&... fields) { ColumnWriter(row).write_fields(fields...); });
  write_access(inode.access, row);
  write_status(inode.status, row);
  row.bytes += inode.entries.get_single_leaf();
  return row;
}

void InodeCodec::unpack_value(InodeId inode_id, const Row& row, Inode& inode) {
  inode.inode_id = inode_id;
  ColumnReader reader(row);
  std::string_view bytes = row.bytes;
  visit_session_fields(inode, [&](auto&... fields) { reader.read_fields(fields...); });
  read_access(reader, bytes, inode.access);
  read_status(reader, bytes, inode.status);
  if (!bytes.empty()) {
    inode.entries = EntryTable::parse_single_leaf(bytes);
  }
}

}  // namespace epochfs::client
