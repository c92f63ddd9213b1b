#include "mount/control_handlers.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/metrics.h"
#include "base/probe.h"
#include "model/range_map.h"
#include "mount/status_report.h"
#include "mount/workspace_handlers.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;

// Runs as a task.
using CommandFunction =
    std::function<void(fuse::FuseAdapter&, const ControlRequest&, ControlReplyCallback)>;

void handle_flush(fuse::FuseAdapter& adapter, const ControlRequest& /*request*/,
                  ControlReplyCallback on_reply) {
  flush_mount(adapter, [on_reply = std::move(on_reply)](Result<void> result) {
    on_reply(result.map([] { return json::object(); }));
  });
}

// Returns the names of a C-escaped path.
std::vector<std::string> decode_path_argument(const ControlRequest& request) {
  const auto argument = request.arguments.find("path");
  std::string path;
  if (argument == request.arguments.end() || !argument->is_string() ||
      !absl::CUnescape(argument->get<std::string>(), &path) || path == ".") {
    return {};
  }
  return absl::StrSplit(path, '/', absl::SkipEmpty());
}

// Replaces `symlink` in `names` with its target. A relative result starts at names[root_index].
std::filesystem::path expand_symlink(const std::vector<std::string>& names, size_t root_index,
                                     const client::PathSymlink& symlink) {
  std::filesystem::path path;
  for (size_t index = root_index; index < names.size(); ++index) {
    path /= index == symlink.name_index ? symlink.target : names[index];
  }
  return path;
}

constexpr std::string_view kInodePrefix = "<inode ";

// Replaces each prefix "<inode N>" with the path by which the kernel has last found that inode.
void resolve_inode_prefixes(const std::vector<std::string>& subdirectory_names,
                            fuse::FuseAdapter& adapter, std::vector<std::string>& paths) {
  const std::filesystem::path root_path = absl::StrJoin(subdirectory_names, "/");
  for (std::string& path : paths) {
    const size_t end = path.find('>');
    InodeId inode_id = 0;
    if (!path.starts_with(kInodePrefix) || end == std::string::npos ||
        !absl::SimpleAtoi(path.substr(kInodePrefix.size(), end - kInodePrefix.size()), &inode_id)) {
      continue;
    }
    std::optional<std::string> found_path =
        adapter.get_coherence().get_inodes().find_path(inode_id);
    if (!found_path) {
      found_path = adapter.get_coherence().get_pages().find_lost_page_path(inode_id);
    }
    if (found_path) {
      path = (root_path / (*found_path + path.substr(end + 1))).lexically_normal();
    }
  }
}

// The client's part is read first, so that it describes the time of the request.
void handle_status(const std::vector<std::string>& subdirectory_names, fuse::FuseAdapter& adapter,
                   const ControlRequest& request, ControlReplyCallback on_reply) {
  client::ClientStatus status = adapter.get_client().get_status();
  if (status.discarded) {
    resolve_inode_prefixes(subdirectory_names, adapter, status.discarded->paths);
  }
  // Other users could learn names from directories that they may not list.
  const bool includes_paths = request.is_from_root || status.sole_user_id == request.user_id;
  std::vector<std::string> names;
  if (includes_paths) {
    names = subdirectory_names;
    std::ranges::move(decode_path_argument(request), std::back_inserter(names));
  }
  adapter.get_client().inspect_activity(
      names,
      [&adapter, request, names, status, includes_paths, root_index = subdirectory_names.size(),
       on_reply = std::move(on_reply)](const client::Inspection& inspection) {
        json report = encode_status(status, inspection, names, includes_paths);
        report["kernel"] = {{"inode_count", adapter.get_coherence().get_inodes().get_inode_count()},
                            {"name_count", adapter.get_coherence().get_inodes().get_name_count()},
                            {"transport", adapter.get_channel().get_ring() ? "io_uring" : "device"},
                            {"request_counts", adapter.get_channel().get_request_counts()}};
        if (inspection.symlink && inspection.symlink->name_index >= root_index) {
          report["redirected_path"] =
              absl::CEscape(expand_symlink(names, root_index, *inspection.symlink).string());
        }
        report["may_have_symlink"] =
            !includes_paths || !(inspection.is_path_cached || inspection.path_holders);
        report["jobs"] = encode_jobs(inspection.cluster, request);
        report["daemon_pid"] = getpid();
        report["probes"] = get_probe_counts();
        on_reply(std::move(report));
      });
}

