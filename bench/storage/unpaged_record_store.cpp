#include "unpaged_record_store.h"

#include <map>

namespace epochfs::storage {
namespace {

class UnpagedRecordStore final : public RecordStore {
 public:
  explicit UnpagedRecordStore(const KeyValueReader& store) : store_(store) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    const auto change = changes_.find(key);
    return change == changes_.end() ? store_.get_value(key) : change->second;
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override {
    store_.scan_range(begin, end, visitor);
  }
  void scan_keys(std::string_view begin, std::string_view end,
                 const std::function<bool(std::string_view key)>& visitor) const override {
    scan_range(begin, end, [&](std::string_view key, std::string_view) { return visitor(key); });
  }

  void put_record(std::string_view key, std::string value) override {
    pending_bytes_ += key.size() + value.size();
    changes_[std::string(key)] = std::move(value);
  }
  void erase_record(std::string_view key) override {
    pending_bytes_ += key.size();
    changes_[std::string(key)] = std::nullopt;
  }

  [[nodiscard]] uint64_t get_pending_bytes() const override { return pending_bytes_; }
  [[nodiscard]] proto::WriteBatch take_write_batch() override {
    proto::WriteBatch batch;
    for (auto& [key, value] : changes_) {
      proto::KeyValueWrite& write = *batch.add_writes();
      write.set_key(key);
      if (value) {
        write.set_value(std::move(*value));
      }
    }
    changes_.clear();
    pending_bytes_ = 0;
    return batch;
  }
  void mark_batch_applied() override {}

 private:
  const KeyValueReader& store_;
  std::map<std::string, std::optional<std::string>, std::less<>> changes_;
  uint64_t pending_bytes_ = 0;
};

}  // namespace

std::unique_ptr<RecordStore> make_unpaged_record_store(const KeyValueReader& store) {
  return std::make_unique<UnpagedRecordStore>(store);
}

}  // namespace epochfs::storage
