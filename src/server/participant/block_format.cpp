#include "server/participant/block_format.h"

#include "model/cluster_map.h"
#include "model/data_version.h"
#include "model/office_block.h"
#include "proto/pack_records.pb.h"
#include "server/record_key.h"
#include "server/shard_secret.h"
#include "shared_cache/cache_key.h"

namespace epochfs::server {

static_assert(kBlockSaltBytes == shared_cache::kKeyBytes);

void apply_block_format(ShardContext& context, proto::BlockFormat format, InodeId inode_id,
                        const proto::Status& status, int first_index,
                        proto::ReadBlocksReply& reply) {
  if (format == proto::BLOCK_FORMAT_DATA ||
      !has_format_version(context.get_cluster_map(), kSecretFormatVersion)) {
    return;
  }
  const DataVersion version = get_data_version(status);
  const std::string salt = derive_secret(
      context, "block" + encode_record_fields({inode_id, version.session_id, version.sequence}));
  if (format != proto::BLOCK_FORMAT_CACHE_KEYS) {
    proto::FileSalt& file = *reply.add_salts();
    file.set_inode_id(inode_id);
    file.mutable_data_version()->set_session_id(version.session_id);
    file.mutable_data_version()->set_sequence(version.sequence);
    file.set_salt(salt);
    return;
  }
  for (int index = first_index; index < reply.blocks_size(); ++index) {
    proto::Block& block = *reply.mutable_blocks(index);
    if (block.packed_content().empty()) {
      replace_data_with_cache_key(salt, block);
    } else {
      proto::PackedBlock format_field;
      format_field.set_salt(salt);
      format_field.AppendToString(block.mutable_packed_content());
    }
  }
}

void replace_data_with_cache_key(std::string_view salt, proto::Block& block) {
  if (const std::optional<std::string> value = make_office_value(salt, block.data())) {
    block.set_cache_key(shared_cache::compute_key(*value));
    block.set_trailing_zero_count(salt.size() + block.data().size() - value->size());
    std::string().swap(*block.mutable_data());
  }
}

}  // namespace epochfs::server
