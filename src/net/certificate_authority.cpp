#include "net/certificate_authority.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>
#include <tuple>

#include "base/whole_file.h"
#include "net/certificate.h"

namespace epochfs::net {
namespace {

constexpr std::string_view kAuthorityFileName = "authority.pem";
constexpr std::string_view kIssuedDirectoryName = "issued";
// Keeps a certificate below the 100 KiB that OpenSSL accepts from a peer.
constexpr int kMaxIdCount = 8192;

Result<void> validate_credential(const proto::Credential& credential) {
  const std::string& name = credential.name();
  if (name.empty() || name.size() > kMaxCredentialNameBytes ||
      !std::ranges::all_of(name, absl::ascii_isgraph)) {
    return make_error(std::errc::invalid_argument,
                      "name={:?} must have 1 to {} printable ASCII characters and no space", name,
                      kMaxCredentialNameBytes);
  }
  if (credential.role() == proto::Role{} || !proto::Role_IsValid(credential.role())) {
    return make_error(std::errc::invalid_argument, "role={} is not server, edge or client",
                      static_cast<int>(credential.role()));
  }
  const int id_count = credential.user_ids_size() + credential.group_ids_size();
  if (id_count > kMaxIdCount) {
    return make_error(std::errc::invalid_argument,
                      "credential lists {} users and groups; the limit is {}", id_count,
                      kMaxIdCount);
  }
  return {};
}

tl::unexpected<Error> make_directory_error(const std::filesystem::path& directory,
                                           std::error_code error) {
  return make_error(static_cast<std::errc>(error.value()), "cannot use directory {:?}: {}",
                    directory.string(), error.message());
}

}  // namespace

CertificateAuthority::CertificateAuthority(std::filesystem::path directory,
                                           std::shared_ptr<const PemBundle> bundle)
    : directory_(std::move(directory)), bundle_(std::move(bundle)) {}

Result<CertificateAuthority> CertificateAuthority::create(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory / kIssuedDirectoryName, error);
  if (error) {
    return make_directory_error(directory, error);
  }
  ASSIGN_OR_RETURN(const PemBundle bundle, generate_authority_bundle());
  RETURN_IF_ERROR(write_pem_bundle(bundle, directory / kAuthorityFileName));
  return open(directory);
}

Result<CertificateAuthority> CertificateAuthority::open(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kAuthorityFileName;
  ASSIGN_OR_RETURN(PemBundle bundle, read_pem_bundle(path));
  if (!bundle.key ||
      X509_check_private_key(bundle.certificates.front().get(), bundle.key.get()) != 1) {
    return make_error(std::errc::invalid_argument, "{:?} lacks the private key of its certificate",
                      path.string());
  }
  return CertificateAuthority(directory, std::make_shared<PemBundle>(std::move(bundle)));
}

Result<proto::Credential> CertificateAuthority::issue_credential(
    proto::Credential credential, const std::filesystem::path& output_path) const {
  RETURN_IF_ERROR(validate_credential(credential));
  credential.set_credential_id(generate_serial_number());
  ASSIGN_OR_RETURN(PemBundle bundle, generate_credential_bundle(*bundle_, credential));

  // The record comes first, so that a crash cannot leave a usable credential unlisted.
  const std::filesystem::path record_path =
      directory_ / kIssuedDirectoryName / fmt::format("{}.pem", credential.credential_id());
  auto key = std::move(bundle.key);
  RETURN_IF_ERROR(write_pem_bundle(bundle, record_path));
  bundle.key = std::move(key);
  if (Result<void> result = write_pem_bundle(bundle, output_path); !result) {
    std::error_code ignored_error;
    std::filesystem::remove(record_path, ignored_error);
    return tl::unexpected(std::move(result.error()));
  }
  return credential;
}

Result<std::vector<proto::Credential>> CertificateAuthority::list_credentials() const {
  const std::filesystem::path directory = directory_ / kIssuedDirectoryName;
  std::error_code error;
  std::vector<proto::Credential> credentials;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".pem") {
      ASSIGN_OR_RETURN(credentials.emplace_back(), read_credential(entry.path()));
    }
  }
  if (error) {
    return make_directory_error(directory, error);
  }
  std::ranges::sort(credentials, {}, [](const proto::Credential& credential) {
    return std::tuple(std::string_view(credential.name()), credential.credential_id());
  });
  return credentials;
}

Result<bool> CertificateAuthority::is_issuer_of(
    const std::filesystem::path& credential_path) const {
  ASSIGN_OR_RETURN(const PemBundle bundle, read_pem_bundle(credential_path));
  return X509_verify(bundle.certificates.front().get(), bundle_->key.get()) == 1;
}

Result<void> CertificateAuthority::record_revocation(uint64_t credential_id) const {
  return replace_file(get_revocation_path(credential_id), "");
}

bool CertificateAuthority::is_revoked(uint64_t credential_id) const {
  std::error_code ignored_error;
  return std::filesystem::exists(get_revocation_path(credential_id), ignored_error);
}

Result<uint64_t> CertificateAuthority::issue_cluster_id() const {
  const uint64_t cluster_id = generate_serial_number();
  RETURN_IF_ERROR(
      replace_file(directory_ / kIssuedDirectoryName / fmt::format("{}.cluster", cluster_id), ""));
  return cluster_id;
}

Result<std::vector<uint64_t>> CertificateAuthority::list_cluster_ids() const {
  const std::filesystem::path directory = directory_ / kIssuedDirectoryName;
  std::error_code error;
  std::vector<uint64_t> cluster_ids;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".cluster") {
      cluster_ids.push_back(std::strtoull(entry.path().stem().c_str(), nullptr, 10));
    }
  }
  if (error) {
    return make_directory_error(directory, error);
  }
  return cluster_ids;
}

std::filesystem::path CertificateAuthority::get_revocation_path(uint64_t credential_id) const {
  return directory_ / kIssuedDirectoryName / fmt::format("{}.revoked", credential_id);
}

Result<proto::Credential> read_credential(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const PemBundle bundle, read_pem_bundle(path));
  return extract_credential(*bundle.certificates.front()).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{:?}: {}", path.string(), error.message)};
  });
}

}  // namespace epochfs::net
