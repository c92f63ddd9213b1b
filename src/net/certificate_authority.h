#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/result.h"
#include "proto/cluster.pb.h"

namespace epochfs::net {

struct PemBundle;

constexpr size_t kMaxCredentialNameBytes = 64;  // The limit of an X.509 common name.

// Issues the credentials of one cluster. Its directory holds the key and certificate, and a copy of
// every issued certificate. Thread-safe, and several processes may use one directory.
class CertificateAuthority {
 public:
  // Creates `directory` if necessary. Fails with errc::file_exists if it holds an authority.
  [[nodiscard]] static Result<CertificateAuthority> create(const std::filesystem::path& directory);
  // Fails with errc::no_such_file_or_directory if `directory` holds no authority.
  [[nodiscard]] static Result<CertificateAuthority> open(const std::filesystem::path& directory);

  // Assigns `credential` a new credential_id, and returns it. Writes a private key, its certificate
  // and the authority's certificate to `output_path`, atomically and with mode 0600. Fails with
  // errc::file_exists if `output_path` exists.
  [[nodiscard]] Result<proto::Credential> issue_credential(
      proto::Credential credential, const std::filesystem::path& output_path) const;

  // Returns the issued credentials, ordered by name and credential_id.
  [[nodiscard]] Result<std::vector<proto::Credential>> list_credentials() const;

  [[nodiscard]] Result<bool> is_issuer_of(const std::filesystem::path& credential_path) const;

  // Notes in the directory that the cluster refuses the credential. It may be noted already.
  [[nodiscard]] Result<void> record_revocation(uint64_t credential_id) const;
  [[nodiscard]] bool is_revoked(uint64_t credential_id) const;

  // Records a new random cluster id in the directory, and returns it.
  [[nodiscard]] Result<uint64_t> issue_cluster_id() const;
  [[nodiscard]] Result<std::vector<uint64_t>> list_cluster_ids() const;

 private:
  CertificateAuthority(std::filesystem::path directory, std::shared_ptr<const PemBundle> bundle);

  [[nodiscard]] std::filesystem::path get_revocation_path(uint64_t credential_id) const;

  std::filesystem::path directory_;
  std::shared_ptr<const PemBundle> bundle_;
};

// Returns the credential in a file that CertificateAuthority::issue_credential wrote.
[[nodiscard]] Result<proto::Credential> read_credential(const std::filesystem::path& path);

}  // namespace epochfs::net
