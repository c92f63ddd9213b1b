#include "server/jobs/job_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/probe.h"
#include "model/caller_rights.h"
#include "model/cluster_map.h"
#include "model/job_directory.h"
#include "model/name.h"
#include "server/coordinator/session_context.h"
#include "server/participant/shard_object_store.h"

namespace epochfs::server {
namespace {

constexpr uint64_t kMaxRequestBytes = 64 * kKiB;
// Clones and removals each have this many workers, so that deletions delay no clone.
constexpr size_t kMaxWorkerCount = 64;
constexpr ptrdiff_t kMaxUnfinishedCountPerCredential = 1024;
// These answer repeated requests.
constexpr size_t kRetainedFinishedCount = 4096;

std::string encode_job_key(const proto::Job& job) {
  return encode_record_key(RecordPrefix::kJob, {job.request().job_id()});
}

Result<void> check_path_form(const proto::JobPath& path) {
  for (const std::string& name : path.names()) {
    RETURN_IF_ERROR(validate_name(name));
  }
  if (std::cmp_greater(path.opened_name_count(), path.names_size())) {
    return make_error(std::errc::invalid_argument, "opened_name_count={} exceeds the path",
                      path.opened_name_count());
  }
  return {};
}

int count_unopened_names(const proto::JobPath& path) {
  return path.names_size() - static_cast<int>(path.opened_name_count());
}

Result<void> check_request_form(const proto::JobRequest& request) {
  if (request.ByteSizeLong() > kMaxRequestBytes) {
    return make_error(std::errc::filename_too_long, "the request exceeds {} bytes",
                      kMaxRequestBytes);
  }
  RETURN_IF_ERROR(check_path_form(request.source()));
  RETURN_IF_ERROR(check_path_form(request.destination()));
  if (request.has_destination() && count_unopened_names(request.destination()) == 0) {
    return make_error(std::errc::file_exists, "the destination exists");
  }
  if (count_unopened_names(request.destination()) > 1 ||
      (request.snapshot_name().empty() && count_unopened_names(request.source()) != 0) ||
      (!request.has_destination() &&
       (request.source().names().empty() || !request.snapshot_name().empty()))) {
    return make_error(std::errc::invalid_argument, "the paths do not fit the kind of job");
  }
  return {};
}

}  // namespace

JobTable::JobTable(ShardContext& context, SnapshotController& snapshots,
                   const RevocationList& revocations, JobLauncher launch_worker)
    : context_(context),
      snapshots_(snapshots),
      revocations_(revocations),
      launch_worker_(std::move(launch_worker)) {
  scan_message_records<proto::Job>(
      context.get_records(), RecordPrefix::kJob, [&](const proto::Job& job) {
        last_start_number_ = std::max(last_start_number_, job.start_number());
        entries_[job.request().job_id()].job = job;
        return true;
      });
  update_jobs();
}

Result<void> JobTable::handle_message(const proto::Message& message,
                                      const proto::Credential& credential,
                                      const Requester& requester) {
  RETURN_IF_ERROR(revocations_.check_credential(credential.credential_id()));
  if (message.has_job_report()) {
    if (credential.credential_id() != kJobCredentialId) {
      return make_error(std::errc::operation_not_permitted, "only a worker reports on a job");
    }
    RETURN_IF_ERROR(handle_report(message.job_report()));
    send_reply_after_commit(context_, requester, {});
    return {};
  }
  const uint64_t job_id = message.job_request().job_id();
  if (!entries_.contains(job_id)) {
    RETURN_IF_ERROR(add_job(message.job_request(), credential));
  }
  Entry& entry = entries_.at(job_id);
  if (entry.job.credential().credential_id() != credential.credential_id()) {
    return make_error(std::errc::operation_not_permitted, "job_id={} has another credential",
                      job_id);
  }
  entry.requesters.add_requester(requester);
  answer_requesters(entry);
  return {};
}

Result<void> JobTable::add_job(const proto::JobRequest& request,
                               const proto::Credential& credential) {
  if (!launch_worker_ || !has_format_version(context_.get_cluster_map(), kSnapshotFormatVersion)) {
    return make_error(std::errc::operation_not_supported,
                      "the command needs format_version={}; finish the upgrade of the cluster",
                      kSnapshotFormatVersion);
  }
  RETURN_IF_ERROR(check_request_form(request));
  if (std::ranges::count_if(std::views::values(entries_), [&](const Entry& entry) {
        return !entry.job.progress().is_finished() &&
               entry.job.credential().credential_id() == credential.credential_id();
      }) >= kMaxUnfinishedCountPerCredential) {
    return make_error(std::errc::device_or_resource_busy, "the credential has {} unfinished jobs",
                      kMaxUnfinishedCountPerCredential);
  }
  proto::Job job;
  *job.mutable_request() = request;
  *job.mutable_credential() = credential;
  ASSIGN_OR_RETURN(*job.mutable_request()->mutable_caller(),
                   limit_caller(request.caller(), credential));
  if (!request.snapshot_name().empty()) {
    if (!CallerRights(job).is_root()) {
      return make_error(std::errc::operation_not_permitted, "only root may read a snapshot");
    }
    const proto::Snapshot* snapshot = snapshots_.find_snapshot(request.snapshot_name());
    if (snapshot == nullptr) {
      return make_error(std::errc::no_such_file_or_directory, "snapshot {:?} does not exist",
                        request.snapshot_name());
    }
    job.set_snapshot_number(snapshot->number());
  }
  job.set_start_number(++last_start_number_);
  store_job(job);
  entries_[request.job_id()].job = std::move(job);
  update_jobs();
  return {};
}

Result<void> JobTable::handle_report(const proto::JobReport& report) {
  const auto element = entries_.find(report.job_id());
  if (element == entries_.end() || !element->second.is_started ||
      element->second.job.attempt_number() != report.attempt_number()) {
    return make_error(std::errc::operation_canceled, "job_id={} has another worker",
                      report.job_id());
  }
  Entry& entry = element->second;
  if (!report.progress().has_outcome() && !report.progress().staged_name().empty()) {
    RETURN_IF_ERROR(revocations_.check_credential(entry.job.credential().credential_id()));
  }
  // Merging ignores the unset fields of a report that is repeated late.
  entry.job.mutable_progress()->MergeFrom(report.progress());
  store_job(entry.job);
  answer_requesters(entry);
  if (report.needs_restart() || entry.job.progress().is_finished()) {
    entry.worker.reset();
    entry.is_started = false;
  }
  if (!entry.is_started || report.progress().has_outcome()) {
    update_jobs();
  }
  return {};
}

void JobTable::answer_requesters(Entry& entry) {
  if (const proto::JobProgress& progress = entry.job.progress(); progress.has_outcome()) {
    send_reply_after_commit(
        context_, std::exchange(entry.requesters, {}),
        progress.error_number() == 0
            ? proto::Message()
            : make_failure_reply(
                  {static_cast<std::errc>(progress.error_number()), progress.error_message()}));
  }
}

void JobTable::update_jobs() {
  std::vector<Entry*> unfinished;
  const proto::Job* oldest_finished = nullptr;
  for (auto& [job_id, entry] : entries_) {
    if (!entry.job.progress().is_finished()) {
      unfinished.push_back(&entry);
    } else if ((oldest_finished == nullptr ||
                entry.job.start_number() < oldest_finished->start_number()) &&
               !has_kept_entries(entry.job)) {
      oldest_finished = &entry.job;
    }
  }
  if (oldest_finished != nullptr && entries_.size() > unfinished.size() + kRetainedFinishedCount) {
    context_.get_records().erase_record(encode_job_key(*oldest_finished));
    entries_.erase(oldest_finished->request().job_id());
  }
  std::ranges::sort(unfinished, {}, [](const Entry* entry) { return entry->job.start_number(); });
  std::map<bool, size_t> worker_counts;
  std::map<uint64_t, SnapshotNumber> clone_sources;
  for (Entry* entry : unfinished) {
    const proto::Job& job = entry->job;
    if (++worker_counts[job.request().has_destination()] <= kMaxWorkerCount && !entry->is_started) {
      start_worker(*entry);
    }
    if (job.request().has_destination() && !job.progress().has_outcome()) {
      clone_sources[job.request().job_id()] = job.snapshot_number();
    }
  }
  snapshots_.set_clone_sources(std::move(clone_sources));
}

void JobTable::start_worker(Entry& entry) {
  entry.is_started = true;
  entry.job.set_attempt_number(entry.job.attempt_number() + 1);
  if (entry.job.attempt_number() > 1) {
    PROBE("jobs.worker_restarted");
  }
  store_job(entry.job);
  context_.run_after_commit(lifetime_.guard_callback([this, &entry] {
    entry.worker = launch_worker_(context_.get_runtime(), context_.get_cluster_map(), entry.job);
  }));
}

void JobTable::store_job(const proto::Job& job) {
  context_.get_records().put_record(encode_job_key(job), serialize_message(job));
}

// An administrator may have deleted or moved them.
bool JobTable::has_kept_entries(const proto::Job& job) const {
  if (job.progress().kept_count() == 0) {
    return false;
  }
  const ShardObjectStore objects(context_.get_records());
  return objects
             .find_entry(objects.find_entry(kRootInodeId, kJobDirectoryName).inode_id,
                         format_job_name(job.request().job_id()))
             .inode_id != 0;
}

void JobTable::add_summaries(proto::ShardStatus& status) const {
  for (const auto& [job_id, entry] : entries_) {
    const proto::JobRequest& request = entry.job.request();
    const proto::JobProgress& progress = entry.job.progress();
    if (progress.is_finished() && !has_kept_entries(entry.job)) {
      continue;
    }
    proto::JobSummary& summary = *status.add_jobs();
    summary.set_job_id(job_id);
    summary.set_is_clone(request.has_destination());
    summary.set_path(fmt::format(
        "/{}",
        fmt::join((summary.is_clone() ? request.destination() : request.source()).names(), "/")));
    summary.set_credential_id(entry.job.credential().credential_id());
    summary.set_user_id(request.caller().user_id());
    summary.set_object_count(progress.object_count());
    summary.set_kept_count(progress.kept_count());
    summary.set_is_finished(progress.is_finished());
  }
}

}  // namespace epochfs::server
