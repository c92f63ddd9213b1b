#include "server/packs/pack_records.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/message_record.h"
#include "server/participant/record_format.h"
#include "server/record_key.h"

namespace epochfs::server {
namespace {

std::string encode_pack_key(PackId pack_id) {
  return encode_record_key(RecordPrefix::kPack, {pack_id});
}

std::string encode_reference_key(std::string_view value_key) {
  return encode_record_key(RecordPrefix::kPackReference).append(value_key);
}

void store_pack(storage::RecordStore& records, const proto::PackRecord& pack) {
  records.put_record(encode_pack_key(pack.pack_id()), serialize_message(pack));
}

void add_to_totals(storage::RecordStore& records, const proto::PackRecord& pack,
                   int64_t added_bytes) {
  proto::PackTotals totals = load_pack_totals(records).value_or(proto::PackTotals());
  totals.set_total_bytes(totals.total_bytes() + added_bytes);
  auto& server_bytes = *totals.mutable_server_bytes();
  for (const ServerId server_id : pack.server_ids()) {
    const auto index = static_cast<int>(server_id);
    server_bytes.Resize(std::max(server_bytes.size(), index + 1), 0);
    server_bytes[index] += added_bytes;
  }
  totals.set_max_saved_bytes(std::max(totals.max_saved_bytes(), get_saved_bytes(totals)));
  records.put_record(encode_pack_index_key(PackIndex::kTotals), serialize_message(totals));
}

// Stores a settled pack that has new free slots.
void release_free_slots(storage::RecordStore& records, const proto::PackRecord& pack) {
  const bool is_unused = list_live_slots(pack).empty();
  for (const ServerId server_id : pack.server_ids()) {
    records.put_record(encode_pack_index_key(PackIndex::kReleasedCopy, {server_id, pack.pack_id()}),
                       {});
    if (is_unused) {
      for (const PackIndex index :
           {PackIndex::kCopy, PackIndex::kMissingCopy, PackIndex::kDamagedCopy}) {
        records.erase_record(encode_pack_index_key(index, {server_id, pack.pack_id()}));
      }
    }
  }
  if (is_unused) {
    records.erase_record(encode_pack_key(pack.pack_id()));
  } else {
    store_pack(records, pack);
  }
}

proto::PackRecord require_pack(const storage::KeyValueReader& records, PackId pack_id) {
  std::optional<proto::PackRecord> pack = load_pack(records, pack_id);
  CHECK(pack.has_value(), "pack_id={:x} has no record", pack_id);
  return *std::move(pack);
}

}  // namespace

std::string encode_pack_index_key(PackIndex index, std::initializer_list<uint64_t> fields) {
  std::string key = encode_record_key(RecordPrefix::kPackIndex, {static_cast<uint64_t>(index)});
  append_record_fields(key, fields);
  return key;
}

std::vector<std::string> list_record_keys(const storage::RecordStore& records,
                                          std::string_view begin, std::string_view end,
                                          size_t max_count) {
  std::vector<std::string> keys;
  records.scan_keys(begin, end, [&](std::string_view key) {
    keys.emplace_back(key);
    return keys.size() < max_count;
  });
  return keys;
}

std::vector<std::string> list_index_keys(const storage::RecordStore& records, PackIndex index,
                                         std::string_view begin, size_t max_count) {
  const std::string first_key = encode_pack_index_key(index);
  return list_record_keys(
      records, std::max<std::string_view>(begin, first_key),
      encode_record_key(RecordPrefix::kPackIndex, {static_cast<uint64_t>(index) + 1}), max_count);
}

std::vector<ServerId> list_indexed_servers(const storage::RecordStore& records, PackIndex index) {
  std::vector<ServerId> server_ids;
  for (auto keys = list_index_keys(records, index, {}, 1); !keys.empty();) {
    server_ids.push_back(require_well_formed(decode_record_key_field(keys.front(), 1)));
    keys =
        list_index_keys(records, index, encode_pack_index_key(index, {server_ids.back() + 1}), 1);
  }
  return server_ids;
}

std::vector<PackId> list_indexed_packs(const storage::RecordStore& records, PackIndex index,
                                       ServerId server_id, size_t max_count, PackId first_pack_id) {
  std::vector<PackId> pack_ids;
  for (const std::string& key :
       list_record_keys(records, encode_pack_index_key(index, {server_id, first_pack_id}),
                        encode_pack_index_key(index, {server_id + 1}), max_count)) {
    pack_ids.push_back(require_well_formed(decode_record_key_field(key, 2)));
  }
  return pack_ids;
}

std::optional<proto::PackRecord> load_pack(const storage::KeyValueReader& records, PackId pack_id) {
  return load_message_record<proto::PackRecord>(records, encode_pack_key(pack_id));
}

std::vector<proto::PackRecord> list_packs(const storage::KeyValueReader& records,
                                          PackId first_pack_id, size_t max_count) {
  std::vector<proto::PackRecord> packs;
  scan_message_records<proto::PackRecord>(records, encode_pack_key(first_pack_id),
                                          encode_record_prefix_end(RecordPrefix::kPack),
                                          [&](proto::PackRecord pack) {
                                            packs.push_back(std::move(pack));
                                            return packs.size() < max_count;
                                          });
  return packs;
}

std::optional<proto::PackTotals> load_pack_totals(const storage::KeyValueReader& records) {
  return load_message_record<proto::PackTotals>(records, encode_pack_index_key(PackIndex::kTotals));
}

uint64_t get_saved_bytes(const proto::PackTotals& totals) {
  return totals.server_bytes().empty()
             ? 0
             : totals.total_bytes() - std::ranges::max(totals.server_bytes());
}

std::vector<int> list_live_slots(const proto::PackRecord& pack) {
  std::vector<int> slot_indexes;
  for (int slot_index = 0; slot_index < pack.reference_counts_size(); ++slot_index) {
    if (is_slot_live(pack, slot_index)) {
      slot_indexes.push_back(slot_index);
    }
  }
  return slot_indexes;
}

void add_pack(storage::RecordStore& records, proto::PackRecord pack) {
  CHECK(!load_pack(records, pack.pack_id()), "pack_id={:x} is in use", pack.pack_id());
  pack.set_is_pinned(true);
  pack.mutable_reference_counts()->Resize(pack.length_bytes_size(), 0);
  store_pack(records, pack);
  add_to_totals(records, pack, 0);
  for (const ServerId server_id : pack.server_ids()) {
    records.put_record(encode_pack_index_key(PackIndex::kCopy, {server_id, pack.pack_id()}), {});
  }
}

void settle_pack(storage::RecordStore& records, PackId pack_id) {
  proto::PackRecord pack = require_pack(records, pack_id);
  pack.set_is_pinned(false);
  if (std::ranges::count(pack.reference_counts(), 0) == 0) {
    store_pack(records, pack);
  } else {
    PROBE("packs.settled_with_unused_slots");
    release_free_slots(records, pack);
  }
}

void pin_pack_for_part(storage::RecordStore& records, PackId pack_id, SessionId session_id,
                       Sequence last_sequence) {
  records.put_record(encode_pack_index_key(PackIndex::kPin, {session_id, last_sequence, pack_id}),
                     {});
}

void settle_session_packs(storage::RecordStore& records, SessionId session_id,
                          Sequence last_sequence) {
  for (const std::string& key : list_record_keys(
           records, encode_pack_index_key(PackIndex::kPin, {session_id}),
           encode_pack_index_key(PackIndex::kPin, {session_id, last_sequence, UINT64_MAX}),
           SIZE_MAX)) {
    settle_pack(records, require_well_formed(decode_record_key_field(key, 3)));
    records.erase_record(key);
  }
}

void move_pack_copy(storage::RecordStore& records, proto::PackRecord pack, ServerId source_id,
                    ServerId destination_id) {
  int64_t referenced_bytes = 0;
  for (int slot_index = 0; slot_index < pack.reference_counts_size(); ++slot_index) {
    referenced_bytes += pack.reference_counts(slot_index) == 0 ? 0 : pack.length_bytes(slot_index);
  }
  add_to_totals(records, pack, -referenced_bytes);
  std::ranges::replace(*pack.mutable_server_ids(), source_id, destination_id);
  add_to_totals(records, pack, referenced_bytes);
  store_pack(records, pack);
  for (const PackIndex index : {PackIndex::kCopy, PackIndex::kMissingCopy, PackIndex::kDamagedCopy,
                                PackIndex::kReleasedCopy}) {
    records.erase_record(encode_pack_index_key(index, {source_id, pack.pack_id()}));
  }
  records.put_record(encode_pack_index_key(PackIndex::kCopy, {destination_id, pack.pack_id()}), {});
}

std::optional<proto::PackReference> load_pack_reference(const storage::KeyValueReader& records,
                                                        std::string_view value_key) {
  return load_message_record<proto::PackReference>(records, encode_reference_key(value_key));
}

void add_pack_reference(storage::RecordStore& records, std::string_view value_key,
                        proto::PackReference reference) {
  if (std::optional<proto::PackRecord> pack = load_pack(records, reference.pack_id());
      pack && pack->is_pinned() && reference.slot_index() < pack->checksums_size() &&
      pack->checksums(reference.slot_index()) == reference.checksum()) {
    if (++pack->mutable_reference_counts()->at(reference.slot_index()) == 1) {
      add_to_totals(records, *pack, reference.length_bytes());
    }
    store_pack(records, *pack);
  } else {
    spdlog::error("a committed write refers to pack_id={:x}, which its shard has lost",
                  reference.pack_id());
    reference.set_pack_id(kLostPackId);
  }
  records.put_record(encode_reference_key(value_key), serialize_message(reference));
}

void erase_pack_reference(storage::RecordStore& records, std::string_view value_key) {
  const std::optional<proto::PackReference> reference = load_pack_reference(records, value_key);
  if (!reference) {
    return;
  }
  records.erase_record(encode_reference_key(value_key));
  if (reference->pack_id() == kLostPackId) {
    return;
  }
  proto::PackRecord pack = require_pack(records, reference->pack_id());
  if (--pack.mutable_reference_counts()->at(reference->slot_index()) == 0) {
    add_to_totals(records, pack, -int64_t{reference->length_bytes()});
  }
  if (is_slot_live(pack, reference->slot_index())) {
    store_pack(records, pack);
  } else {
    release_free_slots(records, pack);
  }
}

void mark_unpacked_value(storage::RecordStore& records, std::string_view value_key) {
  if (records.get_value(encode_pack_index_key(PackIndex::kMigration))) {
    records.put_record(encode_pack_index_key(PackIndex::kUnpackedValue).append(value_key), {});
  }
}

}  // namespace epochfs::server
