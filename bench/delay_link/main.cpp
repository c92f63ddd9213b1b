// Joins two network namespaces by TUN devices, with a delay, a rate limit and a drop-tail queue.
// It does the job of netem, which many kernels lack.

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace epochfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxPacketBytes = 65536;

struct LinkOptions {
  int rtt_ms = 40;
  int megabits_per_second = 1000;
  int queue_ms = 40;
};

FileDescriptor create_device(const std::string& namespace_path, const std::string& device_name) {
  const FileDescriptor network_namespace(open(namespace_path.c_str(), O_RDONLY));
  CHECK(setns(network_namespace.get(), CLONE_NEWNET) == 0, "{}: errno {}", namespace_path, errno);
  FileDescriptor device(open("/dev/net/tun", O_RDWR));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  device_name.copy(request.ifr_name, IFNAMSIZ - 1);
  CHECK(ioctl(device.get(), TUNSETIFF, &request) == 0, "{}: errno {}", device_name, errno);
  return device;
}

// One direction of the link. Its two threads run until the process ends.
class DelayLine {
 public:
  DelayLine(int source, int destination, const LinkOptions& options)
      : options_(options),
        receiver_([this, source] { receive_packets(source); }),
        sender_([this, destination] { deliver_packets(destination); }) {}

 private:
  struct Packet {
    Clock::time_point arrival_time;
    std::string bytes;
  };

  void receive_packets(int source) {
    const auto delay = std::chrono::microseconds(options_.rtt_ms * 500);
    Clock::time_point idle_time;  // When the link has transmitted its queue.
    for (std::array<char, kMaxPacketBytes> buffer{};;) {
      const ssize_t size_bytes = read(source, buffer.data(), buffer.size());
      CHECK(size_bytes > 0, "read: errno {}", errno);
      const Clock::time_point now = Clock::now();
      if (idle_time > now + std::chrono::milliseconds(options_.queue_ms)) {
        continue;
      }
      idle_time = std::max(idle_time, now) +
                  std::chrono::nanoseconds(size_bytes * 8000 / options_.megabits_per_second);
      const std::scoped_lock lock(mutex_);
      packets_.push_back({idle_time + delay, std::string(buffer.data(), size_bytes)});
      has_packets_.notify_one();
    }
  }

  void deliver_packets(int destination) {
    while (true) {
      const Packet packet = take_packet();
      std::this_thread::sleep_until(packet.arrival_time);
      // Fails while the device is down, which loses the packet.
      std::ignore = write(destination, packet.bytes.data(), packet.bytes.size());
    }
  }

  Packet take_packet() {
    std::unique_lock lock(mutex_);
    has_packets_.wait(lock, [this] { return !packets_.empty(); });
    Packet packet = std::move(packets_.front());
    packets_.pop_front();
    return packet;
  }

  const LinkOptions options_;
  std::mutex mutex_;
  std::condition_variable has_packets_;
  std::deque<Packet> packets_;
  std::jthread receiver_;
  std::jthread sender_;
};

int run_program(int argument_count, char** arguments) {
  CLI::App app("Forwards packets between two network namespaces until it is killed.");
  std::string device_name;
  std::vector<std::string> namespace_paths;
  LinkOptions options;
  app.add_option("device", device_name, "Name of the device to create in each")->required();
  app.add_option("namespaces", namespace_paths)->required()->expected(2);
  app.add_option("--rtt-ms", options.rtt_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--mbit", options.megabits_per_second)->check(CLI::PositiveNumber);
  app.add_option("--queue-ms", options.queue_ms)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  const FileDescriptor first = create_device(namespace_paths[0], device_name);
  const FileDescriptor second = create_device(namespace_paths[1], device_name);
  const DelayLine forward(first.get(), second.get(), options);
  const DelayLine backward(second.get(), first.get(), options);
  fmt::print("ready\n");
  std::fflush(stdout);
  return EXIT_SUCCESS;  // After joining the threads.
}

}  // namespace
}  // namespace epochfs

int main(int argument_count, char** arguments) {
  return epochfs::run_program(argument_count, arguments);
}
