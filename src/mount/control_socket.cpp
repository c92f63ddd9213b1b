#include "mount/control_socket.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <future>
#include <random>
#include <set>
#include <span>

#include "base/check.h"
#include "base/units.h"
#include "base/whole_file.h"
#include "fuse/handlers/control_ioctl.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;
using namespace std::chrono_literals;

constexpr int kProtocolVersion = 1;
constexpr size_t kMaxRequestBytes = 64 * kKiB;
constexpr size_t kMaxReplyBytes = 256 * kMiB;
constexpr size_t kMaxDescriptorCount = 2;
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

Result<ucred> get_peer_credentials(int socket) {
  ucred credentials{};
  socklen_t size_bytes = sizeof(credentials);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size_bytes) != 0) {
    return make_system_error("cannot identify the peer of the control socket");
  }
  return credentials;
}

Result<uid_t> get_peer_user_id(int socket) {
  return get_peer_credentials(socket).map([](const ucred& peer) { return peer.uid; });
}

Result<std::vector<gid_t>> get_peer_groups(int socket) {
  std::vector<gid_t> group_ids(NGROUPS_MAX);
  socklen_t size_bytes = group_ids.size() * sizeof(gid_t);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, group_ids.data(), &size_bytes) != 0) {
    return make_system_error("cannot list the groups of the peer of the control socket");
  }
  group_ids.resize(size_bytes / sizeof(gid_t));
  return group_ids;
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

// An abstract name belongs to one network namespace, but the mount reaches the daemon from any.
Result<FileDescriptor> connect_from_any_namespace(const system::MountEntry& mount) {
  if (Result<FileDescriptor> socket = connect_to_daemon(mount)) {
    return socket;
  }
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error("cannot create a socket pair");
  }
  FileDescriptor socket(ends[0]);
  const FileDescriptor daemon_socket(ends[1]);
  const FileDescriptor root(open(mount.mount_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!root.is_valid() ||
      ioctl(root.get(), fuse::kControlHandoverCommand, daemon_socket.get()) != 0) {
    return make_system_error("cannot connect through the mount");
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

// The ancillary data that passes descriptors.
struct DescriptorBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

ssize_t send_bytes(int socket, std::span<char> data, const std::vector<int>& descriptors) {
  CHECK(descriptors.size() <= kMaxDescriptorCount);
  iovec vector{data.data(), data.size()};
  DescriptorBuffer buffer;
  const size_t size_bytes = descriptors.size() * sizeof(int);
  const msghdr message{.msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = buffer.bytes.data(),
                       .msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(size_bytes)};
  if (cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    header->cmsg_len = CMSG_LEN(size_bytes);
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), size_bytes);
  }
  return sendmsg(socket, &message, MSG_NOSIGNAL);
}

ssize_t receive_bytes(int socket, std::span<char> data, std::vector<FileDescriptor>& descriptors) {
  iovec vector{data.data(), data.size()};
  DescriptorBuffer buffer;
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = buffer.bytes.data(),
                 .msg_controllen = descriptors.empty() ? buffer.bytes.size() : 0};
  const ssize_t size_bytes = recvmsg(socket, &message, MSG_CMSG_CLOEXEC);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      size_bytes >= 0 && header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    std::vector<int> numbers((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(header), numbers.size() * sizeof(int));
    descriptors = std::vector<FileDescriptor>(numbers.begin(), numbers.end());
  }
  return size_bytes;
}

Result<void> send_message(int socket, json message, std::vector<int> descriptors = {}) {
  message["version"] = kProtocolVersion;
  std::string line = message.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  for (std::span<char> rest = line; !rest.empty();) {
    const ssize_t sent_bytes = send_bytes(socket, rest, std::exchange(descriptors, {}));
    if (sent_bytes < 0) {
      return make_system_error("cannot write to the control socket");
    }
    rest = rest.subspan(sent_bytes);
  }
  return {};
}

