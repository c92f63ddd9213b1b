#include "mount/workspace_handlers.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "model/job_directory.h"
#include "mount/control_handlers.h"
#include "proto/message.pb.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;

// Each returns an empty value for an argument that is missing or malformed.
const json& get_argument(const json& arguments, const std::string& name) {
  static const json null_value;
  const auto argument = arguments.find(name);
  return argument == arguments.end() ? null_value : *argument;
}

std::string get_text(const json& arguments, const std::string& name) {
  const json& argument = get_argument(arguments, name);
  std::string text;
  return argument.is_string() && absl::CUnescape(argument.get<std::string>(), &text) ? text : "";
}

uint64_t get_number(const json& arguments, const std::string& name) {
  const json& argument = get_argument(arguments, name);
  return argument.is_number_unsigned() ? argument.get<uint64_t>() : 0;
}

Result<void> check_writable(const ControlRequest& request, size_t object_index) {
  if (object_index >= request.objects.size()) {
    return make_error(std::errc::bad_file_descriptor, "the request lacks a descriptor");
  }
  if (const system::MountEntry& mount = request.objects[object_index].mount; mount.is_read_only) {
    return make_error(std::errc::read_only_file_system, "the mount {:?} is read-only",
                      mount.mount_path.string());
  }
  return {};
}

json encode_catalog(const proto::Message& reply) {
  const proto::SnapshotCatalog& catalog = reply.snapshot_catalog();
  const std::map<proto::SnapshotKind, std::string> kind_names = {
      {proto::SNAPSHOT_KIND_NAMED, "named"},
      {proto::SNAPSHOT_KIND_SCHEDULED, "scheduled"},
      {proto::SNAPSHOT_KIND_BACKUP, "backup"}};
  json snapshots = json::array();
  for (const proto::Snapshot& snapshot : catalog.snapshots()) {
    snapshots.push_back(
        {{"name", snapshot.name()},
         {"kind", kind_names.contains(snapshot.kind()) ? kind_names.at(snapshot.kind()) : "other"},
         {"time_ns", snapshot.time_ns()},
         {"retained_bytes", snapshot.retained_bytes()}});
  }
  return {{"snapshots", std::move(snapshots)},
          {"schedule", catalog.schedule().keep_count() == 0
                           ? json()
                           : json{{"interval_ms", catalog.schedule().interval_ms()},
                                  {"keep_count", catalog.schedule().keep_count()}}}};
}

void send_snapshot_request(client::Client& client, const proto::Message& request,
                           const ControlReplyCallback& on_reply) {
  client.send_request(kRootShardId, request, [on_reply](const Result<proto::Message>& reply) {
    on_reply(reply.map(encode_catalog));
  });
}

// A repetition of the request must not delete a later snapshot, so the request names the number.
void delete_snapshot(client::Client& client, const std::string& name,
                     const ControlReplyCallback& on_reply) {
  proto::Message request;
  request.mutable_snapshot_request();
  client.send_request(
      kRootShardId, request,
      [&client, name, request, on_reply](const Result<proto::Message>& reply) mutable {
        if (!reply) {
          on_reply(tl::unexpected(reply.error()));
          return;
        }
        const auto& snapshots = reply->snapshot_catalog().snapshots();
        const auto snapshot = std::ranges::find(snapshots, name, &proto::Snapshot::name);
        if (snapshot == snapshots.end()) {
          on_reply(make_error(std::errc::no_such_file_or_directory, "snapshot {:?} does not exist",
                              name));
          return;
        }
        request.mutable_snapshot_request()->set_deleted_number(snapshot->number());
        send_snapshot_request(client, request, on_reply);
      });
}

void run_after_flush(fuse::FuseAdapter& adapter, const ControlReplyCallback& on_reply, Task task) {
  flush_mount(adapter, [on_reply, task = std::move(task)](const Result<void>& result) {
    if (result) {
      task();
    } else {
      on_reply(tl::unexpected(result.error()));
    }
  });
}

