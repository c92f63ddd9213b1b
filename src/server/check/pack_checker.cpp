#include "server/check/pack_checker.h"

#include <xxhash.h>

#include <map>

#include "server/check/defect_list.h"
#include "server/message_record.h"
#include "server/packs/pack_records.h"

namespace epochfs::server {
namespace {

// The sum of these identifies the references to a pack, in constant memory for each pack.
uint64_t hash_reference(int slot_index, uint64_t length_bytes) {
  return XXH3_64bits_withSeed(&length_bytes, sizeof(length_bytes), slot_index);
}

}  // namespace

void check_pack_records(const storage::RecordStore& records, proto::ReplicaCheckReply& report) {
  std::map<PackId, uint64_t> hash_sums;
  records.scan_range(encode_record_key(RecordPrefix::kPackReference),
                     encode_record_prefix_end(RecordPrefix::kPackReference),
                     [&](std::string_view key, std::string_view value) {
                       const auto reference =
                           parse_message_record<proto::PackReference>(key, value);
                       hash_sums[reference.pack_id()] +=
                           hash_reference(reference.slot_index(), reference.length_bytes());
                       if (records.get_value(key.substr(1)) != "") {
                         add_defect(report, "a reference to pack_id={:x} belongs to no block",
                                    reference.pack_id());
                       }
                       return true;
                     });
  uint64_t total_bytes = 0;
  const auto check_pack = [&](const proto::PackRecord& pack) {
    for (int index = 0; index < pack.reference_counts_size(); ++index) {
      hash_sums[pack.pack_id()] -=
          pack.reference_counts(index) * hash_reference(index, pack.length_bytes(index));
      total_bytes += pack.reference_counts(index) == 0 ? 0 : pack.length_bytes(index);
    }
    for (const ServerId server_id : pack.server_ids()) {
      if (!records.get_value(
              encode_pack_index_key(PackIndex::kCopy, {server_id, pack.pack_id()}))) {
        add_defect(report, "pack_id={:x} is not listed for server_id={}", pack.pack_id(),
                   server_id);
      }
    }
    return true;
  };
  scan_message_records<proto::PackRecord>(records, RecordPrefix::kPack, check_pack);
  for (const auto& [pack_id, hash_sum] : hash_sums) {
    if (hash_sum != 0) {
      add_defect(report, "pack_id={:x} has other references than its record counts", pack_id);
    }
  }
  if (const uint64_t recorded_bytes =
          load_pack_totals(records).value_or(proto::PackTotals()).total_bytes();
      recorded_bytes != total_bytes) {
    add_defect(report, "the packs hold {} bytes, but the counter says {}", total_bytes,
               recorded_bytes);
  }
}

}  // namespace epochfs::server
