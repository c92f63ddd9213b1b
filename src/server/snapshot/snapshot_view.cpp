#include "server/snapshot/snapshot_view.h"

#include <algorithm>
#include <map>

#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

// Each round of a scan reads twice as many undo records of each snapshot, up to this count.
constexpr size_t kMaxRoundRecordCount = 256;

}  // namespace

std::optional<std::string> SnapshotView::get_value(std::string_view key) const {
  if (!is_versioned_key(key)) {
    return records_.get_value(key);
  }
  return is_inode_key(key) || has_owner(key) ? find_version(key) : std::nullopt;
}

Result<std::optional<std::string>> SnapshotView::read_value(std::string_view key) const {
  return is_versioned_key(key) ? get_value(key) : records_.read_value(key);
}

void SnapshotView::scan_range(std::string_view begin, std::string_view end,
                              const storage::KeyValueVisitor& visitor) const {
  if (!is_versioned_key(begin) || numbers_.empty()) {
    records_.scan_range(begin, end, visitor);
    return;
  }
  scan_versions(std::string(begin), end, [&](std::string_view key, std::string_view value) {
    return !has_owner(key) || visitor(key, value);
  });
}

void SnapshotView::scan_keys(std::string_view begin, std::string_view end,
                             const std::function<bool(std::string_view key)>& visitor) const {
  if (is_versioned_key(begin)) {
    scan_range(begin, end, [&](std::string_view key, std::string_view) { return visitor(key); });
  } else {
    records_.scan_keys(begin, end, visitor);
  }
}

void SnapshotView::put_record(std::string_view key, std::string /*value*/) { erase_record(key); }

void SnapshotView::erase_record(std::string_view key) {
  CHECK(false, "key={:?} is written through a snapshot", key);
}

std::optional<std::string> SnapshotView::find_version(std::string_view key) const {
  for (const SnapshotNumber number : numbers_) {
    if (std::optional<std::string> value = records_.get_value(encode_undo_key(number, key))) {
      return value->empty() ? std::nullopt : std::move(value);
    }
  }
  return records_.get_value(key);
}

// Each round collects the undo records below `round_end`, and merges the live records with them.
void SnapshotView::scan_versions(std::string begin, std::string_view end,
                                 const storage::KeyValueVisitor& visitor) const {
  bool is_continued = true;
  for (size_t limit = 2; is_continued && begin < end;
       limit = std::min(2 * limit, kMaxRoundRecordCount)) {
    std::string round_end(end);
    std::map<std::string, std::string> versions;
    for (const SnapshotNumber number : numbers_) {
      size_t count = 0;
      records_.scan_range(encode_undo_key(number, begin), encode_undo_key(number, round_end),
                          [&](std::string_view undo_key, std::string_view value) {
                            if (++count > limit) {
                              round_end = get_original_key(undo_key);
                              return false;
                            }
                            versions.try_emplace(std::string(get_original_key(undo_key)), value);
                            return true;
                          });
    }
    auto version = versions.begin();
    const auto visit_versions_before = [&](std::string_view key) {
      for (; is_continued && version != versions.end() && version->first < key; ++version) {
        is_continued = version->second.empty() || visitor(version->first, version->second);
      }
    };
    records_.scan_range(begin, round_end, [&](std::string_view key, std::string_view value) {
      visit_versions_before(key);
      if (is_continued && (version == versions.end() || version->first != key)) {
        is_continued = visitor(key, value);
      }
      return is_continued;
    });
    visit_versions_before(round_end);
    begin = std::move(round_end);
  }
}

bool SnapshotView::has_owner(std::string_view key) const {
  if (const InodeId inode_id = decode_owner_id(key); inode_id != last_owner_.first) {
    last_owner_ = {inode_id, find_version(encode_inode_key(inode_id)).has_value()};
  }
  return last_owner_.second;
}

}  // namespace epochfs::server