Result<void> start_snapshot_command(fuse::FuseAdapter& adapter, const ControlRequest& request,
                                    const ControlReplyCallback& on_reply) {
  if (!request.is_from_root) {
    return make_error(std::errc::operation_not_permitted, "only root may use snapshots");
  }
  const std::string action = get_text(request.arguments, "action");
  if (action != "list") {
    RETURN_IF_ERROR(check_writable(request, 0));
  }
  client::Client& client = adapter.get_client();
  proto::Message message;
  proto::SnapshotRequest& body = *message.mutable_snapshot_request();
  if (action == "delete") {
    delete_snapshot(client, get_text(request.arguments, "name"), on_reply);
  } else if (action == "create") {
    body.mutable_create()->set_name(get_text(request.arguments, "name"));
    body.mutable_create()->set_request_id(adapter.get_runtime().generate_random_number());
    run_after_flush(adapter, on_reply, [&client, message, on_reply] {
      send_snapshot_request(client, message, on_reply);
    });
  } else {
    if (action == "schedule") {
      body.mutable_schedule()->set_interval_ms(get_number(request.arguments, "interval_ms"));
      body.mutable_schedule()->set_keep_count(get_number(request.arguments, "keep_count"));
    }
    send_snapshot_request(client, message, on_reply);
  }
  return {};
}

proto::JobPath decode_job_path(const std::vector<std::string>& subdirectory_names,
                               const json& argument, const OpenedObject& object) {
  proto::JobPath path;
  path.mutable_names()->Assign(subdirectory_names.begin(), subdirectory_names.end());
  const auto add_names = [&](const std::string& text) {
    for (const absl::string_view name : absl::StrSplit(text, '/', absl::SkipEmpty())) {
      path.add_names(std::string(name));
    }
  };
  add_names(get_text(argument, "opened"));
  path.set_opened_name_count(path.names_size());
  path.set_opened_inode_id(object.inode_id);
  add_names(get_text(argument, "rest"));
  return path;
}

Result<proto::Message> make_job_request(const std::vector<std::string>& subdirectory_names,
                                        const ControlRequest& request) {
  const bool is_clone = request.arguments.contains("destination");
  RETURN_IF_ERROR(check_writable(request, is_clone ? 1 : 0));
  if (!is_clone && request.objects[0].is_mount_root) {
    return make_error(std::errc::device_or_resource_busy, "it is the root of a mount");
  }
  proto::Message message;
  proto::JobRequest& job = *message.mutable_job_request();
  job.mutable_caller()->set_user_id(request.user_id);
  job.mutable_caller()->set_group_id(request.group_id);
  job.mutable_caller()->mutable_supplementary_group_ids()->Assign(
      request.supplementary_group_ids.begin(), request.supplementary_group_ids.end());
  *job.mutable_source() = decode_job_path(
      subdirectory_names, get_argument(request.arguments, "source"), request.objects[0]);
  if (is_clone) {
    *job.mutable_destination() = decode_job_path(
        subdirectory_names, get_argument(request.arguments, "destination"), request.objects[1]);
    job.set_snapshot_name(get_text(request.arguments, "snapshot"));
  }
  return message;
}

}  // namespace

void handle_snapshot(fuse::FuseAdapter& adapter, const ControlRequest& request,
                     const ControlReplyCallback& on_reply) {
  if (const Result<void> result = start_snapshot_command(adapter, request, on_reply); !result) {
    on_reply(tl::unexpected(result.error()));
  }
}

void handle_job(const std::vector<std::string>& subdirectory_names, fuse::FuseAdapter& adapter,
                const ControlRequest& request, const ControlReplyCallback& on_reply) {
  Result<proto::Message> message = make_job_request(subdirectory_names, request);
  if (!message) {
    on_reply(tl::unexpected(message.error()));
    return;
  }
  message->mutable_job_request()->set_job_id(adapter.get_runtime().generate_random_number());
  // The job's changes must not overtake the earlier ones of this mount.
  run_after_flush(adapter, on_reply, [&client = adapter.get_client(), message, on_reply] {
    client.send_request(kRootShardId, *message, [on_reply](const Result<proto::Message>& reply) {
      on_reply(reply.map([](const proto::Message&) { return json::object(); }));
    });
  });
}

json encode_jobs(const Result<proto::ClusterStatusReply>& cluster, const ControlRequest& request) {
  json jobs = json::array();
  if (!cluster || cluster->shards().empty()) {
    return jobs;
  }
  for (const proto::JobSummary& job : cluster->shards(kRootShardId).jobs()) {
    if (request.is_from_root || job.user_id() == request.user_id) {
      jobs.push_back({{"command", job.is_clone() ? "clone" : "remove"},
                      {"path", absl::CEscape(job.path())},
                      {"user_id", job.user_id()},
                      {"is_finished", job.is_finished()},
                      {"object_count", job.object_count()},
                      {"kept_count", job.kept_count()},
                      {"kept_path", job.kept_count() == 0
                                        ? json()
                                        : json(fmt::format("/{}/{}", kJobDirectoryName,
                                                           format_job_name(job.job_id())))}});
    }
  }
  return jobs;
}

}  // namespace epochfs::mount
