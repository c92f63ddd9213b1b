#include "storage/rocksdb_reader.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "storage/file.h"
#include "storage/rocksdb_damage.h"
#include "storage/rocksdb_database.h"

namespace epochfs::storage {
namespace {

constexpr std::chrono::milliseconds kScanPollInterval(10);
constexpr Duration kCompactionTimeout = std::chrono::seconds(5);

Result<void> check_read(const rocksdb::DB& database, const rocksdb::Status& status) {
  if (is_damage(status)) {
    return make_error(kDamageErrorCode, "{}", status.ToString());
  }
  CHECK(status.ok(), "RocksDB directory={:?}: {}", database.GetName(), status.ToString());
  return {};
}

}  // namespace

class SharedDatabase::Reader final : public RawReader {
 public:
  // Reads a snapshot unless `snapshot_intervals` is null.
  Reader(SharedDatabase& shared, std::shared_ptr<KeyIntervalSet> snapshot_intervals)
      : shared_(shared), snapshot_intervals_(std::move(snapshot_intervals)) {
    const std::scoped_lock lock(shared_.mutex_);
    if (snapshot_intervals_ != nullptr && shared_.database_ != nullptr) {
      options_.snapshot = shared_.database_->GetSnapshot();
      options_.fill_cache = false;
      shared_.snapshot_readers_.insert(this);
    }
  }

  ~Reader() override {
    const std::scoped_lock lock(shared_.mutex_);
    if (shared_.snapshot_readers_.erase(this) != 0) {
      shared_.database_->ReleaseSnapshot(options_.snapshot);
    }
  }

  [[nodiscard]] const rocksdb::Snapshot* get_snapshot() const { return options_.snapshot; }

  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override {
    const std::shared_ptr<rocksdb::DB> database = acquire_handle();
    const auto read_token = begin_read();
    std::string value;
    const rocksdb::Status status =
        database == nullptr ? rocksdb::Status::NotFound() : database->Get(options_, key, &value);
    if (status.IsNotFound()) {
      return std::nullopt;
    }
    RETURN_IF_ERROR(check_read(*database, status));
    return std::optional(std::move(value));
  }

  [[nodiscard]] Result<void> scan_range(std::string_view begin, std::string_view end,
                                        const KeyValueVisitor& visitor) const override {
    const std::shared_ptr<rocksdb::DB> database = acquire_handle();
    if (database == nullptr) {
      return {};
    }
    const bool is_snapshot = snapshot_intervals_ != nullptr;
    shared_.snapshot_scan_count_ += is_snapshot ? 1 : 0;
    const absl::Cleanup end_scan = [&] {
      if (is_snapshot && --shared_.snapshot_scan_count_ == 0) {
        ++shared_.scan_generation_;
      }
    };
    const auto read_token = begin_read();
    const rocksdb::Slice upper_bound(end);
    const auto iterator =
        create_iterator(*database, options_, end.empty() ? nullptr : &upper_bound);
    for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
      if (!visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
        break;
      }
    }
    return check_read(*database, iterator->status());
  }

  std::optional<std::string> record_damage(std::string_view key, const Error& error) override {
    const std::shared_ptr<rocksdb::DB> database = acquire_handle();
    if (database == nullptr) {
      return std::nullopt;
    }
    spdlog::error("found damaged data in directory={:?}: {}", database->GetName(), error.message);
    if (const std::optional<LiveFile> table = find_named_table(*database, error.message)) {
      // The shard's thread reads the current state, and background jobs read snapshots.
      const auto timeout =
          snapshot_intervals_ == nullptr ? std::optional(kCompactionTimeout) : std::nullopt;
      if (!shared_.damaged_files_.verify_file(*database, *table, timeout).error_message.empty()) {
        // A table of level 0 without a readable index fails the scans beyond its keys too.
        shared_.damage_.add_unreadable_interval({std::string(key), key < table->interval.end
                                                                       ? table->interval.end
                                                                       : std::string(kKeyLimit)});
      }
      return std::nullopt;
    }
    const std::scoped_lock lock(shared_.diagnosis_mutex_);
    const auto read_token = shared_.damaged_files_.begin_cached_read();
    std::optional<std::string> damaged_key = find_unreadable_value(*database, options_, key);
    if (!damaged_key) {
      return std::nullopt;
    }
    // A snapshot's value may have been overwritten since.
    if (std::string value; is_damage(database->Get({}, *damaged_key, &value))) {
      shared_.damage_.add_unreadable_interval(make_single_key_interval(*damaged_key));
    } else if (snapshot_intervals_ != nullptr) {
      snapshot_intervals_->add_interval(make_single_key_interval(*damaged_key));
    }
    return damaged_key;
  }

  void drop_cached_records() override {
    shared_.damaged_files_.drop_cached_blocks(*acquire_handle());
  }

 private:
  [[nodiscard]] std::shared_ptr<const void> begin_read() const {
    return options_.fill_cache ? shared_.damaged_files_.begin_cached_read() : nullptr;
  }

  // A snapshot of an earlier database reads nothing. All its keys count as damaged by then.
  [[nodiscard]] std::shared_ptr<rocksdb::DB> acquire_handle() const {
    std::shared_ptr<rocksdb::DB> database = shared_.acquire_handle();
    const std::scoped_lock lock(shared_.mutex_);
    return snapshot_intervals_ == nullptr || shared_.snapshot_readers_.contains(this) ? database
                                                                                      : nullptr;
  }

  SharedDatabase& shared_;
  std::shared_ptr<KeyIntervalSet> snapshot_intervals_;
  rocksdb::ReadOptions options_;
};

void SharedDatabase::set_database(std::unique_ptr<rocksdb::DB> database) {
  const std::scoped_lock lock(mutex_);
  database_ = std::move(database);
}

void SharedDatabase::close_database() {
  std::unique_lock lock(mutex_);
  damage_.invalidate_snapshots();
  const std::unique_ptr<rocksdb::DB> database = std::move(database_);
  std::vector<const rocksdb::Snapshot*> snapshots;
  for (const Reader* reader : std::exchange(snapshot_readers_, {})) {
    snapshots.push_back(reader->get_snapshot());
  }
  handle_released_.wait(lock, [this] { return handle_count_ == 0; });
  lock.unlock();
  for (const rocksdb::Snapshot* snapshot : snapshots) {
    database->ReleaseSnapshot(snapshot);
  }
}

std::shared_ptr<rocksdb::DB> SharedDatabase::acquire_handle() {
  const std::scoped_lock lock(mutex_);
  if (database_ == nullptr) {
    return nullptr;
  }
  ++handle_count_;
  return {database_.get(), [this](rocksdb::DB*) {
            const std::scoped_lock release_lock(mutex_);
            --handle_count_;
            handle_released_.notify_all();
          }};
}

VerifyingReader SharedDatabase::create_reader() {
  return {std::make_unique<Reader>(*this, nullptr), damage_, damage_.get_intervals()};
}

std::shared_ptr<const KeyValueReader> SharedDatabase::create_snapshot() {
  const std::shared_ptr<KeyIntervalSet> intervals = damage_.create_snapshot_intervals();
  return std::make_shared<VerifyingReader>(std::make_unique<Reader>(*this, intervals), damage_,
                                           intervals);
}

void SharedDatabase::wait_for_snapshot_scans() const {
  const uint64_t generation = scan_generation_;
  while (snapshot_scan_count_ != 0 && scan_generation_ == generation) {
    std::this_thread::sleep_for(kScanPollInterval);
  }
}

}  // namespace epochfs::storage
