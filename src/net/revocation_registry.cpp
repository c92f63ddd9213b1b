#include "net/revocation_registry.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <cerrno>
#include <sstream>
#include <tuple>

#include "base/file_descriptor.h"
#include "base/unreadable_file.h"
#include "base/whole_file.h"

namespace epochfs::net {
namespace {

constexpr std::string_view kFormatLine = "epochfs revocations version 1\n";

std::string append_checksum(std::string_view body) {
  return fmt::format("{}checksum {:016x}\n", body, XXH3_64bits(body.data(), body.size()));
}

std::string encode_revocations(const proto::CredentialRevocations& revocations) {
  return append_checksum(
      fmt::format("{}{}\n", kFormatLine, fmt::join(revocations.credential_ids(), "\n")));
}

proto::CredentialRevocations decode_revocations(const std::string& text) {
  proto::CredentialRevocations revocations;
  std::istringstream stream(text);
  stream.ignore(kFormatLine.size());
  for (uint64_t credential_id = 0; stream >> credential_id;) {
    revocations.add_credential_ids(credential_id);
  }
  return revocations;
}

// Keeps the ids that another process has stored. A remount can leave two daemons with one file.
Result<void> merge_into_file(const std::filesystem::path& path,
                             proto::CredentialRevocations revocations) {
  // Any user could lock the list itself, which all may read.
  const FileDescriptor lock(
      open((path.string() + ".lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX));
  const std::string text = read_whole_file(path).value_or("");
  if (const auto stored = decode_revocations(text); text == encode_revocations(stored)) {
    std::set<uint64_t> ids(stored.credential_ids().begin(), stored.credential_ids().end());
    ids.insert(revocations.credential_ids().begin(), revocations.credential_ids().end());
    revocations.mutable_credential_ids()->Assign(ids.begin(), ids.end());
  }
  return replace_file(path, encode_revocations(revocations));
}

}  // namespace

Result<void> RevocationRegistry::use_file(const std::filesystem::path& path) {
  proto::CredentialRevocations revocations;
  bool is_damaged = false;
  if (std::error_code error; std::filesystem::exists(path, error)) {
    ASSIGN_OR_RETURN(const std::string text, read_checksummed_file(path));
    revocations = decode_revocations(text);
    is_damaged = text != append_checksum(text.substr(0, text.rfind("checksum ")));
    if (is_damaged) {
      spdlog::error(
          "path={:?} fails its checksum and is ignored; the shards supply their revocations again",
          path.string());
      revocations.Clear();
    } else if (text != encode_revocations(revocations)) {
      return make_error(std::errc::not_supported, "path={:?} has another format than {:?}",
                        path.string(), kFormatLine);
    }
  }
  add_revocations(revocations);
  const std::scoped_lock lock(file_mutex_);
  path_ = path;
  stored_count_ = is_damaged ? -1 : revocations.credential_ids_size();
  return {};
}

bool RevocationRegistry::add_revocations(const proto::CredentialRevocations& revocations) {
  if (ignores_new_revocations_) {
    return false;
  }
  const std::scoped_lock lock(mutex_);
  const size_t previous_count = credential_ids_.size();
  credential_ids_.insert(revocations.credential_ids().begin(), revocations.credential_ids().end());
  is_empty_ = credential_ids_.empty();
  return !path_.empty() && credential_ids_.size() != previous_count;
}

proto::CredentialRevocations RevocationRegistry::list_revocations() const {
  const std::scoped_lock lock(mutex_);
  proto::CredentialRevocations revocations;
  revocations.mutable_credential_ids()->Add(credential_ids_.begin(), credential_ids_.end());
  return revocations;
}

Result<void> RevocationRegistry::check_peer(const proto::Credential& credential) const {
  if (is_empty_ || credential.role() != proto::ROLE_SERVER) {
    return {};
  }
  const std::scoped_lock lock(mutex_);
  if (credential_ids_.contains(credential.credential_id())) {
    return make_error(static_cast<std::errc>(EKEYREVOKED),
                      "the server's credential_id={} is revoked", credential.credential_id());
  }
  return {};
}

Result<void> RevocationRegistry::store_revocations() {
  const std::scoped_lock lock(file_mutex_);
  const proto::CredentialRevocations revocations = list_revocations();
  if (path_.empty() || revocations.credential_ids_size() == stored_count_) {
    return {};
  }
  if (Result<void> result = merge_into_file(path_, revocations); !result) {
    spdlog::error("cannot store the revocations: {}", result.error().message);
    return result;
  }
  stored_count_ = revocations.credential_ids_size();
  return {};
}

}  // namespace epochfs::net
