#include "storage/page_cache.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/value_compression.h"

namespace epochfs::storage {
namespace {

// The first byte of a physical key.
constexpr char kPageTag = 1;
constexpr char kUnboundedPageTag = 2;
constexpr char kExternalValueTag = 3;

// The memory of the index and of allocations, for each page.
constexpr uint64_t kPageOverheadBytes = sizeof(CachedPage) + 128;

// Returns the upper bound of the keys that have the first byte of `key`.
std::string get_prefix_upper_bound(std::string_view key) {
  const auto first_byte = static_cast<uint8_t>(key.front());
  return first_byte == UINT8_MAX ? "" : std::string(1, static_cast<char>(first_byte + 1));
}

}  // namespace

std::string get_page_key(std::string_view upper_bound) {
  return std::string(1, upper_bound.empty() ? kUnboundedPageTag : kPageTag).append(upper_bound);
}

std::string get_external_value_key(std::string_view key) {
  return std::string(1, kExternalValueTag).append(key);
}

CachedPage& PageCache::get_page(std::string_view key, size_t read_count, std::string_view end) {
  CHECK(!key.empty());
  CachedPage* page = find_cached_page(key);
  if (page == nullptr) {
    evict_pages();
    read_pages(key, read_count, end);
    page = find_cached_page(key);
    CHECK(page != nullptr);
  }
  if (page->pin_count_ == 0) {
    unpinned_pages_.splice(unpinned_pages_.begin(), unpinned_pages_, page->list_position_);
  }
  return *page;
}

CachedPage* PageCache::split_page(CachedPage& page, size_t min_offset) {
  std::optional<RecordPage> lower_part = page.records.split_lower_part(min_offset);
  if (!lower_part) {
    return nullptr;
  }
  const std::string lower_bound = std::exchange(
      page.known_lower_bound, std::string(page.records.get_record(RecordPage::kFirstOffset)->key));
  return &insert_page(lower_bound, page.known_lower_bound, std::move(*lower_part));
}

void PageCache::pin_page(CachedPage& page) {
  if (page.pin_count_++ == 0) {
    pinned_pages_.splice(pinned_pages_.begin(), unpinned_pages_, page.list_position_);
  }
}

void PageCache::unpin_page(CachedPage& page) {
  update_charge(page);
  if (--page.pin_count_ == 0) {
    unpinned_pages_.splice(unpinned_pages_.begin(), pinned_pages_, page.list_position_);
  }
}

void PageCache::evict_pages() {
  while (charged_bytes_ > capacity_bytes_ && !unpinned_pages_.empty()) {
    const CachedPage& page = unpinned_pages_.back();
    charged_bytes_ -= page.charged_bytes_;
    pages_by_upper_bound_.erase(page.upper_bound);
    unpinned_pages_.pop_back();
    last_page_ = nullptr;
  }
}

CachedPage* PageCache::find_cached_page(std::string_view key) {
  if (last_page_ != nullptr && key >= last_page_->known_lower_bound &&
      UpperBoundLess()(key, last_page_->upper_bound)) {
    return last_page_;
  }
  const auto entry = pages_by_upper_bound_.upper_bound(key);
  if (entry == pages_by_upper_bound_.end() || key < entry->second->known_lower_bound) {
    return nullptr;
  }
  last_page_ = entry->second;
  return last_page_;
}

// The store is current for the pages before the next cached one, because changed pages are pinned.
void PageCache::read_pages(std::string_view key, size_t read_count, std::string_view end) {
  const std::string prefix_bound = get_prefix_upper_bound(key);
  const auto next_entry = pages_by_upper_bound_.upper_bound(key);
  const bool has_next_page = next_entry != pages_by_upper_bound_.end() &&
                             !UpperBoundLess()(prefix_bound, next_entry->first);
  const std::string end_page_key =
      has_next_page ? get_page_key(next_entry->first) : get_page_key(prefix_bound) + '\0';

  std::string lower_bound(key);
  bool is_done = false;
  const auto insert_stored_page = [&](std::string_view page_key, std::string_view encoding) {
    const std::string_view upper_bound = page_key.substr(1);
    RecordPage records(decompress_value(encoding));
    if (const auto first_record = records.get_record(RecordPage::kFirstOffset)) {
      lower_bound = std::min<std::string_view>(lower_bound, first_record->key);
    }
    insert_page(lower_bound, upper_bound, std::move(records));
    lower_bound = upper_bound;
    is_done =
        --read_count == 0 || upper_bound == prefix_bound || !UpperBoundLess()(upper_bound, end);
    return !is_done;
  };
  store_.scan_range(get_page_key(key) + '\0', end_page_key, insert_stored_page);
  if (is_done) {
    return;
  }
  if (has_next_page) {
    std::string& next_lower_bound = next_entry->second->known_lower_bound;
    next_lower_bound = std::min(next_lower_bound, lower_bound);
  } else {
    insert_page(lower_bound, prefix_bound, RecordPage());
  }
}

CachedPage& PageCache::insert_page(std::string_view lower_bound, std::string_view upper_bound,
                                   RecordPage records) {
  CachedPage& page = unpinned_pages_.emplace_front();
  page.known_lower_bound = lower_bound;
  page.upper_bound = upper_bound;
  page.records = std::move(records);
  page.list_position_ = unpinned_pages_.begin();
  CHECK(pages_by_upper_bound_.emplace(page.upper_bound, &page).second);
  update_charge(page);
  return page;
}

void PageCache::update_charge(CachedPage& page) {
  charged_bytes_ -= page.charged_bytes_;
  page.charged_bytes_ = kPageOverheadBytes + page.upper_bound.size() +
                        page.known_lower_bound.size() + page.records.get_encoding().capacity();
  charged_bytes_ += page.charged_bytes_;
}

}  // namespace epochfs::storage
