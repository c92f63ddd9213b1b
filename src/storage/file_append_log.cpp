#include "storage/file_append_log.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <utility>

#include "base/lifetime.h"
#include "storage/file.h"
#include "storage/log_recovery.h"
#include "storage/segment_writer.h"

namespace epochfs::storage {
namespace {

// Records are written without a request once they take this much memory.
constexpr uint64_t kMaxBufferedBytes = 4 * kMiB;

Segment make_segment(Position start_position) {
  std::random_device device;
  return {start_position, std::uniform_int_distribution<uint64_t>()(device)};
}

const std::string* find_payload(const RecordGroup& group, Position position) {
  const auto record =
      std::ranges::lower_bound(group.records, position, {}, &RecordGroup::Record::position);
  return record != group.records.end() && record->position == position ? &record->payload : nullptr;
}

// Buffers records, and runs one job at a time. A job writes and syncs the buffered records, and
// removes at most one trimmed segment, so that a large trim delays no sync for long.
class FileAppendLog final : public AppendLog {
 public:
  FileAppendLog(Runtime& runtime, std::filesystem::path directory, FileAppendLogOptions options,
                std::shared_ptr<SegmentWriter> writer, VerifiedLog log)
      : runtime_(runtime),
        directory_(std::move(directory)),
        options_(std::move(options)),
        writer_(std::move(writer)),
        segments_(std::move(log.segments)),
        trim_position_(segments_.front().start_position),
        written_position_(log.end_position + kFrameHeaderBytes),
        end_position_(written_position_) {}

  ~FileAppendLog() override { writer_->close_files(); }

  void replay_records(const Visitor& visitor) override {
    for (const Segment& segment : segments_) {
      const std::string content =
          get_or_abort(read_file(get_segment_path(directory_, segment.start_position)));
      get_or_abort(scan_segment(segment, content, visitor));
    }
  }

  Position append_record(std::string record) override {
    CHECK(record.size() <= kMaxRecordBytes, "size_bytes={}", record.size());
    const Position position = end_position_;
    end_position_ += kFrameHeaderBytes + record.size();
    buffered_group_.records.push_back({position, std::move(record)});
    schedule_job();
    return position;
  }

  void sync_records(std::function<void()> on_synced) override {
    waiting_callbacks_.emplace_back(lifetime_.guard_callback(std::move(on_synced)));
    schedule_job();
  }

  [[nodiscard]] Result<std::string> read_record(Position position) const override {
    if (position >= trim_position_ && position < written_position_) {
      return read_written_record(position);
    }
    const std::string* payload = find_payload(buffered_group_, position);
    if (payload == nullptr && running_job_) {
      payload = find_payload(running_job_->group, position);
    }
    if (payload == nullptr) {
      return make_error(std::errc::invalid_argument, "no log record at position={}", position);
    }
    return *payload;
  }

  void trim_records(Position position) override {
    trim_position_ = std::max(trim_position_, std::min(position, end_position_));
    schedule_job();
  }

 private:
  struct Job {
    RecordGroup group;
    std::optional<Segment> removed_segment;
  };

  struct OpenSegment {
    Position start_position;
    File file;
  };

  [[nodiscard]] bool has_trimmed_segment() const {
    return segments_.size() > 1 && segments_[1].start_position <= trim_position_;
  }

  [[nodiscard]] bool is_write_due() const {
    return !buffered_group_.records.empty() &&
           (!waiting_callbacks_.empty() ||
            end_position_ - buffered_group_.records.front().position >= kMaxBufferedBytes);
  }

  // The job starts after the pending events, whose records then share its sync.
  void schedule_job() {
    if (!is_job_scheduled_ &&
        (!waiting_callbacks_.empty() || is_write_due() || has_trimmed_segment())) {
      is_job_scheduled_ = true;
      runtime_.post_task(lifetime_.guard_callback([this] { start_job(); }));
    }
  }

  Job take_job() {
    Job job;
    if (has_trimmed_segment()) {
      job.removed_segment = segments_.front();
      segments_.pop_front();
      read_segment_.reset();
    }
    if (is_write_due()) {
      job.group = std::exchange(buffered_group_, {});
      const Position start_position = job.group.records.front().position;
      if (start_position - segments_.back().start_position >= options_.segment_bytes) {
        job.group.new_segment = segments_.emplace_back(make_segment(start_position));
      }
      end_position_ += kFrameHeaderBytes;  // The sync marker.
    }
    return job;
  }

