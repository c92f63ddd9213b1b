#pragma once

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cstddef>
#include <cstdint>

namespace epochfs::lease {

// A set of small integers. 1,000 members take 128 bytes, so a copy or a comparison is cheap.
class SlotSet {
 public:
  void set_membership(size_t slot, bool is_member) {
    const size_t index = slot / kWordBits;
    const uint64_t mask = uint64_t{1} << (slot % kWordBits);
    if (is_member) {
      if (index >= words_.size()) {
        words_.resize(index + 1);
      }
      words_[index] |= mask;
    } else if (index < words_.size()) {
      words_[index] &= ~mask;
      while (!words_.empty() && words_.back() == 0) {
        words_.pop_back();
      }
    }
  }

  // Calls `predicate(slot)` for the members, ascending, until it returns true.
  template <typename Predicate>
  bool find_member(Predicate predicate) const {
    for (size_t index = 0; index < words_.size(); ++index) {
      for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
        if (predicate((index * kWordBits) + static_cast<size_t>(std::countr_zero(word)))) {
          return true;
        }
      }
    }
    return false;
  }

  friend bool operator==(const SlotSet&, const SlotSet&) = default;

 private:
  static constexpr size_t kWordBits = 64;

  absl::InlinedVector<uint64_t, 2> words_;  // The last word is not zero.
};

}  // namespace epochfs::lease
