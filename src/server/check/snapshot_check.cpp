#include "server/check/snapshot_check.h"

#define XXH_STATIC_LINKING_ONLY
#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <exception>
#include <optional>
#include <string>
#include <utility>

#include "base/units.h"
#include "model/limits.h"
#include "server/check/record_checker.h"
#include "server/message_record.h"
#include "server/record_key.h"
#include "storage/damage_registry.h"
#include "storage/page_cache.h"
#include "storage/record_store.h"

namespace epochfs::server {
namespace {

constexpr int kMaxDamageCount = 100;
constexpr uint64_t kFileStepBytes = 16 * kMiB;

struct DamagedRecord : std::exception {};

// Ends a check of the records where `reader` would restart the process.
class ThrowingReader : public storage::KeyValueReader {
 public:
  explicit ThrowingReader(const storage::KeyValueReader& reader) : reader_(reader) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    Result<std::optional<std::string>> value = read_value(key);
    if (!value) {
      throw DamagedRecord();
    }
    return std::move(*value);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const storage::KeyValueVisitor& visitor) const override {
    if (reader_.scan_until_damage(begin, end, visitor)) {
      throw DamagedRecord();
    }
  }
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override {
    return reader_.read_value(key);
  }

 private:
  const storage::KeyValueReader& reader_;
};

struct MissingValue : std::exception {};

// For a store that a snapshot is replacing, in which a page may refer to a value that is missing.
class PartialStoreReader final : public ThrowingReader {
 public:
  using ThrowingReader::ThrowingReader;

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    std::optional<std::string> value = ThrowingReader::get_value(key);
    if (!value) {
      throw MissingValue();
    }
    return value;
  }
};

std::string describe_damage(const storage::KeyInterval& interval) {
  for (const RecordPrefix prefix : {RecordPrefix::kBlock, RecordPrefix::kBlockPatch}) {
    if (interval.is_single_key() &&
        interval.begin.starts_with(storage::get_external_value_key(encode_record_key(prefix)))) {
      const std::string key = interval.begin.substr(storage::get_external_value_key({}).size());
      return fmt::format("the data of inode_id={} at offset={}",
                         decode_record_key_field(key, 0).value_or(0),
                         decode_record_key_field(key, 1).value_or(0) * kBlockBytes);
    }
  }
  return fmt::format("the records from key=0x{} to key=0x{}",
                     absl::BytesToHexString(interval.begin), absl::BytesToHexString(interval.end));
}

void add_digest(const storage::KeyValueReader& snapshot, const std::stop_token& stop_token,
                proto::ReplicaCheckReply& report) {
  XXH3_state_t state;
  XXH3_INITSTATE(&state);
  XXH3_128bits_reset(&state);
  const auto add_record = [&](std::string_view key, std::string_view value) {
    const std::string sizes = encode_record_fields({key.size(), value.size()});
    for (const std::string_view part : {std::string_view(sizes), key, value}) {
      XXH3_128bits_update(&state, part.data(), part.size());
    }
    return !stop_token.stop_requested();
  };
  // The following scan reports an interval that also has replicated keys.
  if (const auto interval =
          snapshot.scan_until_damage({}, storage::kFirstReplicatedKey,
                                     [](std::string_view, std::string_view) { return true; });
      interval && interval->end <= storage::kFirstReplicatedKey) {
    report.add_damage(describe_damage(*interval));
  }
  std::string next_key(storage::kFirstReplicatedKey);
  while (const auto interval =
             snapshot.scan_until_damage(next_key, storage::kKeyLimit, add_record)) {
    if (report.damage_size() < kMaxDamageCount) {
      report.add_damage(describe_damage(*interval));
    }
    next_key = interval->end;
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(&state);
  report.set_digest(encode_record_fields({hash.high64, hash.low64}));
}

}  // namespace

Result<std::optional<proto::CredentialRevocations>> read_stored_revocations(
    const storage::KeyValueReader& store) {
  const PartialStoreReader reader(store);
  try {
    return load_message_record<proto::CredentialRevocations>(
        *storage::make_record_store(reader, kMiB), encode_record_key(RecordPrefix::kRevocations));
  } catch (const MissingValue&) {
    return std::nullopt;
  } catch (const DamagedRecord&) {
    return make_error(storage::kDamageErrorCode,
                      "the replica's list of revoked credentials is damaged and not yet repaired");
  }
}

std::vector<std::string> check_store_files(storage::KeyValueStore& store,
                                           const std::stop_token& stop_token) {
  std::vector<std::string> damage;
  for (uint64_t number = UINT64_MAX; number != 0 && !stop_token.stop_requested();) {
    const storage::FileScan scan = store.verify_files(number, kFileStepBytes);
    for (const std::string& name : scan.damaged_names) {
      if (damage.size() < kMaxDamageCount) {
        damage.push_back(fmt::format("the file {}", name));
      }
    }
    number = scan.next_number;
  }
  if (store.get_damage().has_unexplained_damage()) {
    damage.emplace_back("an unknown part of its store, which waits for a replacement");
  }
  return damage;
}

proto::ReplicaCheckReply check_snapshot(const storage::KeyValueReader& snapshot, ShardId shard_id,
                                        bool includes_records, const std::stop_token& stop_token) {
  proto::ReplicaCheckReply report;
  try {
    if (includes_records) {
      report = check_shard_records(ThrowingReader(snapshot), shard_id, stop_token);
    }
  } catch (const DamagedRecord&) {
    report.set_has_unreadable_records(true);
  }
  add_digest(snapshot, stop_token, report);
  return report;
}

}  // namespace epochfs::server
