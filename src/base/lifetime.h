#pragma once

#include <memory>
#include <utility>

namespace epochfs {

// A member that makes callbacks safe to invoke after the destruction of their object. The
// callbacks and the destruction must be serialized, as they are on one Runtime.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a callable that invokes `callback` unless this object was destroyed or reset.
  template <typename Callback>
  [[nodiscard]] auto guard_callback(Callback callback) const {
    return [token = std::weak_ptr(token_), callback = std::move(callback)]<typename... Arguments>(
               Arguments&&... arguments) mutable {
      if (!token.expired()) {
        callback(std::forward<Arguments>(arguments)...);
      }
    };
  }

  // Disables all callbacks guarded so far.
  void cancel_callbacks() { token_ = std::make_shared<char>(); }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace epochfs
