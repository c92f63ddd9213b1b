// Prints the round-trip latency and the throughput of the transport over loopback. Both ends are
// in this process, on their own threads.

#include <algorithm>
#include <map>
#include <thread>

#include "net/test_network.h"
#include "proto/message.pb.h"

namespace epochfs::net {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kMeasurementTime = 2s;

void set_message_handler(TestEndpoint& endpoint, std::function<void(proto::Message)> handler) {
  endpoint.runtime.run_serialized(
      [&] { endpoint.connection->set_handlers({.on_message = std::move(handler)}); });
}

// Connects `client` to `server`, which acknowledges each message with an empty one.
TestEndpoint& connect_to_acknowledger(TestNode& client, TestNode& server, bool is_bulk,
                                      bool is_compressed = false) {
  ConnectOptions options = server.get_connect_options();
  options.is_bulk = is_bulk;
  options.is_compressed = is_compressed;
  TestEndpoint& outgoing = client.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  set_message_handler(incoming,
                      [&](const proto::Message&) { incoming.connection->send_message({}); });
  return outgoing;
}

// Measures from a thread outside the runtime, as a FUSE worker is, and includes its wake-up.
void print_latency(std::string_view name, const Task& run_round_trip) {
  std::vector<double> latencies_us;
  for (const auto end_time = Clock::now() + kMeasurementTime; Clock::now() < end_time;) {
    const Clock::time_point start_time = Clock::now();
    run_round_trip();
    latencies_us.push_back((Clock::now() - start_time) / 1.0us);
  }
  std::ranges::sort(latencies_us);
  fmt::print("{:<44} median {:.0f} us, p99 {:.0f} us\n", name,
             latencies_us[latencies_us.size() / 2], latencies_us[latencies_us.size() * 99 / 100]);
}

void measure_latency(std::string_view name, TestEndpoint& endpoint) {
  const proto::Message request = make_payload_message(1, generate_random_bytes(2 * kKiB));
  print_latency(name, [&] {
    endpoint.send_message(request);
    endpoint.messages.wait_for_value();
  });
}

// Follows the threads of a save: a posted task sends to three edges, each acknowledges after
// background work, and the second acknowledgement completes the save. No disk is involved.
void measure_save_latency(const TestNetwork& network, TestNode& client) {
  std::deque<TestNode> edges;
  std::vector<TestEndpoint*> endpoints;
  std::map<uint64_t, int> acknowledgement_counts;
  BlockingQueue<uint64_t> saved_ids;
  const auto count_acknowledgement = [&](const proto::Message& reply) {
    if (++acknowledgement_counts[reply.request_id()] == 2) {
      saved_ids.push_value(reply.request_id());
    }
  };
  for (const char* name : {"edge-0", "edge-1", "edge-2"}) {
    TestNode& edge = edges.emplace_back(network.make_node_options(name, proto::ROLE_EDGE));
    TestEndpoint& outgoing = *endpoints.emplace_back(&client.connect(edge.get_connect_options()));
    TestEndpoint& incoming = edge.wait_for_connection();
    set_message_handler(outgoing, count_acknowledgement);
    set_message_handler(incoming, [&incoming](const proto::Message& request) {
      incoming.runtime.run_in_background(
          [] {},
          [&incoming, request_id = request.request_id()] {
            incoming.connection->send_message(make_payload_message(request_id));
          });
    });
  }
  uint64_t request_id = 0;
  const Task send_epoch = [&] {
    const proto::Message request = make_payload_message(++request_id, std::string(2 * kKiB, 'a'));
    for (TestEndpoint* endpoint : endpoints) {
      endpoint->connection->send_message(request);
    }
  };
  print_latency("save on 2 of 3 edges", [&] {
    client.get_runtime().run_serialized([&] { client.get_runtime().post_task(send_epoch); });
    saved_ids.wait_for_value();
  });
  std::ranges::for_each(endpoints, &TestEndpoint::close_connection);
}

void spin_for(Duration duration) {
  for (const auto end_time = Clock::now() + duration; Clock::now() < end_time;) {
  }
}

// Each thread holds the runtime's mutex for 2 us and then works without it for 20 us.
void measure_contention(ThreadedRuntime& runtime, int thread_count) {
  uint64_t call_count = 0;
  std::vector<std::jthread> threads(thread_count);
  std::ranges::generate(threads, [&] {
    return std::jthread([&](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        runtime.run_serialized([&] {
          spin_for(2us);
          ++call_count;
        });
        spin_for(20us);
      }
    });
  });
  std::this_thread::sleep_for(kMeasurementTime);
  threads.clear();
  fmt::print("{:<44} {:.0f} calls/s\n", fmt::format("run_serialized, {} threads", thread_count),
             call_count / (kMeasurementTime / 1.0s));
}

