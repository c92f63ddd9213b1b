#include "storage/verifying_reader.h"

#include <algorithm>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

// Each failure at one key reveals one damaged file, and few files can hold that key.
constexpr int kMaxFailureCount = 100;

}  // namespace

std::optional<std::string> VerifyingReader::get_value(std::string_view key) const {
  Result<std::optional<std::string>> value = read_value(key);
  if (!value) {
    damage_.fail_read(key);
  }
  return std::move(*value);
}

void VerifyingReader::scan_range(std::string_view begin, std::string_view end,
                                 const KeyValueVisitor& visitor) const {
  if (const std::optional<KeyInterval> interval = scan_until_damage(begin, end, visitor)) {
    damage_.fail_read(interval->begin);
  }
}

// Another thread may drop damaged records at any time, but first adds their interval. A result
// therefore counts only if the generation of the intervals has not changed during its read.
Result<std::optional<std::string>> VerifyingReader::read_value(std::string_view key) const {
  for (int failure_count = 0;;) {
    const uint64_t generation = intervals_->get_generation();
    if (const auto interval = intervals_->find_overlap(key, {});
        interval && interval->contains_key(key)) {
      return make_error(
          damage_.is_unrepairable(*interval) ? kDamageErrorCode : kRepairPendingErrorCode,
          "the value of key={:?} is damaged", key);
    }
    Result<std::optional<std::string>> value = raw_reader_->read_value(key);
    if (!value) {
      handle_failed_read(key, value.error(), ++failure_count);
    } else if (generation == intervals_->get_generation()) {
      return value;
    }
  }
}

std::optional<KeyInterval> VerifyingReader::scan_until_damage(
    std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const {
  std::string next_key(begin);
  for (int failure_count = 0;;) {
    const uint64_t generation = intervals_->get_generation();
    std::optional<KeyInterval> interval = intervals_->find_overlap(next_key, end);
    if (interval && interval->begin <= next_key) {
      return KeyInterval{next_key, interval->end};
    }
    bool is_stopped = false;
    const auto visit_record = [&](std::string_view key, std::string_view value) {
      if (generation != intervals_->get_generation()) {
        return false;
      }
      failure_count = 0;
      next_key.assign(key).push_back('\0');
      is_stopped = !visitor(key, value);
      return !is_stopped;
    };
    const Result<void> result = raw_reader_->scan_range(
        std::string(next_key), interval ? interval->begin : end, std::ref(visit_record));
    // No damage can be recorded beyond the last key, but a damaged file may fail that scan too.
    if (is_stopped || (!result && next_key >= kKeyLimit)) {
      return std::nullopt;
    }
    if (!result) {
      handle_failed_read(next_key, result.error(), ++failure_count);
    } else if (generation == intervals_->get_generation()) {
      return interval;
    }
  }
}

void VerifyingReader::handle_failed_read(std::string_view key, const Error& error,
                                         int failure_count) const {
  if (failure_count < kMaxFailureCount) {
    raw_reader_->record_damage(key, error);
    return;
  }
  damage_.require_replacement();
  damage_.add_interval({std::string(key), std::string(kKeyLimit)});
}

}  // namespace epochfs::storage
