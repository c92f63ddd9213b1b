#include "server/packs/pack_migrator.h"

#include <memory>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/message_record.h"
#include "server/packs/pack_writer.h"
#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

constexpr size_t kMaxScannedCount = 1024;
// The leader's thread reads them.
constexpr size_t kMaxValueCount = 32;

uint64_t get_block_index(std::string_view value_key) {
  return require_well_formed(decode_record_key_field(value_key, 1));
}

}  // namespace

void PackMigrator::start_due_work() {
  if (is_writing_ || context_.shard.get_runtime().get_time() < pass_start_time_ ||
      context_.list_destinations().size() < context_.get_copy_count()) {
    return;
  }
  const size_t max_count = std::min(kMaxValueCount, context_.options.packs.max_slot_count);
  const std::vector<std::string> marker_keys = list_index_keys(
      context_.get_records(), PackIndex::kUnpackedValue, next_marker_key_, max_count);
  if (marker_keys.size() < max_count && continue_initial_scan()) {
    next_marker_key_.clear();
    return;
  }
  const auto values = std::make_shared<const Values>(read_marked_values(marker_keys));
  PackInput input{.owner = values};
  uint64_t total_bytes = 0;
  for (const auto& [key, value] : *values) {
    input.blocks.push_back(
        {require_well_formed(decode_record_key_field(key, 0)), get_block_index(key), value});
    total_bytes += value.size();
  }
  if (marker_keys.size() < max_count) {
    end_pass();
  } else {
    next_marker_key_ = marker_keys.back() + '\0';
  }
  if (values->empty() || total_bytes < context_.options.packs.min_pack_bytes) {
    return;
  }
  is_writing_ = true;
  write_pack(context_, std::move(input), [this, values](std::optional<proto::PackRecord> pack) {
    if (pack) {
      replace_values(*values, *pack);
    } else {
      end_pass();
    }
    context_.shard.run_after_commit([this] {
      is_writing_ = false;
      start_due_work();
    });
  });
}

void PackMigrator::end_pass() {
  next_marker_key_.clear();
  pass_start_time_ =
      context_.shard.get_runtime().get_time() + context_.options.packs.migration_interval;
}

bool PackMigrator::continue_initial_scan() {
  storage::RecordStore& records = context_.get_records();
  const std::string record_key = encode_pack_index_key(PackIndex::kMigration);
  auto record = load_message_record<proto::PackMigrationRecord>(records, record_key);
  if (!record) {
    record.emplace().set_next_value_key(encode_record_key(RecordPrefix::kBlock));
  } else if (record->next_value_key().empty()) {
    return false;
  }
  const std::vector<std::string> keys =
      list_record_keys(records, record->next_value_key(),
                       encode_record_prefix_end(RecordPrefix::kBlock), kMaxScannedCount);
  record->set_next_value_key(keys.size() < kMaxScannedCount ? "" : keys.back() + '\0');
  records.put_record(record_key, serialize_message(*record));
  for (const std::string& key : keys) {
    if (get_block_index(key) != 0 && !load_pack_reference(records, key)) {
      mark_unpacked_value(records, key);
    }
  }
  return true;
}

PackMigrator::Values PackMigrator::read_marked_values(
    const std::vector<std::string>& marker_keys) const {
  Values values;
  for (const std::string& marker_key : marker_keys) {
    std::string key = marker_key.substr(encode_pack_index_key(PackIndex::kUnpackedValue).size());
    // A damaged content keeps its marker until it is repaired.
    Result<std::optional<std::string>> value = context_.get_records().read_value(key);
    if (value && *value && is_packable(get_block_index(key), (*value)->size())) {
      values.emplace_back(std::move(key), std::move(**value));
    } else if (value) {
      context_.get_records().erase_record(marker_key);
    }
  }
  return values;
}

void PackMigrator::replace_values(const Values& values, const proto::PackRecord& pack) const {
  storage::RecordStore& records = context_.get_records();
  add_pack(records, pack);
  for (int slot_index = 0; slot_index < std::ssize(values); ++slot_index) {
    const auto& [key, value] = values[slot_index];
    if (const auto current = records.read_value(key); current && *current == value) {
      PROBE("packs.value_migrated");
      records.put_record(key, {});
      add_pack_reference(records, key, make_pack_reference(pack, slot_index));
      records.erase_record(encode_pack_index_key(PackIndex::kUnpackedValue).append(key));
    }
  }
  settle_pack(records, pack.pack_id());
}

}  // namespace epochfs::server