  void start_job() {
    running_job_ = std::make_shared<const Job>(take_job());
    const bool has_records = !running_job_->group.records.empty();
    // Each call of SegmentWriter rewrites all its bytes, so it may be repeated.
    Task work = [writer = writer_, options = options_, job = running_job_, has_records] {
      if (job->removed_segment) {
        get_or_abort(retry_while_disk_is_full(
            options.on_disk_full, [&] { return writer->remove_segment(*job->removed_segment); }));
      }
      if (has_records) {
        get_or_abort(retry_while_disk_is_full(options.on_disk_full,
                                              [&] { return writer->write_group(job->group); }));
      }
    };
    Task on_done = lifetime_.guard_callback(
        [this, position = has_records ? end_position_ : written_position_,
         callbacks = std::exchange(waiting_callbacks_, {})] { finish_job(position, callbacks); });
    if (options_.is_sync_inline || (!has_records && !running_job_->removed_segment)) {
      work();
      on_done();
    } else {
      runtime_.run_in_background(std::move(work), std::move(on_done));
    }
  }

  void finish_job(Position written_position, const std::vector<Task>& callbacks) {
    written_position_ = written_position;
    running_job_.reset();
    is_job_scheduled_ = false;
    schedule_job();
    for (const Task& callback : callbacks) {
      callback();  // May destroy this object.
    }
  }

  [[nodiscard]] Result<std::string> read_written_record(Position position) const {
    const Segment& segment =
        *std::prev(std::ranges::upper_bound(segments_, position, {}, &Segment::start_position));
    if (!read_segment_ || read_segment_->start_position != segment.start_position) {
      const std::filesystem::path path = get_segment_path(directory_, segment.start_position);
      read_segment_ = {segment.start_position, get_or_abort(File::open_path(path, O_RDONLY))};
    }
    const File& file = read_segment_->file;
    const uint64_t offset = segment.get_file_offset(position);
    // The next start reads the segment again, and decides whether EIO is damage.
    const auto read_bytes = [&](uint64_t size_bytes) {
      Result<std::string> result = file.read_range(offset, size_bytes);
      return !result && result.error().code == std::errc::io_error
                 ? std::string()
                 : get_or_abort(std::move(result));
    };
    std::string bytes = read_bytes(
        std::min(peek_frame_bytes(read_bytes(kFrameHeaderBytes)), written_position_ - position));
    const std::optional<Frame> frame = decode_frame(segment, position, bytes);
    if (!frame || frame->type != FrameType::kRecord) {
      if (options_.on_damage) {
        options_.on_damage();
      }
      return make_error(kDamageErrorCode,
                        "checksum mismatch or read error at position={} in directory={:?}",
                        position, directory_.string());
    }
    bytes.erase(0, kFrameHeaderBytes);
    return bytes;
  }

  Runtime& runtime_;
  const std::filesystem::path directory_;
  const FileAppendLogOptions options_;
  const std::shared_ptr<SegmentWriter> writer_;
  std::deque<Segment> segments_;
  Position trim_position_;
  Position written_position_;  // Later records are in memory.
  Position end_position_;
  RecordGroup buffered_group_;
  std::vector<Task> waiting_callbacks_;
  bool is_job_scheduled_ = false;  // Stays true while the job runs.
  std::shared_ptr<const Job> running_job_;
  mutable std::optional<OpenSegment> read_segment_;
  Lifetime lifetime_;
};

}  // namespace

Result<void> create_file_append_log(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(create_directories_durably(directory));
  return SegmentWriter(directory, 0).create_segment(make_segment(0));
}

Result<std::unique_ptr<AppendLog>> open_file_append_log(Runtime& runtime,
                                                        const std::filesystem::path& directory,
                                                        FileAppendLogOptions options) {
  ASSIGN_OR_RETURN(VerifiedLog log, verify_log(directory));
  auto writer =
      std::make_shared<SegmentWriter>(directory, 2 * options.segment_bytes, options.is_sync_inline);
  RETURN_IF_ERROR(retry_while_disk_is_full(options.on_disk_full, [&] {
    return writer->resume_segment(log.segments.back(), log.end_position);
  }));
  return std::make_unique<FileAppendLog>(runtime, directory, std::move(options), std::move(writer),
                                         std::move(log));
}

}  // namespace epochfs::storage
