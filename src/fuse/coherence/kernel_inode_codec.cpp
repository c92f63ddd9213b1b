#include "base/probe.h"
#include "fuse/coherence/inode_table.h"

namespace epochfs::fuse {
namespace {

// Passes all fields except `name_keys` to `visitor`. The bindings fail to compile if a field is
// added but not listed.
void visit_scalar_fields(KernelInode& inode, auto visitor) {
  auto& [lookup_count, name_keys, change_count, invalidation_id, reported, reported_time_ns,
         min_size_bytes, former_size_filter, outdated_sizes, access_sequence, acl_sequence,
         acl_hash, notification_count, last_thread_id, attribute_thread_id, open_count,
         writable_count, mappable_count, orphan_report_count, lost_access_mask, is_directory,
         is_reported, is_size_confirmed, has_shrunk, are_permissions_confirmed, may_have_old_group,
         has_attributes, has_extending_write, has_refreshed_size, has_pages, has_refused_pages,
         lacks_space, is_write_denied, has_recalled_name, may_be_mapped, reported_link_count,
         may_lack_links] = inode;
  auto& [size_bytes, mode, user_id, group_id, min_link_count] = reported;  // The last is always 0.
  visitor(size_bytes, mode, user_id, group_id, lookup_count, change_count, invalidation_id,
          reported_time_ns, min_size_bytes, former_size_filter, outdated_sizes.begin,
          outdated_sizes.end, access_sequence, acl_sequence, acl_hash, notification_count,
          last_thread_id, attribute_thread_id, open_count, writable_count, mappable_count,
          orphan_report_count, lost_access_mask, is_directory, is_reported, is_size_confirmed,
          has_shrunk, are_permissions_confirmed, may_have_old_group, has_attributes,
          has_extending_write, has_refreshed_size, has_pages, has_refused_pages, lacks_space,
          is_write_denied, has_recalled_name, may_be_mapped, reported_link_count, may_lack_links);
}

}  // namespace

// The first name key is in the columns, and any others are in the bytes.
client::Row KernelInodeCodec::pack_value(KernelInode&& inode) {
  client::Row row;
  client::ColumnWriter writer(row);
  visit_scalar_fields(inode, [&](const auto&... fields) { writer.write_fields(fields...); });
  const auto& keys = inode.name_keys;
  const Key first_key = keys.empty() ? Key{} : keys.front();
  writer.write_fields(keys.size(), first_key.inode_id, first_key.position);
  if (keys.size() > 1) {
    row.bytes.assign(reinterpret_cast<const char*>(&keys[1]), (keys.size() - 1) * sizeof(Key));
  }
  return row;
}

void KernelInodeCodec::unpack_value(InodeId /*inode_id*/, const client::Row& row,
                                    KernelInode& inode) {
  PROBE("fuse.inode_unpacked");
  client::ColumnReader reader(row);
  visit_scalar_fields(inode, [&](auto&... fields) { reader.read_fields(fields...); });
  auto& keys = inode.name_keys;
  keys.resize(reader.read_value());
  if (!keys.empty()) {
    reader.read_fields(keys.front().inode_id, keys.front().position);
  }
  if (keys.size() > 1) {
    row.bytes.copy(reinterpret_cast<char*>(&keys[1]), row.bytes.size());
  }
}

}  // namespace epochfs::fuse
