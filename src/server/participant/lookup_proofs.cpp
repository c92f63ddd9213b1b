#include "server/participant/lookup_proofs.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "model/cluster_map.h"
#include "server/shard_secret.h"

namespace epochfs::server {
namespace {

// Returns an empty string if the shard can have no secret yet.
std::string derive_token(ShardContext& context, const proto::Credential& credential,
                         InodeId inode_id) {
  return has_format_version(context.get_cluster_map(), kSecretFormatVersion)
             ? derive_secret(context,
                             fmt::format("lookup {} {}", credential.credential_id(), inode_id))
             : std::string();
}

}  // namespace

void add_lookup_proofs(ShardContext& context, const proto::Credential& credential,
                       const proto::AcquireRequest& request, proto::AcquireReply& grant) {
  absl::flat_hash_set<InodeId> required_ids;
  for (const proto::Lease& lease : request.required()) {
    required_ids.insert(lease.begin_inode_id());
  }
  // The child of a single name arrives with it.
  for (const proto::Object& object : grant.objects()) {
    if (object.entries_size() <= request.required_size() &&
        required_ids.contains(object.inode_id())) {
      for (const proto::Entry& entry : object.entries()) {
        required_ids.insert(entry.child_id());
      }
    }
  }
  for (const proto::Object& object : grant.objects()) {
    const proto::Access& access = object.access();
    if (!access.parent_ids().empty() &&
        (access.type() == proto::FILE_TYPE_DIRECTORY || required_ids.contains(object.inode_id()))) {
      proto::LookupProof& proof = *grant.add_lookup_proofs();
      proof.set_inode_id(object.inode_id());
      proof.set_parent_id(access.parent_ids(0));
      proof.set_token(derive_token(context, credential, object.inode_id()));
    }
  }
}

bool is_valid_lookup_proof(ShardContext& context, const proto::Credential& credential,
                           const proto::LookupProof& proof) {
  return !proof.token().empty() &&
         proof.token() == derive_token(context, credential, proof.inode_id());
}

}  // namespace epochfs::server