void handle_recover(const std::vector<std::string>& subdirectory_names, fuse::FuseAdapter& adapter,
                    const ControlRequest& request, ControlReplyCallback on_reply) {
  if (!request.is_from_root) {
    on_reply(make_error(std::errc::operation_not_permitted, "only root may recover"));
    return;
  }
  if (const auto loss = adapter.get_client().get_status().history_loss) {
    on_reply(make_error(std::errc::io_error, "{}", *loss));
    return;
  }
  adapter.restore_open_files();
  json report = {{"discarded", nullptr}};
  if (auto discarded = adapter.get_client().acknowledge_discarded_epochs()) {
    resolve_inode_prefixes(subdirectory_names, adapter, discarded->paths);
    adapter.get_coherence().get_pages().clear_lost_page_paths();
    spdlog::info("acknowledged a discard of epoch_count={}", discarded->epoch_count);
    report["discarded"] = encode_discarded_epochs(*discarded, /*includes_paths=*/true);
  }
  on_reply(std::move(report));
}

// The error of a suspend can end with "<inode N>".
Error resolve_inode_suffix(fuse::FuseAdapter& adapter, Error error) {
  if (const size_t offset = error.message.rfind(kInodePrefix); offset != std::string::npos) {
    std::vector paths{error.message.substr(offset)};
    resolve_inode_prefixes({}, adapter, paths);
    error.message = fmt::format("{}{:?}", error.message.substr(0, offset), paths.front());
  }
  return error;
}

void handle_suspend(const client::SuspendOptions& options, fuse::FuseAdapter& adapter,
                    const ControlRequest& request, ControlReplyCallback on_reply) {
  if (!request.is_from_root) {
    on_reply(make_error(std::errc::operation_not_permitted, "only root may suspend a mount"));
    return;
  }
  adapter.get_client().suspend_session(
      options, [&adapter, on_reply = std::move(on_reply)](Result<void> result) {
        on_reply(result.map([] { return json::object(); })
                     .map_error(std::bind_front(resolve_inode_suffix, std::ref(adapter))));
      });
}

void handle_resume(fuse::FuseAdapter& adapter, const ControlRequest& request,
                   const ControlReplyCallback& on_reply) {
  if (!request.is_from_root) {
    on_reply(make_error(std::errc::operation_not_permitted, "only root may resume a mount"));
    return;
  }
  adapter.get_client().resume_session();
  on_reply(json::object());
}

// The flush comes first, so that the check covers this mount's mutations. A failed flush is no
// reason to leave the committed state unchecked.
void handle_fsck(fuse::FuseAdapter& adapter, const ControlRequest& request,
                 ControlReplyCallback on_reply) {
  if (!request.is_from_root) {
    on_reply(make_error(std::errc::operation_not_permitted, "only root may run a check"));
    return;
  }
  const auto encode_report = [](const client::CheckReport& report) {
    return json{{"object_count", report.object_count},
                {"used_bytes", report.used.bytes},
                {"compared_replica_count", report.compared_replica_count},
                {"defects", report.defects},
                {"warnings", report.warnings}};
  };
  flush_mount(adapter, [&adapter, encode_report, on_reply = std::move(on_reply)](Result<void>) {
    adapter.get_client().check_file_system(
        [encode_report, on_reply](Result<client::CheckReport> report) {
          on_reply(report.map(encode_report));
        });
  });
}

// `arguments` is {"ranges": [[INODE_ID, OFFSET, SIZE_BYTES], ...]}.
Result<std::vector<client::DataRange>> decode_ranges(const json& arguments) {
  const auto is_range = [](const json& range) {
    return range.is_array() && range.size() == 3 &&
           std::all_of(range.begin(), range.end(), std::mem_fn(&json::is_number_unsigned));
  };
  const auto list = arguments.find("ranges");
  if (list == arguments.end() || !list->is_array() ||
      !std::all_of(list->begin(), list->end(), is_range)) {
    return make_error(std::errc::invalid_argument,
                      "ranges is not a list of [inode_id, offset, size_bytes]");
  }
  std::vector<client::DataRange> ranges;
  for (const json& range : *list) {
    ranges.push_back({range[0], range[1], range[2]});
  }
  return ranges;
}

