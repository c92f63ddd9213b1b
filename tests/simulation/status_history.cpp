#include "simulation/status_history.h"

#include <algorithm>
#include <string_view>

#include "simulation/violation.h"

namespace epochfs {
namespace {

using Change = StatusHistory::Change;

constexpr std::array<std::string_view, StatusHistory::kCountFieldCount> kCountNames = {
    "size_bytes", "entry_count", "subdirectory_count"};
constexpr std::array<std::string_view, StatusHistory::kTimeFieldCount> kTimeNames = {
    "access_time_ns", "modification_time_ns", "change_time_ns"};

StatusHistory::Version get_version(const proto::Status& status) {
  return {status.version().session_id(), status.version().sequence()};
}

// Session 0 creates the root before the first event.
bool is_before(const Change& first, const Change& second) {
  return &first != &second && second.version.first != 0 &&
         first.visible_index <= second.start_index;
}

}  // namespace

Change& StatusHistory::find_or_add_change(const Change& change, bool is_last) {
  if (changes_.empty() || changes_.back().version != change.version) {
    if (is_last) {
      mark_visible(change.start_index);
    }
    changes_.push_back(change);
  }
  return changes_.back();
}

void StatusHistory::mark_visible(size_t index) {
  for (Change& change : changes_) {
    change.visible_index = std::min(change.visible_index, index);
  }
}

Result<void> StatusHistory::check_read(const proto::Status& status, size_t start_index,
                                       size_t end_index) {
  const Version version = get_version(status);
  const auto last = std::ranges::find(changes_, version, &Change::version);
  if (last == changes_.end()) {
    return make_violation("no change has session_id={} and sequence={}", version.first,
                          version.second);
  }
  for (const Change& change : changes_) {
    if (change.visible_index < start_index && is_before(*last, change)) {
      return make_violation("the status lacks the earlier change of session_id={}, sequence={}",
                            change.version.first, change.version.second);
    }
  }
  last->start_index = std::max(last->start_index + 1, start_index) - 1;
  RETURN_IF_ERROR(check_count(*last, kSizeBytes, status.size_bytes()));
  RETURN_IF_ERROR(check_count(*last, kEntryCount, status.entry_count()));
  RETURN_IF_ERROR(check_count(*last, kSubdirectoryCount, status.subdirectory_count()));
  for (const auto& [field, time_ns] : {std::pair(kAccessTime, status.access_time_ns()),
                                       std::pair(kModificationTime, status.modification_time_ns()),
                                       std::pair(kChangeTime, status.change_time_ns())}) {
    RETURN_IF_ERROR(check_time(*last, field, time_ns));
    last->times.at(field) = {time_ns, time_ns};
  }
  last->visible_index = std::min(last->visible_index, end_index);
  return {};
}

Result<void> StatusHistory::check_orphan_read(proto::Status status, size_t start_index,
                                              size_t end_index) {
  if (std::ranges::count(changes_, get_version(status), &Change::version) == 0) {
    for (const Change& change : changes_) {
      status.mutable_version()->set_session_id(change.version.first);
      status.mutable_version()->set_sequence(change.version.second);
      if (StatusHistory(*this).check_read(status, start_index, end_index)) {
        return {};
      }
    }
  }
  return check_read(status, start_index, end_index);
}

Result<void> StatusHistory::check_count(const Change& last, CountField field,
                                        uint64_t count) const {
  int64_t min_count = 0;
  int64_t max_count = 0;
  for (const Change& change : changes_) {
    const int64_t delta = change.count_deltas.at(field);
    if (&change == &last || is_before(change, last)) {
      min_count += delta;
      max_count += delta;
    } else if (!is_before(last, change)) {
      (delta < 0 ? min_count : max_count) += delta;
    }
  }
  if (std::cmp_less(count, min_count) || std::cmp_greater(count, max_count)) {
    return make_violation("expected {} from {} to {}, got {}", kCountNames.at(field), min_count,
                          max_count, count);
  }
  return {};
}

Result<void> StatusHistory::check_time(const Change& last, TimeField field, int64_t time_ns) const {
  const auto is_overwritten = [&](const Change& candidate) {
    return std::ranges::any_of(changes_, [&](const Change& other) {
      return other.times.at(field) &&
             (&other == &last || (is_before(candidate, other) && is_before(other, last)));
    });
  };
  const auto is_source = [&](const Change& change) {
    const std::optional<TimeRange>& range = change.times.at(field);
    return range && range->min_time_ns <= time_ns && time_ns <= range->max_time_ns &&
           (&change == &last || (!is_before(last, change) && !is_overwritten(change)));
  };
  if (!is_source(last) && std::none_of(changes_.rbegin(), changes_.rend(), is_source)) {
    return make_violation("{}={} is outdated, or was never set", kTimeNames.at(field), time_ns);
  }
  return {};
}

}  // namespace epochfs
