#include "scenario/machine_group.h"

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <map>
#include <thread>

#include "net/tcp.h"
#include "scenario/latency_histogram.h"

namespace epochfs::scenario {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::system_error;

constexpr uint64_t kMaxWordCount = 1U << 26;
constexpr Duration kJoinTimeout = std::chrono::minutes(2);

Result<tcp::endpoint> resolve_address(asio::io_context& context, const std::string& address) {
  ASSIGN_OR_RETURN(const net::HostAndPort target, net::parse_address(address));
  boost::system::error_code error;
  const auto results =
      tcp::resolver(context).resolve(target.host, std::to_string(target.port), error);
  if (error) {
    return make_error(std::errc::host_unreachable, "cannot resolve {:?}: {}", address,
                      error.message());
  }
  return results.begin()->endpoint();
}

// These three throw system_error.
void send_words(tcp::socket& socket, std::span<const uint64_t> words) {
  const uint64_t word_count = words.size();
  asio::write(socket, std::array{asio::buffer(&word_count, sizeof(word_count)),
                                 asio::buffer(words.data(), words.size_bytes())});
}

std::vector<uint64_t> receive_words(tcp::socket& socket) {
  uint64_t word_count = 0;
  asio::read(socket, asio::buffer(&word_count, sizeof(word_count)));
  if (word_count > kMaxWordCount) {
    throw system_error(asio::error::message_size);
  }
  std::vector<uint64_t> words(word_count);
  asio::read(socket, asio::buffer(words));
  return words;
}

tcp::socket connect_with_retries(asio::io_context& context, const tcp::endpoint& endpoint) {
  for (const Stopwatch join;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    tcp::socket socket(context);
    boost::system::error_code error;
    if (!socket.connect(endpoint, error)) {
      return socket;
    }
    if (join.get_elapsed() > kJoinTimeout) {
      throw system_error(error);
    }
  }
}

}  // namespace

struct MachineGroup::Sockets {
  asio::io_context context;
  std::map<uint64_t, tcp::socket> peers;  // By machine index. Machine 0 has all the others.
};

MachineGroup::MachineGroup(MachineGroupOptions options)
    : options_(std::move(options)), sockets_(std::make_unique<Sockets>()) {}

MachineGroup::~MachineGroup() = default;

Result<std::unique_ptr<MachineGroup>> MachineGroup::join_machines(
    const MachineGroupOptions& options, uint64_t fingerprint) try {
  if (options.machine_index >= options.machine_count) {
    return make_error(std::errc::invalid_argument, "machine_index={} is not below machine_count={}",
                      options.machine_index, options.machine_count);
  }
  std::unique_ptr<MachineGroup> group(new MachineGroup(options));
  if (options.machine_count == 1) {
    return group;
  }
  auto& [context, peers] = *group->sockets_;
  if (options.machine_index > 0) {
    ASSIGN_OR_RETURN(const tcp::endpoint endpoint, resolve_address(context, options.address));
    peers.emplace(0, connect_with_retries(context, endpoint));
    send_words(peers.at(0),
               std::array<uint64_t, 3>{options.machine_index, options.machine_count, fingerprint});
  } else {
    ASSIGN_OR_RETURN(tcp::acceptor acceptor, net::open_acceptor(context, options.address));
    while (peers.size() + 1 < options.machine_count) {
      tcp::socket socket = acceptor.accept();
      const std::vector<uint64_t> hello = receive_words(socket);
      if (hello.size() != 3 || hello[0] == 0 || hello[0] >= options.machine_count ||
          hello[1] != options.machine_count || hello[2] != fingerprint ||
          !peers.emplace(hello[0], std::move(socket)).second) {
        return make_error(std::errc::invalid_argument,
                          "a load machine has other scenario options, or a duplicate index");
      }
    }
  }
  for (auto& [index, socket] : peers) {
    socket.set_option(tcp::no_delay(true));
  }
  RETURN_IF_ERROR(group->wait_for_machines());
  return group;
} catch (const system_error& error) {
  return make_error(std::errc::io_error, "cannot join the load machines at {:?}: {}",
                    options.address, error.code().message());
}

Result<std::vector<uint64_t>> MachineGroup::gather_words(std::span<const uint64_t> words) try {
  if (options_.machine_index > 0) {
    send_words(sockets_->peers.at(0), words);
    return receive_words(sockets_->peers.at(0));
  }
  std::vector<uint64_t> all_words(words.begin(), words.end());
  for (auto& [index, socket] : sockets_->peers) {
    std::ranges::copy(receive_words(socket), std::back_inserter(all_words));
  }
  for (auto& [index, socket] : sockets_->peers) {
    send_words(socket, all_words);
  }
  return all_words;
} catch (const system_error& error) {
  return make_error(std::errc::io_error, "another load machine has failed: {}",
                    error.code().message());
}

Result<void> MachineGroup::wait_for_machines() { return sum_words({}); }

Result<void> MachineGroup::sum_words(std::span<uint64_t> words) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> all_words, gather_words(words));
  if (all_words.size() != words.size() * options_.machine_count) {
    return make_error(std::errc::bad_message, "received {} words; expected {} from each machine",
                      all_words.size(), words.size());
  }
  std::ranges::fill(words, 0);
  for (size_t index = 0; index < all_words.size(); ++index) {
    words[index % words.size()] += all_words[index];
  }
  return {};
}

Result<double> measure_round_trip_seconds(const std::string& address) {
  asio::io_context context;
  ASSIGN_OR_RETURN(const tcp::endpoint endpoint, resolve_address(context, address));
  std::array<double, 5> handshake_seconds{};
  for (double& seconds : handshake_seconds) {
    const Stopwatch handshake;
    if (boost::system::error_code error; tcp::socket(context).connect(endpoint, error)) {
      return make_error(std::errc::host_unreachable, "cannot connect to {:?}: {}", address,
                        error.message());
    }
    seconds = handshake.get_seconds();
  }
  return std::ranges::min(handshake_seconds);
}

}  // namespace epochfs::scenario
