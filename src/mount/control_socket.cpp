#include "mount/control_socket.h"

#include <absl/strings/str_split.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <future>
#include <random>
#include <set>

#include "base/units.h"
#include "base/whole_file.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr int kProtocolVersion = 1;
constexpr size_t kMaxRequestBytes = 64 * kKiB;
constexpr size_t kMaxReplyBytes = 256 * kMiB;
constexpr ptrdiff_t kMaxPeerCountPerUser = 256;
constexpr size_t kMaxPeerCount = 1024;  // Root and the owner may exceed it.
constexpr timeval kPeerTimeout{.tv_sec = 10};
constexpr Duration kHangupPollInterval = 100ms;
// The daemon of an earlier mount with the same device number may still be exiting.
constexpr int kBindAttemptCount = 20;
constexpr int kConnectAttemptCount = 5;
constexpr Duration kRetryInterval = 100ms;

// Limits the wait for a listener with a full backlog, which may be another user's.
constexpr timeval kConnectTimeout{.tv_usec = 100'000};

std::string get_default_name(const system::MountEntry& mount) {
  return "epochfs/" + mount.device_number;
}

bool set_send_timeout(const FileDescriptor& socket, const timeval& timeout) {
  return setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout)) == 0;
}

// `function` is bind or connect.
Result<FileDescriptor> open_socket(const std::string& name, decltype(&connect) function) {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t name_bytes = name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  if (!descriptor.is_valid() || !set_send_timeout(descriptor, kConnectTimeout) ||
      function(descriptor.get(), reinterpret_cast<const sockaddr*>(&address),
               offsetof(sockaddr_un, sun_path) + 1 + name_bytes) != 0 ||
      !set_send_timeout(descriptor, {})) {
    return make_system_error(fmt::format("cannot open control socket @{}", name));
  }
  return descriptor;
}

Result<uid_t> get_peer_user_id(int socket) {
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes) != 0) {
    return make_system_error("cannot identify the peer of the control socket");
  }
  return credentials.uid;
}

// Fails with EPERM if the listener is not root.
Result<FileDescriptor> connect_to_name(const std::string& name) {
  ASSIGN_OR_RETURN(FileDescriptor socket, open_socket(name, connect));
  ASSIGN_OR_RETURN(const uid_t user_id, get_peer_user_id(socket.get()));
  if (user_id != 0) {
    return make_error(std::errc::operation_not_permitted,
                      "control socket @{} belongs to user_id={}; expected 0", name, user_id);
  }
  return socket;
}

std::set<std::string> list_abstract_names(const std::string& prefix) {
  std::set<std::string> names;
  const std::string marker = " @" + prefix;
  const std::string table = read_whole_file("/proc/net/unix").value_or("");
  for (const absl::string_view line : absl::StrSplit(table, '\n')) {
    if (const size_t index = line.find(marker); index != absl::string_view::npos) {
      names.emplace(line.substr(index + marker.size() - prefix.size()));
    }
  }
  return names;
}

Result<FileDescriptor> connect_to_daemon(const system::MountEntry& mount) {
  const std::string default_name = get_default_name(mount);
  Result<FileDescriptor> socket = connect_to_name(default_name);
  if (!socket) {
    for (const std::string& name : list_abstract_names(default_name + '/')) {
      if (Result<FileDescriptor> alternative = connect_to_name(name)) {
        return alternative;
      }
    }
  }
  return socket;
}

// Fails while an earlier daemon has the default name, because commands would reach that one.
Result<FileDescriptor> bind_listener(const system::MountEntry& mount) {
  const std::string default_name = get_default_name(mount);
  Result<FileDescriptor> listener = open_socket(default_name, bind);
  if (listener || connect_to_name(default_name)) {
    return listener;
  }
  std::random_device random;
  return open_socket(fmt::format("{}/{:08x}{:08x}", default_name, random(), random()), bind);
}

Result<void> send_message(int socket, json message) {
  message["version"] = kProtocolVersion;
  const std::string line = message.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  for (std::string_view rest = line; !rest.empty();) {
    const ssize_t sent_bytes = send(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (sent_bytes < 0) {
      return make_system_error("cannot write to the control socket");
    }
    rest.remove_prefix(sent_bytes);
  }
  return {};
}

Result<json> receive_message(int socket, size_t max_bytes) {
  std::string line;
  std::array<char, 4 * kKiB> buffer{};
  while (!line.ends_with('\n') && line.size() < max_bytes) {
    const ssize_t size_bytes = recv(socket, buffer.data(), buffer.size(), 0);
    if (size_bytes <= 0) {
      return make_error(std::errc::connection_reset, "the control connection was closed");
    }
    line.append(buffer.data(), size_bytes);
  }
  // Copying a value recurses, so the nesting of untrusted input is limited.
  constexpr int kMaxDepth = 32;
  json message = json::parse(
      line, [](int depth, json::parse_event_t, json&) { return depth <= kMaxDepth; },
      /*allow_exceptions=*/false);
  if (!message.is_object() || message["version"] != kProtocolVersion) {
    return make_error(std::errc::protocol_error, "expected a control message with version={}",
                      kProtocolVersion);
  }
  return message;
}

json encode_reply(Result<json> result) {
  if (result) {
    return {{"result", std::move(*result)}};
  }
  return {{"error_number", static_cast<int>(result.error().code)},
          {"error_message", result.error().message}};
}

}  // namespace

