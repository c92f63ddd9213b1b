#include "net/tls_context.h"

#include <algorithm>
#include <array>
#include <span>

#include "net/certificate.h"

namespace epochfs::net {
namespace {

constexpr const char* kCipherSuites = "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256";
constexpr unsigned char kSessionIdContext = 1;
constexpr long kMaxIncomingSessionCount = 16384;
// In the wire format of ALPN: the name follows its length.
constexpr auto kBackupTestProtocols = std::to_array<unsigned char>({4, 't', 'e', 's', 't'});

int select_backup_test_protocol(SSL* /*session*/, const unsigned char** name,
                                unsigned char* name_bytes, const unsigned char* offered_protocols,
                                unsigned int offered_bytes, void* /*argument*/) {
  if (!std::ranges::equal(std::span(offered_protocols, offered_bytes), kBackupTestProtocols)) {
    return SSL_TLSEXT_ERR_NOACK;
  }
  *name_bytes = kBackupTestProtocols[0];
  *name = &kBackupTestProtocols[1];
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

Result<TlsContext> load_tls_context(const std::filesystem::path& credential_path,
                                    bool is_backup_test) {
  ASSIGN_OR_RETURN(const PemBundle bundle, read_pem_bundle(credential_path));
  if (!bundle.key || bundle.certificates.size() != 2) {
    return make_error(std::errc::invalid_argument,
                      "{:?} is not a credential: expected a private key and 2 certificates",
                      credential_path.string());
  }
  TlsContext context;
  ASSIGN_OR_RETURN(context.credential, extract_credential(*bundle.certificates[0]));
  context.settings.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* settings = context.settings.get();
  if (settings == nullptr || SSL_CTX_set_min_proto_version(settings, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(settings, kCipherSuites) != 1 ||
      SSL_CTX_use_cert_and_key(settings, bundle.certificates[0].get(), bundle.key.get(), nullptr,
                               /*override=*/1) != 1 ||
      X509_STORE_add_cert(SSL_CTX_get_cert_store(settings), bundle.certificates[1].get()) != 1 ||
      SSL_CTX_set_session_id_context(settings, &kSessionIdContext, 1) != 1 ||
      SSL_CTX_set_num_tickets(settings, 1) != 1) {
    return make_openssl_error(std::errc::invalid_argument,
                              fmt::format("cannot use credential {:?}", credential_path.string()));
  }
  SSL_CTX_set_verify(settings, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(settings, 0);               // No intermediate authorities.
  SSL_CTX_set_mode(settings, SSL_MODE_NO_AUTO_CHAIN);  // The peer has the authority's certificate.
  // A ticket only names a session in this process. A stateless one would contain the peer's
  // certificate, which OpenSSL parses again at each use.
  SSL_CTX_set_options(settings, SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(settings, SSL_SESS_CACHE_SERVER);
  SSL_CTX_sess_set_cache_size(settings, kMaxIncomingSessionCount);
  SSL_CTX_set_read_ahead(settings, 1);  // One system call for a record's header and body.
  context.is_backup_test = is_backup_test;
  if (is_backup_test) {
    SSL_CTX_set_alpn_select_cb(settings, select_backup_test_protocol, nullptr);
    if (SSL_CTX_set_alpn_protos(settings, kBackupTestProtocols.data(),
                                kBackupTestProtocols.size()) != 0) {
      return make_openssl_error(std::errc::not_enough_memory, "cannot set the ALPN protocols");
    }
  }
  return context;
}

}  // namespace epochfs::net
