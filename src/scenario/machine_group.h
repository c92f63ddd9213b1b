#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "scenario/shared_array.h"

namespace epochfs::scenario {

struct MachineGroupOptions {
  uint32_t machine_index = 0;
  uint32_t machine_count = 1;
  std::string address;  // HOST:PORT, on which machine 0 listens for the others.
};

// The load machines of one run. Each runs the same scenario code and makes the same sequence of
// calls on this object; every call blocks until all machines have made it. The machines exchange
// only arrays of numbers, through machine 0, over unauthenticated TCP. Starts no thread.
class MachineGroup {
 public:
  // Waits for all machines. Fails unless they have the same `fingerprint` and distinct indexes.
  [[nodiscard]] static Result<std::unique_ptr<MachineGroup>> join_machines(
      const MachineGroupOptions& options, uint64_t fingerprint);
  ~MachineGroup();

  [[nodiscard]] uint32_t get_machine_index() const { return options_.machine_index; }
  [[nodiscard]] uint32_t get_machine_count() const { return options_.machine_count; }

  // Returns the concatenation of the `words` of all machines, in the order of their indexes.
  Result<std::vector<uint64_t>> gather_words(std::span<const uint64_t> words);
  Result<void> wait_for_machines();
  // Replaces each 64-bit word of the arrays with its sum over the machines. That merges counters,
  // histograms, and elements that only one machine has written. Call it once per array.
  template <typename... Elements>
  Result<void> merge_arrays(const SharedArray<Elements>&... arrays) {
    static_assert(((sizeof(Elements) % sizeof(uint64_t) == 0) && ...));
    for (const std::span<std::byte> bytes :
         {std::span<std::byte>(std::as_writable_bytes(arrays.get_elements()))...}) {
      RETURN_IF_ERROR(
          sum_words({reinterpret_cast<uint64_t*>(bytes.data()), bytes.size() / sizeof(uint64_t)}));
    }
    return {};
  }

 private:
  struct Sockets;

  explicit MachineGroup(MachineGroupOptions options);
  Result<void> sum_words(std::span<uint64_t> words);

  MachineGroupOptions options_;
  std::unique_ptr<Sockets> sockets_;
};

// Returns the shortest of several TCP handshakes with `address`, in seconds.
[[nodiscard]] Result<double> measure_round_trip_seconds(const std::string& address);

}  // namespace epochfs::scenario
