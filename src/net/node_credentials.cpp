#include "net/node_credentials.h"

#include <algorithm>

#include "net/certificate_authority.h"

namespace epochfs::net {

Result<void> issue_missing_credentials(const std::filesystem::path& authority_directory,
                                       std::span<const NodeCredentialFile> files) {
  const auto is_missing = [](const NodeCredentialFile& file) { return !exists(file.path); };
  Result<CertificateAuthority> authority = CertificateAuthority::open(authority_directory);
  if (!authority && authority.error().code == std::errc::no_such_file_or_directory &&
      std::ranges::all_of(files, is_missing)) {
    authority = CertificateAuthority::create(authority_directory);
  }
  for (const NodeCredentialFile& file : files) {
    if (!is_missing(file)) {
      continue;
    }
    if (!authority) {
      return tl::unexpected(authority.error());
    }
    proto::Credential credential;
    credential.set_name(file.name);
    credential.set_role(file.role);
    credential.set_may_act_as_root(file.role == proto::ROLE_CLIENT);
    create_directories(file.path.parent_path());
    RETURN_IF_ERROR(authority->issue_credential(credential, file.path));
  }
  return {};
}

}  // namespace epochfs::net
