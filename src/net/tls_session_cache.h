#pragma once

#include <openssl/ssl.h>

#include <map>
#include <mutex>
#include <string>

#include "net/openssl_support.h"

namespace epochfs::net {

// The latest TLS session with each address to which a node has connected. Thread-safe. It stores
// and returns copies, because OpenSSL invalidates the session of a connection that uses it.
class TlsSessionCache {
 public:
  using Session = OpenSslPointer<SSL_SESSION, SSL_SESSION_free>;

  void store_session(const std::string& address, const SSL_SESSION& session) {
    const std::scoped_lock lock(mutex_);
    if (Session copy{SSL_SESSION_dup(&session)}) {
      sessions_[address] = std::move(copy);
    }
  }

  // Returns null if there is none.
  [[nodiscard]] Session find_session(const std::string& address) const {
    const std::scoped_lock lock(mutex_);
    const auto element = sessions_.find(address);
    return Session(element == sessions_.end() ? nullptr : SSL_SESSION_dup(element->second.get()));
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, Session> sessions_;
};

}  // namespace epochfs::net