Result<json> receive_message(int socket, size_t max_bytes,
                             std::vector<FileDescriptor>& descriptors) {
  std::string line;
  std::array<char, 4 * kKiB> buffer{};
  while (!line.ends_with('\n') && line.size() < max_bytes) {
    const ssize_t size_bytes = receive_bytes(socket, buffer, descriptors);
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

// Closes the descriptors, which would keep the mount busy.
Result<ControlRequest> identify_caller(int socket, const std::string& device_number,
                                       std::vector<FileDescriptor>& descriptors) {
  ASSIGN_OR_RETURN(const ucred peer, get_peer_credentials(socket));
  ControlRequest request{.is_from_root = peer.uid == 0, .user_id = peer.uid, .group_id = peer.gid};
  ASSIGN_OR_RETURN(request.supplementary_group_ids, get_peer_groups(socket));
  for (const FileDescriptor& descriptor : std::exchange(descriptors, {})) {
    ASSIGN_OR_RETURN(request.objects.emplace_back(),
                     describe_descriptor(descriptor.get(), peer.pid));
    if (request.objects.back().mount.device_number != device_number) {
      return make_error(std::errc::cross_device_link, "the paths are in different mounts");
    }
  }
  return request;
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
  return std::unique_ptr<ControlServer>(new ControlServer(std::move(*listener), mount.device_number,
                                                          admits_all_users, std::move(handlers)));
}

ControlServer::ControlServer(FileDescriptor listener, std::string device_number,
                             bool admits_all_users, ControlHandlers handlers)
    : listener_(std::move(listener)),
      device_number_(std::move(device_number)),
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
    if (const Result<uid_t> user_id = get_peer_user_id(socket.get())) {
      add_peer(std::move(socket), *user_id);
    } else {
      erase_finished_peers();
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
}

Result<void> ControlServer::adopt_connection(pid_t process_id, uid_t user_id, int socket) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  FileDescriptor copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), socket, 0)));
  ASSIGN_OR_RETURN(const ucred peer, get_peer_credentials(copy.get()));
  if (peer.pid != process_id || peer.uid != user_id) {
    return make_error(std::errc::operation_not_permitted, "the caller has not created the socket");
  }
  add_peer(std::move(copy), user_id);
  return {};
}

void ControlServer::erase_finished_peers() {
  const std::scoped_lock lock(peers_mutex_);
  std::erase_if(peers_, [](const Peer& peer) { return peer.is_finished.load(); });
}

void ControlServer::add_peer(FileDescriptor socket, uid_t user_id) {
  erase_finished_peers();
  const std::scoped_lock lock(peers_mutex_);
  if (!has_peer_capacity(user_id)) {
    return;
  }
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(socket.get(), SOL_SOCKET, option, &kPeerTimeout, sizeof(kPeerTimeout));
  }
  Peer& peer = peers_.emplace_back();
  peer.socket = std::move(socket);
  peer.user_id = user_id;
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

bool ControlServer::has_peer_capacity(uid_t user_id) const {
  return std::ranges::count(peers_, user_id, &Peer::user_id) < kMaxPeerCountPerUser &&
         (user_id == 0 || peers_.size() < kMaxPeerCount);
}

Result<json> ControlServer::serve_request(int socket, uid_t user_id) const {
  std::vector<FileDescriptor> descriptors;
  ASSIGN_OR_RETURN(json message, receive_message(socket, kMaxRequestBytes, descriptors));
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
  ASSIGN_OR_RETURN(ControlRequest request, identify_caller(socket, device_number_, descriptors));
  request.arguments = std::move(message["arguments"]);
  const auto promise = std::make_shared<std::promise<Result<json>>>();
  std::future<Result<json>> future = promise->get_future();
  handler->second(request,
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
                                  const json& arguments, const std::vector<int>& descriptors) {
  // The daemon listens just after its mount appears.
  Result<FileDescriptor> socket = connect_from_any_namespace(mount);
  for (int attempt = 1; !socket && attempt < kConnectAttemptCount; ++attempt) {
    std::this_thread::sleep_for(kRetryInterval);
    socket = connect_from_any_namespace(mount);
  }
  if (!socket) {
    return make_error(socket.error().code, "the daemon is not running for {:?}: {}",
                      mount.mount_path.string(), socket.error().message);
  }
  RETURN_IF_ERROR(
      send_message(socket->get(), {{"command", command}, {"arguments", arguments}}, descriptors));
  std::vector<FileDescriptor> unexpected_descriptors;
  ASSIGN_OR_RETURN(json reply,
                   receive_message(socket->get(), kMaxReplyBytes, unexpected_descriptors));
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