void handle_warmup(fuse::FuseAdapter& adapter, const ControlRequest& request,
                   ControlReplyCallback on_reply) {
  Result<std::vector<client::DataRange>> ranges = decode_ranges(request.arguments);
  if (!ranges) {
    on_reply(tl::unexpected(std::move(ranges.error())));
    return;
  }
  // Other users cannot cause the recall of an object that no path lookup on this host has reached.
  std::vector<InodeId> unknown_ids;
  std::erase_if(*ranges, [&](const client::DataRange& range) {
    const bool is_unknown =
        !request.is_from_root &&
        adapter.get_coherence().get_inodes().find_inode(range.inode_id) == nullptr;
    if (is_unknown) {
      unknown_ids.push_back(range.inode_id);
    }
    return is_unknown;
  });
  adapter.get_client().run_operation(
      [ranges = *std::move(ranges), unknown_ids,
       on_reply = std::move(on_reply)](client::Operation& operation) {
        const Result<client::CacheCapacity> result = operation.prefetch_data(ranges);
        if (result || result.error().code != client::kWouldBlock) {
          on_reply(result.map([&](const client::CacheCapacity& capacity) {
            return json{{"object_count", capacity.object_count},
                        {"block_count", capacity.block_count},
                        {"data_bytes", capacity.data_bytes},
                        {"prefetch_bytes", capacity.prefetch_bytes},
                        {"retained_bytes", capacity.retained_bytes},
                        {"loss_count", capacity.loss_count},
                        {"evicted_bytes", capacity.evicted_bytes},
                        {"lease_request_count", capacity.lease_request_count},
                        {"unknown_ids", unknown_ids}};
          }));
        }
      });
}

// Replies with the sum over the labels of each metric. Runs outside a task, because it starts one.
void handle_metrics(const ControlRequest& /*request*/, const ControlReplyCallback& on_reply) {
  std::map<std::string, double> sums;
  for (const Metric& metric : collect_metrics()) {
    sums[metric.name] += metric.value;
  }
  on_reply(json(sums));
}

}  // namespace

void flush_mount(fuse::FuseAdapter& adapter, std::function<void(Result<void>)> on_done) {
  adapter.get_coherence().get_pages().run_after_write_back(
      kAllKeys, [&adapter, on_done = std::move(on_done)] {
        adapter.get_client().run_operation([on_done](client::Operation& operation) {
          Result<void> result = operation.flush_mutations();
          if (result || result.error().code != client::kWouldBlock) {
            on_done(std::move(result));
          }
        });
      });
}

ControlHandlers make_control_handlers(net::ThreadedRuntime& runtime, fuse::FuseAdapter& adapter,
                                      const std::vector<std::string>& subdirectory_names) {
  const auto make_handler = [&](const CommandFunction& function) -> ControlHandler {
    return [&runtime, &adapter, function](const ControlRequest& request,
                                          ControlReplyCallback on_reply) {
      runtime.run_serialized([&] { function(adapter, request, std::move(on_reply)); });
    };
  };
  return {
      {"flush", make_handler(handle_flush)},
      {"fsck", make_handler(handle_fsck)},
      {"metrics", handle_metrics},
      {"recover", make_handler(std::bind_front(handle_recover, subdirectory_names))},
      {"resume", make_handler(handle_resume)},
      {"snapshot", make_handler(handle_snapshot)},
      {"status", make_handler(std::bind_front(handle_status, subdirectory_names))},
      {"suspend", make_handler(std::bind_front(handle_suspend, client::SuspendOptions()))},
      {"suspend_keeping_session",
       make_handler(
           std::bind_front(handle_suspend, client::SuspendOptions{.keeps_session = true}))},
      {"warmup", make_handler(handle_warmup)},
  };
}

}  // namespace epochfs::mount
