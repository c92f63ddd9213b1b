#include "storage/damage_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/probe.h"

namespace epochfs::storage {

int get_risk_level(proto::StoreOrigin origin) {
  switch (origin) {
    case proto::STORE_ORIGIN_LOG:
      return 0;
    case proto::STORE_ORIGIN_SUSPECT_COPY:
      return 2;
    case proto::STORE_ORIGIN_OLD_REPAIR:
      return 3;
    default:
      return 1;
  }
}

void KeyIntervalSet::add_interval(KeyInterval interval) {
  const std::scoped_lock lock(mutex_);
  for (auto other = begins_by_end_.upper_bound(interval.begin);
       other != begins_by_end_.end() && other->second < interval.end;
       other = begins_by_end_.erase(other)) {
    interval = {std::min(interval.begin, other->second), std::max(interval.end, other->first)};
  }
  begins_by_end_.emplace(std::move(interval.end), std::move(interval.begin));
  interval_count_ = begins_by_end_.size();
  ++generation_;
}

void KeyIntervalSet::remove_interval(const KeyInterval& interval) {
  const std::scoped_lock lock(mutex_);
  auto other = begins_by_end_.upper_bound(interval.begin);
  while (other != begins_by_end_.end() && other->second < interval.end) {
    if (other->second < interval.begin) {
      begins_by_end_.emplace(interval.begin, other->second);
    }
    if (other->first > interval.end) {
      other->second = interval.end;
    } else {
      other = begins_by_end_.erase(other);
    }
  }
  interval_count_ = begins_by_end_.size();
}

std::optional<KeyInterval> KeyIntervalSet::find_overlap(std::string_view begin,
                                                        std::string_view end) const {
  if (interval_count_ == 0 || (!end.empty() && begin >= end)) {
    return std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  const auto found = begins_by_end_.upper_bound(begin);
  if (found == begins_by_end_.end() || (!end.empty() && found->second >= end)) {
    return std::nullopt;
  }
  return KeyInterval{found->second, found->first};
}

std::vector<KeyInterval> KeyIntervalSet::list_intervals() const {
  const std::scoped_lock lock(mutex_);
  std::vector<KeyInterval> intervals;
  intervals.reserve(begins_by_end_.size());
  for (const auto& [end, begin] : begins_by_end_) {
    intervals.push_back({begin, end});
  }
  return intervals;
}

DamageRegistry::DamageRegistry(const proto::DamageRecord& record, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      required_key_(record.required_key()),
      has_unexplained_damage_(record.needs_replacement() && !record.is_replacement_conditional()),
      has_unusable_file_(record.is_replacement_conditional()),
      has_damaged_file_(!record.damaged_file_names().empty()),
      needs_scrub_(record.needs_scrub()),
      damaged_file_names_(record.damaged_file_names().begin(), record.damaged_file_names().end()) {
  for (const proto::KeyInterval& interval : record.intervals()) {
    intervals_->add_interval(decode_key_interval(interval));
    wrong_intervals_.add_interval(decode_key_interval(interval));
  }
  for (const proto::KeyInterval& interval : record.unreadable_intervals()) {
    wrong_intervals_.remove_interval(decode_key_interval(interval));
  }
  // A restart by the operator lets the replica try to serve again.
  if (!required_key_.empty()) {
    callbacks_.store_record(encode_record());
  }
}

std::shared_ptr<KeyIntervalSet> DamageRegistry::create_snapshot_intervals() {
  const std::scoped_lock lock(mutex_);
  auto intervals = std::make_shared<KeyIntervalSet>();
  for (KeyInterval& interval : intervals_->list_intervals()) {
    intervals->add_interval(std::move(interval));
  }
  std::erase_if(snapshot_intervals_, [](const auto& pointer) { return pointer.expired(); });
  snapshot_intervals_.push_back(intervals);
  return intervals;
}

void DamageRegistry::invalidate_snapshots() {
  const std::scoped_lock lock(mutex_);
  add_to_snapshots({"", std::string(kKeyLimit)});
}

void DamageRegistry::add_interval(const KeyInterval& interval) {
  PROBE("storage.damage_recorded");
  const std::scoped_lock lock(mutex_);
  wrong_intervals_.add_interval(interval);
  intervals_->add_interval(interval);
  add_to_snapshots(interval);
  callbacks_.store_record(encode_record());
}

void DamageRegistry::add_unreadable_interval(const KeyInterval& interval) {
  PROBE("storage.damage_recorded");
  const std::scoped_lock lock(mutex_);
  intervals_->add_interval(interval);
  add_to_snapshots(interval);
  callbacks_.store_record(encode_record());
}

std::vector<KeyInterval> DamageRegistry::list_unreadable_intervals() const {
  std::vector<KeyInterval> intervals = intervals_->list_intervals();
  std::erase_if(intervals,
                [this](const KeyInterval& interval) { return has_wrong_values(interval); });
  return intervals;
}

void DamageRegistry::remove_interval(const KeyInterval& interval, uint64_t generation) {
  const std::scoped_lock lock(mutex_);
  if (generation != intervals_->get_generation()) {
    return;
  }
  intervals_->remove_interval(interval);
  wrong_intervals_.remove_interval(interval);
  unrepairable_begins_.erase(interval.begin);
  callbacks_.store_record(encode_record());
}

void DamageRegistry::remove_keys(const std::vector<std::string>& keys) {
  const std::scoped_lock lock(mutex_);
  for (const std::string& key : keys) {
    intervals_->remove_interval(make_single_key_interval(key));
    wrong_intervals_.remove_interval(make_single_key_interval(key));
    unrepairable_begins_.erase(key);
  }
  callbacks_.store_record(encode_record());
}

void DamageRegistry::clear_damage() {
  const std::scoped_lock lock(mutex_);
  intervals_->remove_interval({"", std::string(kKeyLimit)});
  wrong_intervals_.remove_interval({"", std::string(kKeyLimit)});
  unrepairable_begins_.clear();
  damaged_file_names_.clear();
  has_damaged_file_ = false;
  has_unusable_file_ = false;
  has_unexplained_damage_ = false;
  needs_scrub_ = false;
  origin_ = proto::STORE_ORIGIN_UNKNOWN;
  callbacks_.store_record(encode_record());
}

bool DamageRegistry::has_damage() const {
  return intervals_->get_interval_count() != 0 || has_damaged_file_ || needs_replacement() ||
         needs_scrub_;
}

void DamageRegistry::mark_unrepairable(const std::string& begin) {
  const std::scoped_lock lock(mutex_);
  unrepairable_begins_.insert(begin);
}

bool DamageRegistry::is_unrepairable(const KeyInterval& interval) const {
  const std::scoped_lock lock(mutex_);
  return unrepairable_begins_.contains(interval.begin);
}

void DamageRegistry::set_damaged_files(std::set<std::string> names, bool has_unusable_file,
                                       const std::vector<KeyInterval>& unreadable_intervals) {
  const std::scoped_lock lock(mutex_);
  if (names == damaged_file_names_ && has_unusable_file == has_unusable_file_ &&
      unreadable_intervals.empty()) {
    return;
  }
  for (const KeyInterval& interval : unreadable_intervals) {
    intervals_->add_interval(interval);
    add_to_snapshots(interval);
  }
  damaged_file_names_ = std::move(names);
  has_damaged_file_ = !damaged_file_names_.empty();
  has_unusable_file_ = has_unusable_file;
  callbacks_.store_record(encode_record());
}

void DamageRegistry::add_damaged_file(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  damaged_file_names_.insert(name);
  has_damaged_file_ = true;
  callbacks_.store_record(encode_record());
}

std::set<std::string> DamageRegistry::list_damaged_files() const {
  const std::scoped_lock lock(mutex_);
  return damaged_file_names_;
}

void DamageRegistry::require_replacement() {
  const std::scoped_lock lock(mutex_);
  has_unexplained_damage_ = true;
  callbacks_.store_record(encode_record());
}

void DamageRegistry::set_needs_scrub(bool needs_scrub) {
  const std::scoped_lock lock(mutex_);
  if (needs_scrub_.exchange(needs_scrub) != needs_scrub) {
    callbacks_.store_record(encode_record());
  }
}

void DamageRegistry::fail_read(std::string_view key) {
  PROBE("storage.required_key_damaged");
  // The lock keeps other threads from replacing the record before the restart.
  const std::scoped_lock lock(mutex_);
  proto::DamageRecord record = encode_record();
  record.set_required_key(std::string(key));
  callbacks_.store_record(record);
  restart_process(fmt::format("a read needs the damaged key={:?}", key));
}

bool DamageRegistry::lacks_required_key() const {
  return !required_key_.empty() && intervals_->find_overlap(required_key_, required_key_ + '\0');
}

void DamageRegistry::restart_process(std::string_view reason) const {
  spdlog::error("the store cannot continue: {}", reason);
  callbacks_.restart_process();
  std::abort();
}

proto::DamageRecord DamageRegistry::encode_record() const {
  proto::DamageRecord record;
  for (const KeyInterval& interval : intervals_->list_intervals()) {
    *record.add_intervals() = encode_key_interval(interval);
  }
  for (const KeyInterval& interval : list_unreadable_intervals()) {
    *record.add_unreadable_intervals() = encode_key_interval(interval);
  }
  record.mutable_damaged_file_names()->Add(damaged_file_names_.begin(), damaged_file_names_.end());
  record.set_needs_replacement(needs_replacement());
  record.set_is_replacement_conditional(has_unusable_file_ && !has_unexplained_damage_);
  record.set_needs_scrub(needs_scrub_);
  return record;
}

void DamageRegistry::add_to_snapshots(const KeyInterval& interval) {
  for (const std::weak_ptr<KeyIntervalSet>& pointer : snapshot_intervals_) {
    if (const std::shared_ptr<KeyIntervalSet> intervals = pointer.lock()) {
      intervals->add_interval(interval);
    }
  }
}

}  // namespace epochfs::storage
