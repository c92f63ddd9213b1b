#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/units.h"

namespace epochfs {

// Random draws that depend only on the seed. The standard distributions are avoided because their
// results differ between library versions.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t draw_number() { return engine_(); }
  // Returns a number in [0, bound). `bound` must be positive.
  uint64_t draw_below(uint64_t bound) { return engine_() % bound; }
  // Both bounds are inclusive.
  uint64_t draw_between(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  // Returns true with a probability of `percent` in 100.
  bool draw_chance(uint64_t percent) { return draw_below(100) < percent; }
  // `elements` must not be empty.
  template <typename Container>
  decltype(auto) draw_element(Container& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }

 private:
  std::mt19937_64 engine_;
};

template <typename Value>
Value draw_one_of(SeededRandom& random, std::initializer_list<Value> values) {
  return random.draw_element(values);
}

}  // namespace epochfs