Result<std::unique_ptr<ControlServer>> ControlServer::start(const system::MountEntry& mount,
                                                            bool admits_all_users,
                                                            ControlHandlers handlers) {
  Result<FileDescriptor> listener = bind_listener(mount);
  for (int attempt = 1; !listener && attempt < kBindAttemptCount; ++attempt) {
    std::this_thread::sleep_for(kRetryInterval);
    listener = bind_listener(mount);
  }
  if (!listener) {
    return tl::unexpected(std::move(listener.error()));
  }
  if (listen(listener->get(), SOMAXCONN) != 0) {
    return make_system_error("cannot listen on the control socket");
  }
  return std::unique_ptr<ControlServer>(
      new ControlServer(std::move(*listener), admits_all_users, std::move(handlers)));
}

ControlServer::ControlServer(FileDescriptor listener, bool admits_all_users,
                             ControlHandlers handlers)
    : listener_(std::move(listener)),
      admits_all_users_(admits_all_users),
      handlers_(std::move(handlers)),
      accept_thread_([this] { accept_connections(); }) {}

ControlServer::~ControlServer() {
  shutdown(listener_.get(), SHUT_RDWR);
  accept_thread_.join();
  for (const Peer& peer : peers_) {
    shutdown(peer.socket.get(), SHUT_RD);  // A reply that is ready is still sent.
  }
}

void ControlServer::accept_connections() {
  while (true) {
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_valid() && errno == EINVAL) {
      return;
    }
    std::erase_if(peers_, [](const Peer& peer) { return peer.is_finished.load(); });
    if (!socket.is_valid()) {
      std::this_thread::sleep_for(kRetryInterval);
      continue;
    }
    const Result<uid_t> user_id = get_peer_user_id(socket.get());
    if (!user_id || !has_peer_capacity(*user_id)) {
      continue;
    }
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
      setsockopt(socket.get(), SOL_SOCKET, option, &kPeerTimeout, sizeof(kPeerTimeout));
    }
    Peer& peer = peers_.emplace_back();
    peer.socket = std::move(socket);
    peer.user_id = *user_id;
    try {
      peer.thread = std::jthread([this, &peer] {
        std::ignore = send_message(peer.socket.get(),
                                   encode_reply(serve_request(peer.socket.get(), peer.user_id)));
        shutdown(peer.socket.get(), SHUT_RDWR);
        peer.is_finished = true;
      });
    } catch (const std::system_error&) {
      peers_.pop_back();  // The thread limit fails only this command.
    }
  }
}

bool ControlServer::has_peer_capacity(uid_t user_id) const {
  return std::ranges::count(peers_, user_id, &Peer::user_id) < kMaxPeerCountPerUser &&
         (user_id == 0 || peers_.size() < kMaxPeerCount);
}

Result<json> ControlServer::serve_request(int socket, uid_t user_id) const {
  ASSIGN_OR_RETURN(json message, receive_message(socket, kMaxRequestBytes));
  const bool is_from_root = user_id == 0;
  if (!is_from_root && !admits_all_users_) {
    return make_error(std::errc::permission_denied, "user_id={} may not use this mount", user_id);
  }
  const json& command = message["command"];
  const auto handler = handlers_.find(command.is_string() ? command.get<std::string>() : "");
  if (handler == handlers_.end()) {
    return make_error(std::errc::not_supported, "the daemon does not know command {}",
                      command.dump());
  }
  const auto promise = std::make_shared<std::promise<Result<json>>>();
  std::future<Result<json>> future = promise->get_future();
  handler->second({std::move(message["arguments"]), is_from_root, user_id},
                  [promise](Result<json> result) { promise->set_value(std::move(result)); });
  while (future.wait_for(kHangupPollInterval) != std::future_status::ready) {
    pollfd hangup{socket, POLLRDHUP, 0};
    if (poll(&hangup, 1, 0) > 0) {
      return make_error(std::errc::connection_aborted, "the mount stopped before it could answer");
    }
  }
  return future.get();
}

Result<json> send_control_request(const system::MountEntry& mount, const std::string& command,
                                  const json& arguments) {
  // The daemon listens just after its mount appears.
  Result<FileDescriptor> socket = connect_to_daemon(mount);
  for (int attempt = 1; !socket && attempt < kConnectAttemptCount; ++attempt) {
    std::this_thread::sleep_for(kRetryInterval);
    socket = connect_to_daemon(mount);
  }
  if (!socket) {
    return make_error(socket.error().code,
                      "the daemon is not running, or is in another network namespace, for {:?}: {}",
                      mount.mount_path.string(), socket.error().message);
  }
  RETURN_IF_ERROR(send_message(socket->get(), {{"command", command}, {"arguments", arguments}}));
  ASSIGN_OR_RETURN(json reply, receive_message(socket->get(), kMaxReplyBytes));
  if (reply.contains("result")) {
    return std::move(reply["result"]);
  }
  return tl::unexpected(Error{static_cast<std::errc>(reply.value("error_number", EPROTO)),
                              reply.value("error_message", "malformed control reply")});
}

bool has_control_listener(const system::MountEntry& mount) {
  return connect_to_daemon(mount).has_value();
}

}  // namespace epochfs::mount
