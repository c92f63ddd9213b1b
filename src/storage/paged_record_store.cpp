#include "storage/paged_record_store.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "base/check.h"
#include "storage/page_cache.h"
#include "storage/value_compression.h"

namespace epochfs::storage {
namespace {

// A scan reads twice as many pages after each page that it visits, up to this count.
constexpr size_t kMaxReadAheadPageCount = 64;
// Estimate of the framing of one physical write.
constexpr uint64_t kWriteOverheadBytes = 16;

class PagedRecordStore final : public RecordStore {
 public:
  PagedRecordStore(const KeyValueReader& store, uint64_t cache_bytes, PageLayout layout)
      : store_(store), layout_(layout), cache_(store, cache_bytes) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    const RecordPage& records = cache_.get_page(key).records;
    const auto record = records.match_record(records.find_offset(key), key);
    if (!record) {
      return std::nullopt;
    }
    return record->inline_value ? std::string(*record->inline_value) : read_external_value(key);
  }

  // Only damage of an external value is an error. A damaged page is handled as in get_value.
  [[nodiscard]] Result<std::optional<std::string>> read_value(std::string_view key) const override {
    const RecordPage& records = cache_.get_page(key).records;
    const auto record = records.match_record(records.find_offset(key), key);
    if (!record || record->inline_value || external_values_.contains(key)) {
      return get_value(key);
    }
    ASSIGN_OR_RETURN(const std::optional<std::string> value,
                     store_.read_value(get_external_value_key(key)));
    CHECK(value.has_value(), "the external value of key={:?} is missing", key);
    return decompress_value(*value);
  }

  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override {
    scan_pages(begin, end, [&](const auto& record) {
      return record.inline_value ? visitor(record.key, *record.inline_value)
                                 : visitor(record.key, read_external_value(record.key));
    });
  }

  void scan_keys(std::string_view begin, std::string_view end,
                 const std::function<bool(std::string_view key)>& visitor) const override {
    scan_pages(begin, end, [&](const auto& record) { return visitor(record.key); });
  }

  void put_record(std::string_view key, std::string value) override {
    CachedPage& page = cache_.get_page(key);
    const size_t offset = page.records.find_offset(key);
    mark_page_dirty(page);
    pending_bytes_ -= page.records.get_encoding().size();
    if (value.size() > layout_.max_inline_value_bytes) {
      page.records.put_record(offset, key, std::nullopt);
      change_external_value(key, std::move(value));
    } else {
      const auto old_record = page.records.match_record(offset, key);
      if (old_record && !old_record->inline_value) {
        change_external_value(key, std::nullopt);
      }
      page.records.put_record(offset, key, value);
    }
    split_oversized_page(page, offset);
    pending_bytes_ += page.records.get_encoding().size();
  }

  void erase_record(std::string_view key) override {
    CachedPage& page = cache_.get_page(key);
    const size_t offset = page.records.find_offset(key);
    const auto record = page.records.match_record(offset, key);
    if (!record) {
      return;
    }
    if (!record->inline_value) {
      change_external_value(key, std::nullopt);
    }
    mark_page_dirty(page);
    pending_bytes_ -= record->end_offset - offset;
    page.records.erase_record(offset, *record);
  }

  [[nodiscard]] uint64_t get_pending_bytes() const override { return pending_bytes_; }

  [[nodiscard]] proto::WriteBatch take_write_batch() override {
    proto::WriteBatch batch;
    for (CachedPage* page : pending_changes_.pages) {
      page->is_dirty = false;
      proto::KeyValueWrite& write = *batch.add_writes();
      write.set_key(get_page_key(page->upper_bound));
      if (!page->records.is_empty()) {
        write.set_value(compress_value(page->records.get_encoding()));
      }
    }
    for (const auto& entry : pending_changes_.external_values) {
      entry->second.is_dirty = false;
      proto::KeyValueWrite& write = *batch.add_writes();
      write.set_key(get_external_value_key(entry->first));
      if (const std::optional<std::string>& value = entry->second.value) {
        write.set_value(compress_value(*value));
      }
    }
    unapplied_changes_.push_back(std::exchange(pending_changes_, {}));
    pending_bytes_ = 0;
    return batch;
  }

