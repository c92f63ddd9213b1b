#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"
#include "model/identifiers.h"
#include "proto/pack_records.pb.h"
#include "storage/record_store.h"

// The records that describe a shard's packs. All state is in them, so each function commits with
// the change that causes it. journal/packs.md gives the design.
namespace epochfs::server {

using PackId = uint64_t;

// In a reference whose pack the shard has lost in a restore, while another shard kept the part.
inline constexpr PackId kLostPackId = 0;
inline constexpr uint64_t kMinPackedBytes = 8 * kKiB;

// A truncation can make the first block of a file inline, and must then read it at once.
[[nodiscard]] constexpr bool is_packable(uint64_t block_index, uint64_t length_bytes) {
  return block_index != 0 && length_bytes >= kMinPackedBytes;
}

// The first field of each key with the prefix kPackIndex. Part of the stored format.
enum class PackIndex : uint8_t {
  kTotals = 0,
  kMigration = 1,
  kScrub = 2,
  // The remaining records are empty. Their keys continue with:
  kPin = 3,            // session id, last sequence of the part, pack id.
  kPatchedBlock = 4,   // inode id, block index. Its patches await their merge.
  kUnpackedValue = 5,  // the key of a content that awaits its migration.
  // server id, pack id:
  kCopy = 6,
  kMissingCopy = 7,
  kDamagedCopy = 8,
  kReleasedCopy = 9,  // The server may still store free slots.
};

[[nodiscard]] std::string encode_pack_index_key(PackIndex index,
                                                std::initializer_list<uint64_t> fields = {});
// Returns the first `max_count` keys in [begin, end).
[[nodiscard]] std::vector<std::string> list_record_keys(const storage::RecordStore& records,
                                                        std::string_view begin,
                                                        std::string_view end, size_t max_count);
// The same for the keys of `index` that are not below `begin`.
[[nodiscard]] std::vector<std::string> list_index_keys(const storage::RecordStore& records,
                                                       PackIndex index, std::string_view begin,
                                                       size_t max_count);
// These two read an index of copies.
[[nodiscard]] std::vector<ServerId> list_indexed_servers(const storage::RecordStore& records,
                                                         PackIndex index);
[[nodiscard]] std::vector<PackId> list_indexed_packs(const storage::RecordStore& records,
                                                     PackIndex index, ServerId server_id,
                                                     size_t max_count, PackId first_pack_id = 0);

[[nodiscard]] std::optional<proto::PackRecord> load_pack(const storage::KeyValueReader& records,
                                                         PackId pack_id);
[[nodiscard]] std::vector<proto::PackRecord> list_packs(const storage::KeyValueReader& records,
                                                        PackId first_pack_id, size_t max_count);
// Absent until the shard's first pack.
[[nodiscard]] std::optional<proto::PackTotals> load_pack_totals(
    const storage::KeyValueReader& records);
// The packed bytes that even the server with the most copies does not store.
[[nodiscard]] uint64_t get_saved_bytes(const proto::PackTotals& totals);

// A slot that is not live in a committed record never becomes live again.
[[nodiscard]] inline bool is_slot_live(const proto::PackRecord& pack, int slot_index) {
  return pack.is_pinned() || pack.reference_counts(slot_index) != 0;
}
[[nodiscard]] std::vector<int> list_live_slots(const proto::PackRecord& pack);

// Stores a pinned pack, all of whose copies are synced. The same task must call one of the next
// two.
void add_pack(storage::RecordStore& records, proto::PackRecord pack);
void settle_pack(storage::RecordStore& records, PackId pack_id);
void pin_pack_for_part(storage::RecordStore& records, PackId pack_id, SessionId session_id,
                       Sequence last_sequence);
// Call it once no part of the session that ends at or before `last_sequence` can be applied.
void settle_session_packs(storage::RecordStore& records, SessionId session_id,
                          Sequence last_sequence);

// Records that `destination_id` has synced a copy, and that `source_id` no longer counts.
void move_pack_copy(storage::RecordStore& records, proto::PackRecord pack, ServerId source_id,
                    ServerId destination_id);

// `value_key` is that of a block's content. A packed content is empty, and has a reference.
[[nodiscard]] std::optional<proto::PackReference> load_pack_reference(
    const storage::KeyValueReader& records, std::string_view value_key);
// The content has no reference yet. Unless the pack is pinned, the content counts as lost.
void add_pack_reference(storage::RecordStore& records, std::string_view value_key,
                        proto::PackReference reference);
// Must accompany the erasure of each content.
void erase_pack_reference(storage::RecordStore& records, std::string_view value_key);

// Lists a packable content for the migrator, if the shard has one.
void mark_unpacked_value(storage::RecordStore& records, std::string_view value_key);

}  // namespace epochfs::server
