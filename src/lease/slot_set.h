#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

namespace epochfs::lease {

// A set of small integers. 1,000 members take 128 bytes, so a copy or a comparison is cheap.
class SlotSet {
 public:
  SlotSet() = default;
  // `words` must be a result of get_words.
  explicit SlotSet(std::span<const uint64_t> words) : words_(words.begin(), words.end()) {}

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

  void add_members(const SlotSet& other) {
    words_.resize(std::max(words_.size(), other.words_.size()));
    for (size_t index = 0; index < other.words_.size(); ++index) {
      words_[index] |= other.words_[index];
    }
  }

  [[nodiscard]] bool contains(size_t slot) const {
    return slot / kWordBits < words_.size() &&
           ((words_[slot / kWordBits] >> (slot % kWordBits)) & 1U) != 0;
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

  // Bit `slot % 64` of word `slot / 64` is set for each member.
  [[nodiscard]] std::span<const uint64_t> get_words() const { return words_; }

  friend bool operator==(const SlotSet&, const SlotSet&) = default;

 private:
  static constexpr size_t kWordBits = 64;

  absl::InlinedVector<uint64_t, 2> words_;  // The last word is not zero.
};

}  // namespace epochfs::lease
