#include "simulated_cluster/test_client.h"

#include <algorithm>

#include "base/check.h"

namespace epochfs {
namespace {

constexpr uint64_t kTransferBytes = kMiB;

struct EntryPath {
  InodeId parent_id = 0;
  std::string_view name;
};

Result<EntryPath> resolve_parent(client::Operation& operation, std::string_view path) {
  const size_t separator_index = path.rfind('/');
  CHECK(separator_index != std::string_view::npos, "path={:?} is not absolute", path);
  ASSIGN_OR_RETURN(const InodeId parent_id,
                   resolve_path(operation, path.substr(0, separator_index)));
  return EntryPath{parent_id, path.substr(separator_index + 1)};
}

}  // namespace

Result<InodeId> resolve_path(client::Operation& operation, std::string_view path) {
  if (path.empty() || path == "/") {
    return kRootInodeId;
  }
  ASSIGN_OR_RETURN(const EntryPath entry, resolve_parent(operation, path));
  ASSIGN_OR_RETURN(const client::InodeView view,
                   operation.look_up_entry(entry.parent_id, entry.name));
  return view.inode_id;
}

TestClient::TestClient(SimulatedWorld& world, SimulatedProcess& process,
                       client::ClientOptions options, client::ClientCallbacks callbacks)
    : world_(world), process_(process) {
  auto client = client::make_client(process, std::move(options), std::move(callbacks));
  CHECK(client.has_value(), "{}", client.error().message);
  client_ = std::move(*client);
}

Result<InodeId> TestClient::create_object(std::string_view path,
                                          const client::CreateOptions& options) {
  return run_attempt([&](client::Operation& operation) -> Result<InodeId> {
    ASSIGN_OR_RETURN(const EntryPath entry, resolve_parent(operation, path));
    ASSIGN_OR_RETURN(const client::InodeView view,
                     operation.create_object(entry.parent_id, entry.name, options));
    return view.inode_id;
  });
}

Result<InodeId> TestClient::create_directory(std::string_view path, uint32_t mode) {
  return create_object(path, {.type = proto::FILE_TYPE_DIRECTORY, .mode = mode});
}

Result<InodeId> TestClient::create_file(std::string_view path, std::string_view content,
                                        uint32_t mode) {
  ASSIGN_OR_RETURN(const InodeId inode_id, create_object(path, {.mode = mode}));
  RETURN_IF_ERROR(write_file(path, 0, content));
  return inode_id;
}

Result<void> TestClient::link_file(std::string_view existing_path, std::string_view new_path) {
  return run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, existing_path));
    ASSIGN_OR_RETURN(const EntryPath entry, resolve_parent(operation, new_path));
    RETURN_IF_ERROR(operation.link_object(inode_id, entry.parent_id, entry.name));
    return {};
  });
}

Result<void> TestClient::unlink_file(std::string_view path) {
  return run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const EntryPath entry, resolve_parent(operation, path));
    return operation.unlink_file(entry.parent_id, entry.name);
  });
}

Result<void> TestClient::remove_directory(std::string_view path) {
  return run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const EntryPath entry, resolve_parent(operation, path));
    return operation.remove_directory(entry.parent_id, entry.name);
  });
}

Result<void> TestClient::rename_path(std::string_view source_path, std::string_view target_path,
                                     client::RenameMode mode) {
  return run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const EntryPath source, resolve_parent(operation, source_path));
    ASSIGN_OR_RETURN(const EntryPath target, resolve_parent(operation, target_path));
    return operation.rename_entry(source.parent_id, source.name, target.parent_id, target.name,
                                  mode);
  });
}

Result<void> TestClient::set_attributes(std::string_view path,
                                        const client::AttributeChanges& changes) {
  return run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
    RETURN_IF_ERROR(operation.set_attributes(inode_id, changes));
    return {};
  });
}

Result<void> TestClient::write_file(std::string_view path, uint64_t offset, std::string_view data) {
  for (uint64_t index = 0; index < data.size(); index += kTransferBytes) {
    RETURN_IF_ERROR(run_attempt([&](client::Operation& operation) -> Result<uint64_t> {
      ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
      return operation.write_data(inode_id, offset + index, data.substr(index, kTransferBytes), {});
    }));
  }
  return {};
}

Result<void> TestClient::save_mutations() {
  return run_attempt([](client::Operation& operation) { return operation.save_mutations(); });
}

Result<void> TestClient::flush_mutations() {
  return run_attempt([](client::Operation& operation) { return operation.flush_mutations(); });
}

Result<ObjectAttributes> TestClient::get_attributes(std::string_view path) {
  return run_attempt([&](client::Operation& operation) -> Result<ObjectAttributes> {
    ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
    ASSIGN_OR_RETURN(const client::InodeView view, operation.get_attributes(inode_id));
    return ObjectAttributes{inode_id, *view.access, *view.status};
  });
}

Result<std::string> TestClient::read_file(std::string_view path) {
  std::string content;
  while (true) {
    ASSIGN_OR_RETURN(const std::string data,
                     run_attempt([&](client::Operation& operation) -> Result<std::string> {
                       ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
                       return operation.read_data(inode_id, content.size(), kTransferBytes);
                     }));
    content += data;
    if (data.size() < kTransferBytes) {
      return content;
    }
  }
}

Result<std::vector<std::string>> TestClient::list_directory(std::string_view path) {
  std::vector<std::string> names;
  uint64_t next_position = kFirstEntryPosition;
  const auto visit_entry = [&](const client::EntryView& entry) {
    names.emplace_back(entry.name);
    next_position = entry.position + 1;
    return true;
  };
  RETURN_IF_ERROR(run_attempt([&](client::Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const InodeId directory_id, resolve_path(operation, path));
    for (uint64_t position = 0; position != next_position;) {
      position = next_position;
      RETURN_IF_ERROR(operation.list_entries(directory_id, position, visit_entry));
    }
    return {};
  }));
  std::ranges::sort(names);
  return names;
}

Result<client::SpaceUsage> TestClient::get_space_usage() {
  return run_attempt([](client::Operation& operation) { return operation.get_space_usage(); });
}

template <typename Value, typename Request>
Result<Value> TestClient::wait_for_callback(Request start_request) {
  const auto outcome = std::make_shared<std::optional<Result<Value>>>();
  start_request([outcome](Result<Value> result) { outcome->emplace(std::move(result)); });
  if (!world_.run_until([&] { return outcome->has_value(); }, timeout_)) {
    return make_timeout_error();
  }
  return std::move(**outcome);
}

Result<client::CheckReport> TestClient::check_file_system() {
  return wait_for_callback<client::CheckReport>(
      [&](auto on_done) { client_->check_file_system(on_done); });
}

Result<void> TestClient::shut_down() {
  return wait_for_callback<void>([&](auto on_done) { client_->shut_down(on_done); });
}

void TestClient::crash_client(CrashKind kind) {
  if (is_running()) {
    process_.crash_process(kind);
    client_.reset();
  }
}

tl::unexpected<Error> TestClient::make_timeout_error() const {
  return make_error(std::errc::timed_out, "address={} got no result within timeout_ms={}",
                    get_address(), timeout_ / std::chrono::milliseconds(1));
}

}  // namespace epochfs