  void mark_batch_applied() override {
    CHECK(!unapplied_changes_.empty());
    for (CachedPage* page : unapplied_changes_.front().pages) {
      cache_.unpin_page(*page);
    }
    for (const auto& entry : unapplied_changes_.front().external_values) {
      if (--entry->second.pin_count == 0) {
        external_values_.erase(entry);
      }
    }
    unapplied_changes_.pop_front();
    cache_.evict_pages();
  }

 private:
  // The latest state of an external value that the store has yet to apply.
  struct ExternalValue {
    std::optional<std::string> value;  // Absent if deleted.
    bool is_dirty = false;
    uint32_t pin_count = 0;
  };
  using ExternalValues = std::map<std::string, ExternalValue, std::less<>>;

  // What one batch writes. It holds one pin on each element.
  struct BatchChanges {
    std::vector<CachedPage*> pages;
    std::vector<ExternalValues::iterator> external_values;
  };

  template <typename Visitor>
  void scan_pages(std::string_view begin, std::string_view end, const Visitor& visitor) const {
    std::string key = begin.empty() ? std::string(1, '\0') : std::string(begin);
    size_t read_count = 1;
    while (!key.empty() && (end.empty() || key < end)) {
      CachedPage& page = cache_.get_page(key, read_count, end);
      cache_.pin_page(page);  // The visitor may read, and thereby evict.
      const absl::Cleanup unpin = [&] { cache_.unpin_page(page); };
      if (!scan_page(page.records, key, end, visitor)) {
        return;
      }
      key = page.upper_bound;
      read_count = std::min(2 * read_count, kMaxReadAheadPageCount);
    }
  }

  // Returns whether the scan continues in the next page.
  template <typename Visitor>
  [[nodiscard]] static bool scan_page(const RecordPage& records, std::string_view begin,
                                      std::string_view end, const Visitor& visitor) {
    for (auto record = records.get_record(records.find_offset(begin)); record;
         record = records.get_record(record->end_offset)) {
      if ((!end.empty() && record->key >= end) || !visitor(*record)) {
        return false;
      }
    }
    return true;
  }

  [[nodiscard]] std::string read_external_value(std::string_view key) const {
    const auto entry = external_values_.find(key);
    std::optional<std::string> value = entry != external_values_.end()
                                           ? entry->second.value
                                           : store_.get_value(get_external_value_key(key));
    CHECK(value.has_value(), "the external value of key={:?} is missing", key);
    return entry != external_values_.end() ? std::move(*value) : decompress_value(*value);
  }

  void change_external_value(std::string_view key, std::optional<std::string> value) {
    const auto entry = external_values_.try_emplace(std::string(key)).first;
    ExternalValue& external = entry->second;
    if (!std::exchange(external.is_dirty, true)) {
      ++external.pin_count;
      pending_changes_.external_values.push_back(entry);
      pending_bytes_ += kWriteOverheadBytes + key.size();
    } else if (external.value) {
      pending_bytes_ -= external.value->size();
    }
    pending_bytes_ += value ? value->size() : 0;
    external.value = std::move(value);
  }

  void mark_page_dirty(CachedPage& page) {
    if (!std::exchange(page.is_dirty, true)) {
      cache_.pin_page(page);
      pending_changes_.pages.push_back(&page);
      pending_bytes_ +=
          kWriteOverheadBytes + page.upper_bound.size() + page.records.get_encoding().size();
    }
  }

  // Splitting before the new record leaves full pages behind keys that ascend, as fresh ids do.
  void split_oversized_page(CachedPage& page, size_t record_offset) {
    if (page.records.get_encoding().size() > layout_.max_page_bytes) {
      if (CachedPage* lower_page = cache_.split_page(page, record_offset)) {
        mark_page_dirty(*lower_page);
      }
    }
  }

  const KeyValueReader& store_;
  const PageLayout layout_;
  mutable PageCache cache_;
  ExternalValues external_values_;
  BatchChanges pending_changes_;
  uint64_t pending_bytes_ = 0;
  std::deque<BatchChanges> unapplied_changes_;
};

}  // namespace

std::unique_ptr<RecordStore> make_paged_record_store(const KeyValueReader& store,
                                                     uint64_t cache_bytes, PageLayout layout) {
  return std::make_unique<PagedRecordStore>(store, cache_bytes, layout);
}

std::unique_ptr<RecordStore> make_record_store(const KeyValueReader& store, uint64_t cache_bytes) {
  return make_paged_record_store(store, cache_bytes, {});
}

}  // namespace epochfs::storage