void measure_throughput(std::string_view name, TestEndpoint& endpoint, const std::string& payload) {
  const auto message = std::make_shared<const proto::Message>(make_payload_message(1, payload));
  const size_t window_message_count = std::min<size_t>(32 * kMiB / payload.size(), 10'000);
  const Clock::time_point start_time = Clock::now();
  size_t sent_count = 0;
  for (size_t acknowledged_count = 0; acknowledged_count < std::max<size_t>(sent_count, 1);
       ++acknowledged_count) {
    while (sent_count < acknowledged_count + window_message_count &&
           Clock::now() < start_time + kMeasurementTime) {
      endpoint.runtime.run_serialized([&] { endpoint.connection->send_shared_message(message); });
      ++sent_count;
    }
    endpoint.messages.wait_for_value();
  }
  const double messages_per_second = sent_count / ((Clock::now() - start_time) / 1.0s);
  fmt::print("{:<44} {:.2f} Gbit/s, {:.0f} messages/s\n", name,
             messages_per_second * payload.size() * 8 / 1e9, messages_per_second);
}

std::string generate_compressible_bytes(size_t size_bytes) {
  std::string bytes = generate_random_bytes(size_bytes);
  std::ranges::transform(bytes, bytes.begin(), [](char byte) { return byte & 7; });
  return bytes;
}

void run_benchmarks() {
  const TestNetwork network;
  TestNode server(network.make_node_options("server", proto::ROLE_SERVER));
  TestNode client(network.make_node_options("client", proto::ROLE_CLIENT));
  network.create_link_conditions(
      {.sites = {{"site", 40ms, 1'000'000'000}}, .nodes = {{"datacenter-node", "", ""}}});
  TestNode near_client(network.make_emulated_node_options("datacenter-node", proto::ROLE_CLIENT));
  TestNode far_client(network.make_emulated_node_options("site", proto::ROLE_CLIENT));
  const std::string random_payload = generate_random_bytes(kMiB);

  TestEndpoint& control = connect_to_acknowledger(client, server, false);
  TestEndpoint& bulk = connect_to_acknowledger(client, server, true);
  TestEndpoint& compressed = connect_to_acknowledger(client, server, true, true);
  measure_latency("control", control);
  measure_latency("control, emulated LAN", connect_to_acknowledger(near_client, server, false));
  measure_latency("bulk", bulk);
  measure_save_latency(network, client);
  measure_contention(client.get_runtime(), 8);
  measure_throughput("control, 100 B", control, generate_random_bytes(100));
  measure_throughput("control, 1 MiB", control, random_payload);
  measure_throughput("bulk, 1 MiB", bulk, random_payload);
  measure_throughput("bulk, 1 MiB, zstd, incompressible", compressed, random_payload);
  measure_throughput("bulk, 1 MiB, zstd, 3 random bits per byte", compressed,
                     generate_compressible_bytes(kMiB));

  TestEndpoint& far_control = connect_to_acknowledger(far_client, server, false);
  TestEndpoint& far_bulk = connect_to_acknowledger(far_client, server, true);
  measure_latency("40 ms, 1 Gbit/s: control, idle link", far_control);
  const std::jthread load(
      [&] { measure_throughput("40 ms, 1 Gbit/s: bulk, 1 MiB", far_bulk, random_payload); });
  measure_latency("40 ms, 1 Gbit/s: control, saturated link", far_control);
}

}  // namespace
}  // namespace epochfs::net

int main() { epochfs::net::run_benchmarks(); }
