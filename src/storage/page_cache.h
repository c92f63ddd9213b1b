#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <string>
#include <string_view>

#include "storage/key_value_store.h"
#include "storage/record_page.h"

namespace epochfs::storage {

// Returns the physical key of the page with `upper_bound`.
[[nodiscard]] std::string get_page_key(std::string_view upper_bound);
// Returns the physical key of a value that is stored outside its page.
[[nodiscard]] std::string get_external_value_key(std::string_view key);

// A page is stored under its exclusive upper bound, and covers all keys down to the bound of the
// previous page. One forward seek therefore finds the page of a key, and deleting an empty page
// needs no change to its neighbors. No page spans two values of the first key byte.
struct CachedPage {
  // The empty string is above every key.
  std::string upper_bound;
  // The page is known to cover the keys from here on. It may cover lower ones too.
  std::string known_lower_bound;
  RecordPage records;
  bool is_dirty = false;  // Changed since the last write batch.

 private:
  friend class PageCache;

  uint32_t pin_count_ = 0;
  uint64_t charged_bytes_ = 0;
  std::list<CachedPage>::iterator list_position_;
};

// Maps every key to its page. A page that differs from the store must be pinned. Other pages are
// evicted, least recently used first, by get_page and evict_pages.
class PageCache {
 public:
  PageCache(const KeyValueReader& store, uint64_t capacity_bytes)
      : store_(store), capacity_bytes_(capacity_bytes) {}

  // Returns the page that covers `key`, which is not empty.
  [[nodiscard]] CachedPage& get_page(std::string_view key) { return get_page(key, 1, {}); }
  // On a miss, reads up to `read_count` pages with keys before `end`. An empty `end` is unbounded.
  [[nodiscard]] CachedPage& get_page(std::string_view key, size_t read_count, std::string_view end);
  // Returns a new page with the lower part of the pinned `page`, or null if it has one record. See
  // RecordPage::split_lower_part.
  [[nodiscard]] CachedPage* split_page(CachedPage& page, size_t min_offset);

  void pin_page(CachedPage& page);
  void unpin_page(CachedPage& page);
  void evict_pages();

 private:
  struct UpperBoundLess {
    bool operator()(std::string_view left, std::string_view right) const {
      return !left.empty() && (right.empty() || left < right);
    }
  };

  [[nodiscard]] CachedPage* find_cached_page(std::string_view key);
  void read_pages(std::string_view key, size_t read_count, std::string_view end);
  CachedPage& insert_page(std::string_view lower_bound, std::string_view upper_bound,
                          RecordPage records);
  void update_charge(CachedPage& page);

  const KeyValueReader& store_;
  const uint64_t capacity_bytes_;
  uint64_t charged_bytes_ = 0;
  std::list<CachedPage> pinned_pages_;
  std::list<CachedPage> unpinned_pages_;  // The most recently used is first.
  std::map<std::string_view, CachedPage*, UpperBoundLess> pages_by_upper_bound_;
  CachedPage* last_page_ = nullptr;  // Consecutive accesses mostly go to one page.
};

}  // namespace epochfs::storage
