#pragma once

#include <utility>

#include "storage/record_store.h"

namespace epochfs::storage {

// The base of a decorator. Passes each call to `records`, which must outlive it.
class ForwardingRecordStore : public RecordStore {
 public:
  explicit ForwardingRecordStore(RecordStore& records) : next_(records) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    return next_.get_value(key);
  }
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override {
    return next_.read_value(key);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override {
    next_.scan_range(begin, end, visitor);
  }
  void scan_keys(std::string_view begin, std::string_view end,
                 const std::function<bool(std::string_view key)>& visitor) const override {
    next_.scan_keys(begin, end, visitor);
  }
  void put_record(std::string_view key, std::string value) override {
    next_.put_record(key, std::move(value));
  }
  void erase_record(std::string_view key) override { next_.erase_record(key); }
  [[nodiscard]] uint64_t get_pending_bytes() const override { return next_.get_pending_bytes(); }
  [[nodiscard]] proto::WriteBatch take_write_batch() override { return next_.take_write_batch(); }
  void mark_batch_applied() override { next_.mark_batch_applied(); }

 private:
  RecordStore& next_;
};

}  // namespace epochfs::storage
