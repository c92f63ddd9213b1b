#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/openssl_support.h"
#include "proto/cluster.pb.h"

// X.509 certificates that carry a proto::Credential, and their PEM files.
namespace epochfs::net {

using CertificatePointer = OpenSslPointer<X509, X509_free>;

// The contents of a PEM file: an optional private key, then its certificate and its issuer's.
struct PemBundle {
  OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key;
  std::vector<CertificatePointer> certificates;
};

// Returns a new key and its self-signed certificate.
[[nodiscard]] Result<PemBundle> generate_authority_bundle();
// Returns a new key, its certificate for `credential`, and the certificate of `authority`.
[[nodiscard]] Result<PemBundle> generate_credential_bundle(const PemBundle& authority,
                                                           const proto::Credential& credential);
// Returns a random positive 63-bit number.
[[nodiscard]] uint64_t generate_serial_number();

// Does not verify the signature.
[[nodiscard]] Result<proto::Credential> extract_credential(const X509& certificate);

// Fails unless the file holds at least one certificate.
[[nodiscard]] Result<PemBundle> read_pem_bundle(const std::filesystem::path& path);
// Fails if the file exists.
[[nodiscard]] Result<void> write_pem_bundle(const PemBundle& bundle,
                                            const std::filesystem::path& path);

}  // namespace epochfs::net
