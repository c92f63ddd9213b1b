#include "server/participant/garbage_runs.h"

#include <string>

#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

// A run is stored under its end, so one forward scan finds the run that covers an index.
std::string encode_run_key(InodeId inode_id, uint64_t end_index) {
  return encode_record_key(RecordPrefix::kGarbage, {inode_id, end_index});
}

}  // namespace

GarbageRuns::GarbageRuns(storage::RecordStore& records) : records_(records) {
  is_empty_ = !find_first_run();
}

void GarbageRuns::add_run(InodeId inode_id, const BlockRun& run) {
  remove_run(inode_id, run);
  write_run(inode_id, run);
}

void GarbageRuns::remove_run(InodeId inode_id, const BlockRun& run) {
  while (const std::optional<BlockRun> overlap = find_overlap(inode_id, run)) {
    records_.erase_record(encode_run_key(inode_id, overlap->end));
    write_run(inode_id, {overlap->begin, run.begin});
    write_run(inode_id, {run.end, overlap->end});
  }
}

bool GarbageRuns::join_first_runs(InodeId inode_id, const BlockRun& run) {
  const std::optional<BlockRun> first = find_overlap(inode_id, run);
  const std::optional<BlockRun> second =
      first ? find_overlap(inode_id, {first->end, run.end}) : std::nullopt;
  if (second) {
    records_.erase_record(encode_run_key(inode_id, first->end));
    write_run(inode_id, {first->begin, second->end});
  }
  return second.has_value();
}

bool GarbageRuns::awaits_erasure(InodeId inode_id, uint64_t block_index) const {
  if (contains_block(inode_id, block_index)) {
    return true;
  }
  const std::optional<BlockRun> last = find_overlap(inode_id, {UINT64_MAX - 1, UINT64_MAX});
  return last && last->begin <= block_index;
}

std::optional<GarbageRuns::FileRun> GarbageRuns::find_first_run() {
  const std::optional<FileRun> first = read_run(encode_record_key(RecordPrefix::kGarbage),
                                                encode_record_prefix_end(RecordPrefix::kGarbage));
  is_empty_ = !first;
  return first;
}

std::optional<BlockRun> GarbageRuns::find_overlap(InodeId inode_id, const BlockRun& run) const {
  if (is_empty_ || run.begin >= run.end) {
    return std::nullopt;
  }
  const std::optional<FileRun> next = read_run(encode_run_key(inode_id, run.begin + 1),
                                               encode_run_key(inode_id, UINT64_MAX) + '\0');
  return next && next->run.begin < run.end ? std::optional(next->run) : std::nullopt;
}

std::optional<GarbageRuns::FileRun> GarbageRuns::read_run(std::string_view begin_key,
                                                          std::string_view end_key) const {
  std::optional<FileRun> first;
  records_.scan_range(begin_key, end_key, [&](std::string_view key, std::string_view value) {
    first = {.inode_id = require_well_formed(decode_record_key_field(key, 0)),
             .run = {require_well_formed(decode_record_field(value, 0)),
                     require_well_formed(decode_record_key_field(key, 1))}};
    return false;
  });
  return first;
}

void GarbageRuns::write_run(InodeId inode_id, const BlockRun& run) {
  if (run.begin < run.end) {
    records_.put_record(encode_run_key(inode_id, run.end), encode_record_fields({run.begin}));
    is_empty_ = false;
  }
}

}  // namespace epochfs::server
