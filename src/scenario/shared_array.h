#pragma once

#include <sys/mman.h>

#include <span>

#include "base/check.h"

namespace epochfs::scenario {

// Elements that stay shared with the processes forked later. All their bytes start as zero.
template <typename Element>
class SharedArray {
 public:
  explicit SharedArray(size_t count = 1) : size_bytes_(count * sizeof(Element)) {
    void* memory =
        mmap(nullptr, size_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED, "size_bytes={}", size_bytes_);
    elements_ = {static_cast<Element*>(memory), count};
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(elements_.data(), size_bytes_); }

  Element& operator[](size_t index) const { return elements_[index]; }
  Element* operator->() const { return elements_.data(); }
  [[nodiscard]] std::span<Element> get_elements() const { return elements_; }

 private:
  size_t size_bytes_;
  std::span<Element> elements_;
};

}  // namespace epochfs::scenario
