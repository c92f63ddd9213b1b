#include "disk_cache/disk_cache.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/probe.h"
#include "storage/binary_struct.h"

namespace epochfs::disk_cache {
namespace {

// A segment is closed at this size, or at this fraction of either limit of the cache.
constexpr uint64_t kMaxSegmentBytes = 16 * kMiB;
constexpr uint64_t kMinSegmentCount = 16;
// Limit on what renames add to the index file of a segment, which a restart loads into memory.
constexpr uint64_t kMaxRenameBytes = 4 * kMiB;
// Queued records are written once they have this size, or after this delay.
constexpr uint64_t kWriteBytes = 512 * kKiB;
constexpr Duration kWriteDelay = std::chrono::milliseconds(100);
constexpr Duration kWriteRetryDelay = std::chrono::seconds(1);
constexpr Duration kSpaceCheckInterval = std::chrono::seconds(1);
// Each insertion examines this many locations, so about 1 in 16 lies in an evicted segment.
constexpr int kSweptLocationCount = 8;
constexpr size_t kMaxOpenFileCount = 128;

std::optional<std::string> find_unwritten_value(const std::vector<SegmentWrite>& writes,
                                                const ValueRead& read) {
  for (const SegmentWrite& write : writes) {
    if (write.segment_id == read.segment_id && read.offset >= write.data_offset &&
        read.offset < write.data_offset + write.data.size()) {
      return write.data.substr(read.offset - write.data_offset, read.size_bytes);
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::unique_ptr<DiskCache>> DiskCache::open_cache(Runtime& runtime,
                                                         DiskCacheOptions options) {
  ASSIGN_OR_RETURN(const uint64_t hash_seed,
                   SegmentFiles(options.path).bind_to_identity(options.identity));
  auto cache = std::make_unique<DiskCache>(runtime, std::move(options), hash_seed);
  for (const uint64_t segment_id : cache->files_.list_segment_ids()) {
    cache->load_segment(segment_id);
  }
  for (const uint64_t segment_id : std::exchange(cache->evicted_segment_ids_, {})) {
    cache->files_.remove_segment(segment_id);
  }
  return cache;
}

DiskCache::DiskCache(Runtime& runtime, DiskCacheOptions options, uint64_t hash_seed)
    : runtime_(runtime),
      options_(std::move(options)),
      files_(options_.path),
      hash_seed_(hash_seed) {}

void DiskCache::load_segment(uint64_t segment_id) {
  const std::vector<IndexEntry> entries = files_.read_index(segment_id);
  absl::flat_hash_set<uint32_t> offsets;
  std::vector<IndexEntry> current_entries;  // Latest first.
  std::copy_if(entries.rbegin(), entries.rend(), std::back_inserter(current_entries),
               [&](const IndexEntry& entry) { return offsets.insert(entry.offset).second; });
  const Segment& segment = segments_[segment_id] = {
      files_.get_data_bytes(segment_id), entries.size() * sizeof(IndexEntry), offsets.size()};
  open_segment_id_ = segment_id + 1;
  stored_bytes_ += segment.data_bytes + segment.index_bytes;
  record_count_ += segment.record_count;
  for (; !current_entries.empty(); current_entries.pop_back()) {
    add_entry(segment_id, current_entries.back(), Retention::kPersistent);
  }
  enforce_limits();
}

bool DiskCache::put_record(const RecordKey& key, std::string_view value, Retention retention) {
  const NameHash hash = hash_name(key.name);
  if (value.size() > kMaxValueBytes || !accepts_writes()) {
    PROBE("disk_cache.record_refused");
    ++loss_count_;
    index_.erase({hash.index_bits, key.index});
    return false;
  }
  Segment& segment = get_open_segment();
  SegmentWrite& write = get_queued_write(open_segment_id_);
  const IndexEntry entry{
      hash.index_bits, key.index, compute_value_checksum(value) ^ hash.get_key_checksum(key.index),
      static_cast<uint32_t>(segment.data_bytes), static_cast<uint32_t>(value.size())};
  // An empty value is padded, because the offset identifies a record in the index file.
  const std::string_view padded_value = value.empty() ? " " : value;
  write.data.append(padded_value);
  segment.data_bytes += padded_value.size();
  stored_bytes_ += padded_value.size();
  unwritten_bytes_ += padded_value.size();
  ++segment.record_count;
  ++record_count_;
  write_entry(open_segment_id_, entry, retention);
  schedule_writes();
  return true;
}

bool DiskCache::has_record(const RecordKey& key) const {
  return find_location({hash_name(key.name).index_bits, key.index}) != nullptr;
}

uint64_t DiskCache::get_value_bytes(const RecordKey& key) const {
  const Location* location = find_location({hash_name(key.name).index_bits, key.index});
  return location == nullptr ? 0 : location->size_bytes;
}

void DiskCache::read_records(std::vector<RecordKey> keys, ReadCallback on_read) {
  std::vector<ValueRead> reads;
  reads.reserve(keys.size());
  for (const RecordKey& key : keys) {
    reads.push_back(plan_read(key));
  }
  auto finish_reads = [this, keys = std::move(keys), on_read = std::move(on_read)](
                          std::optional<std::vector<ValueRead>> results) {
    std::vector<std::optional<std::string>> values(keys.size());
    for (size_t index = 0; results && index < keys.size(); ++index) {
      finish_read(keys[index], (*results)[index]);
      values[index] = std::move((*results)[index].value);
    }
    on_read(std::move(values));
  };
  read_queue_.read_values(std::move(reads), std::move(finish_reads));
}

std::optional<std::string> DiskCache::try_read_record(const RecordKey& key) {
  if (options_.synchronous_reads == SynchronousReads::kNone) {
    return std::nullopt;
  }
  ValueRead read = plan_read(key);
  if (!read.value) {
    // Opening a file may wait for the disk, so the first read of a segment is asynchronous.
    if (const auto& file = segments_.at(read.segment_id).data_file) {
      read.value = options_.synchronous_reads == SynchronousReads::kAll
                       ? file->read_range(read.offset, read.size_bytes).value_or("")
                       : file->read_resident_range(read.offset, read.size_bytes);
    }
  }
  if (!read.value || compute_value_checksum(*read.value) != read.expected_checksum) {
    return std::nullopt;
  }
  PROBE("disk_cache.synchronous_hit");
  finish_read(key, read);
  return std::move(read.value);
}

void DiskCache::retain_data_file(const ValueRead& read) {
  if (!read.data_file || std::exchange(segments_.at(read.segment_id).data_file, read.data_file)) {
    return;
  }
  readable_segment_ids_.push_back(read.segment_id);
  if (readable_segment_ids_.size() > kMaxOpenFileCount) {
    if (const auto oldest = segments_.find(readable_segment_ids_.front());
        oldest != segments_.end()) {
      oldest->second.data_file.reset();
    }
    readable_segment_ids_.pop_front();
  }
}

ValueRead DiskCache::plan_read(const RecordKey& key) const {
  const NameHash hash = hash_name(key.name);
  const Location* location = find_location({hash.index_bits, key.index});
  if (location == nullptr) {
    return {.expected_checksum = ~compute_value_checksum(""), .value = ""};  // Misses without I/O.
  }
  ValueRead read{get_segment_id(*location), location->offset, location->size_bytes,
                 location->checksum ^ hash.get_key_checksum(key.index)};
  read.value = find_unwritten_value(queued_writes_, read);
  if (!read.value && running_writes_) {
    read.value = find_unwritten_value(*running_writes_, read);
  }
  return read;
}

void DiskCache::finish_read(const RecordKey& key, const ValueRead& read) {
  const IndexKey index_key{hash_name(key.name).index_bits, key.index};
  const Location* location = find_location(index_key);
  if (location == nullptr || get_segment_id(*location) != read.segment_id ||
      location->offset != read.offset) {
    return;
  }
  if (!read.value) {
    PROBE("disk_cache.record_damaged");
    index_.erase(index_key);
    return;
  }
  PROBE("disk_cache.hit");
  retain_data_file(read);
  COUNT_METRIC("disk_cache_read_bytes_total", "Data served by the disk cache.", read.size_bytes);
  // A record that is used in the last quarter before its eviction moves to the open segment.
  const auto is_nearly_reached = [](uint64_t amount, uint64_t limit) {
    return amount >= limit - (limit / 4);
  };
  if (options_.renews_read_records &&
      is_nearly_reached(open_segment_id_ - read.segment_id, segments_.size()) &&
      (is_nearly_reached(stored_bytes_, options_.capacity_bytes) ||
       is_nearly_reached(record_count_, options_.max_record_count)) &&
      accepts_writes()) {
    put_record(key, *read.value,
               location->is_persistent != 0 ? Retention::kPersistent : Retention::kTemporary);
  }
}

void DiskCache::erase_records(const RecordName& name, uint64_t begin_index, uint64_t end_index) {
  const uint64_t name_hash = hash_name(name).index_bits;
  index_.erase(index_.lower_bound({name_hash, begin_index}),
               index_.lower_bound({name_hash, end_index}));
}

void DiskCache::rename_records(const RecordName& source, const RecordName& destination,
                               Retention retention) {
  const NameHash source_hash = hash_name(source);
  const auto first = index_.lower_bound({source_hash.index_bits, 0});
  if (first == index_.end() || first->first.first != source_hash.index_bits) {
    return;
  }
  const auto end = index_.upper_bound({source_hash.index_bits, UINT64_MAX});
  const std::vector<std::pair<IndexKey, Location>> records(first, end);
  index_.erase(first, end);
  const NameHash hash = hash_name(destination);
  for (const auto& [key, location] : records) {
    const uint64_t segment_id = get_segment_id(location);
    if (const auto segment = segments_.find(segment_id);
        segment != segments_.end() &&
        segment->second.index_bytes <
            (segment->second.record_count * sizeof(IndexEntry)) + kMaxRenameBytes) {
      const uint64_t index = key.second;
      write_entry(
          segment_id,
          {hash.index_bits, index,
           location.checksum ^ source_hash.get_key_checksum(index) ^ hash.get_key_checksum(index),
           static_cast<uint32_t>(location.offset), static_cast<uint32_t>(location.size_bytes)},
          retention);
    }
  }
  schedule_writes();
}

DiskCache::NameHash DiskCache::hash_name(const RecordName& name) const {
  const XXH128_hash_t hash = XXH3_128bits_withSeed(name.data(), sizeof(name), hash_seed_);
  return {hash.low64, hash.high64};
}

uint64_t DiskCache::get_segment_id(const Location& location) const {
  return open_segment_id_ -
         ((open_segment_id_ - location.segment_id_bits) % (uint64_t{1} << kSegmentIdBitCount));
}

const DiskCache::Location* DiskCache::find_location(const IndexKey& key) const {
  const auto element = index_.find(key);
  return element != index_.end() && segments_.contains(get_segment_id(element->second))
             ? &element->second
             : nullptr;
}

void DiskCache::write_entry(uint64_t segment_id, const IndexEntry& entry, Retention retention) {
  if (retention == Retention::kPersistent) {
    get_queued_write(segment_id).index_entries.append(storage::get_struct_bytes(entry));
    segments_.at(segment_id).index_bytes += sizeof(entry);
    stored_bytes_ += sizeof(entry);
  }
  add_entry(segment_id, entry, retention);
}

void DiskCache::add_entry(uint64_t segment_id, const IndexEntry& entry, Retention retention) {
  // A damaged offset or size is truncated, and the record then fails its checksum.
  Location& location = index_[{entry.name_hash, entry.index}];
  location.checksum = entry.checksum;
  location.segment_id_bits = segment_id;
  location.offset = entry.offset;
  location.size_bytes = entry.size_bytes;
  location.is_persistent = retention == Retention::kPersistent ? 1 : 0;
  erase_evicted_locations();
}

void DiskCache::erase_evicted_locations() {
  auto element = index_.lower_bound(next_swept_key_);
  for (int count = 0; count < kSweptLocationCount && element != index_.end(); ++count) {
    element = segments_.contains(get_segment_id(element->second)) ? std::next(element)
                                                                  : index_.erase(element);
  }
  next_swept_key_ = element == index_.end() ? IndexKey{} : element->first;
}

bool DiskCache::accepts_writes() const {
  return unwritten_bytes_ <= options_.write_queue_bytes && runtime_.get_time() >= write_retry_time_;
}

DiskCache::Segment& DiskCache::get_open_segment() {
  const Segment& segment = segments_[open_segment_id_];
  if (segment.data_bytes >= kMaxSegmentBytes ||
      segment.data_bytes > options_.capacity_bytes / kMinSegmentCount ||
      segment.record_count > options_.max_record_count / kMinSegmentCount) {
    ++open_segment_id_;
  }
  return segments_[open_segment_id_];
}

SegmentWrite& DiskCache::get_queued_write(uint64_t segment_id) {
  const auto latest =
      std::find_if(queued_writes_.rbegin(), queued_writes_.rend(),
                   [&](const SegmentWrite& write) { return write.segment_id == segment_id; });
  if (latest != queued_writes_.rend() && latest->data.size() < kWriteBytes) {
    return *latest;
  }
  const Segment& segment = segments_.at(segment_id);
  return queued_writes_.emplace_back(
      SegmentWrite{segment_id, segment.data_bytes, segment.index_bytes});
}

void DiskCache::enforce_limits() {
  while (stored_bytes_ > options_.capacity_bytes || record_count_ > options_.max_record_count) {
    evict_segment(segments_.begin()->first);
  }
}

void DiskCache::evict_segment(uint64_t segment_id) {
  if (const auto segment = segments_.extract(segment_id)) {
    PROBE("disk_cache.segment_evicted");
    ++loss_count_;
    stored_bytes_ -= segment.mapped().data_bytes + segment.mapped().index_bytes;
    record_count_ -= segment.mapped().record_count;
    evicted_segment_ids_.push_back(segment_id);
    open_segment_id_ = std::max(open_segment_id_, segment_id + 1);
  }
}

void DiskCache::restore_free_space() {
  const uint64_t missing_bytes =
      options_.min_free_bytes - std::min(options_.min_free_bytes, files_.get_free_bytes());
  for (const uint64_t limit_bytes = stored_bytes_ - std::min(stored_bytes_, missing_bytes);
       stored_bytes_ > limit_bytes;) {
    evict_segment(segments_.begin()->first);
  }
  schedule_writes();
}

void DiskCache::start_space_checks() {
  space_timer_.start_periodic(kSpaceCheckInterval, [this] { restore_free_space(); });
}

uint64_t DiskCache::get_retained_bytes(uint64_t capacity_bytes) {
  return capacity_bytes - std::min(kMaxSegmentBytes, capacity_bytes / kMinSegmentCount);
}

void DiskCache::flush_writes(Task on_done) {
  flush_callbacks_.push_back(std::move(on_done));
  if (!running_writes_) {
    start_writes();
  }
}

void DiskCache::schedule_writes() {
  enforce_limits();
  if (running_writes_ || (queued_writes_.empty() && evicted_segment_ids_.empty())) {
    return;
  }
  if (unwritten_bytes_ >= std::min(kWriteBytes, options_.write_queue_bytes / 2) ||
      !flush_callbacks_.empty()) {
    start_writes();
  } else if (!write_timer_.is_pending()) {
    write_timer_.start_once(kWriteDelay, [this] { start_writes(); });
  }
}

void DiskCache::start_writes() {
  write_timer_.cancel();
  std::erase_if(queued_writes_,
                [&](const SegmentWrite& write) { return !segments_.contains(write.segment_id); });
  running_writes_ = std::make_shared<std::vector<SegmentWrite>>(std::exchange(queued_writes_, {}));
  const auto result = std::make_shared<Result<void>>();
  runtime_.run_in_background(
      [files = files_, options = options_, writes = running_writes_, result,
       evicted_ids = std::exchange(evicted_segment_ids_, {})] {
        for (const uint64_t segment_id : evicted_ids) {
          files.remove_segment(segment_id);
        }
        for (auto write = writes->begin(); write != writes->end() && *result; ++write) {
          *result = files.write_segment(*write, options.min_free_bytes, options.is_write_through);
        }
      },
      lifetime_.guard_callback([this, result, written_bytes = unwritten_bytes_] {
        unwritten_bytes_ -= written_bytes;
        finish_writes(*result);
      }));
}

void DiskCache::finish_writes(const Result<void>& result) {
  const auto writes = std::exchange(running_writes_, nullptr);
  if (!result) {
    PROBE("disk_cache.write_failed");
    if (std::exchange(write_retry_time_, runtime_.get_time() + kWriteRetryDelay) ==
        TimePoint::min()) {
      spdlog::warn("the disk cache shrinks while its writes fail: {}", result.error().message);
    }
    for (const SegmentWrite& write : *writes) {
      evict_segment(write.segment_id);
    }
    if (!segments_.empty()) {
      evict_segment(segments_.begin()->first);
    }
  }
  schedule_writes();
  if (!running_writes_) {
    for (Task& callback : std::exchange(flush_callbacks_, {})) {
      runtime_.post_task(std::move(callback));
    }
  }
}

}  // namespace epochfs::disk_cache
