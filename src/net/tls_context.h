#pragma once

#include <openssl/ssl.h>

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "net/openssl_support.h"
#include "net/tls_session_cache.h"
#include "proto/cluster.pb.h"

namespace epochfs::net {

// A node's credential, configured for mutual TLS 1.3 with peers of the same authority.
struct TlsContext {
  OpenSslPointer<SSL_CTX, SSL_CTX_free> settings;
  proto::Credential credential;
  bool is_backup_test = false;
  std::shared_ptr<TlsSessionCache> outgoing_sessions = std::make_shared<TlsSessionCache>();
};

// A handshake negotiates an application protocol (ALPN) only if both ends have `is_backup_test`.
[[nodiscard]] Result<TlsContext> load_tls_context(const std::filesystem::path& credential_path,
                                                  bool is_backup_test = false);

}  // namespace epochfs::net
