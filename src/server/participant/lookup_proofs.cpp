#include "server/participant/lookup_proofs.h"

#include <fmt/format.h>

#include "model/cluster_map.h"
#include "model/known_objects.h"
#include "model/lease_mode.h"
#include "model/range_map.h"
#include "server/shard_secret.h"

namespace epochfs::server {
namespace {

// Returns an empty string if the shard can have no secret yet.
std::string derive_token(ShardContext& context, const proto::Credential& credential,
                         const proto::LookupProof& proof) {
  return has_format_version(context.get_cluster_map(), kSecretFormatVersion)
             ? derive_secret(context, fmt::format("lookup {} {} {}", credential.credential_id(),
                                                  proof.first_inode_id(), proof.inode_count()))
             : std::string();
}

void add_run(InodeId first_id, uint32_t inode_count, InodeId parent_id,
             proto::AcquireReply& grant) {
  auto& proofs = *grant.mutable_lookup_proofs();
  if (const auto last = proofs.rbegin(); last != proofs.rend() && last->parent_id() == parent_id &&
                                         last->first_inode_id() + last->inode_count() == first_id) {
    last->set_inode_count(last->inode_count() + inode_count);
    return;
  }
  proto::LookupProof& proof = *proofs.Add();
  proof.set_first_inode_id(first_id);
  proof.set_inode_count(inode_count);
  proof.set_parent_id(parent_id);
}

}  // namespace

void add_lookup_proofs(ShardContext& context, const proto::Credential& credential,
                       const proto::AcquireRequest& request, proto::AcquireReply& grant) {
  for (const proto::Object& object : grant.objects()) {
    if (const auto& parent_ids = object.access().parent_ids(); !parent_ids.empty()) {
      add_run(object.inode_id(), 1, parent_ids[0], grant);
    }
  }
  if (!grant.is_unchanged().empty()) {
    RangeMap<LeaseMode> modes;
    for (const proto::Lease& lease : grant.leases()) {
      modes.assign_value(get_range(lease), lease.mode());
    }
    const auto known_objects = decode_known_objects(request.prefetch().known_objects());
    for (int index = 0; index < grant.is_unchanged_size(); ++index) {
      if (const InodeId inode_id = known_objects[index].inode_id;
          grant.is_unchanged(index) && is_readable(modes.get_value({inode_id, kAccessPosition}))) {
        add_run(inode_id, 1, /*parent_id=*/0, grant);
      }
    }
  }
  if (grant.fresh_inode_count() != 0) {
    add_run(grant.first_fresh_inode_id(), grant.fresh_inode_count(), /*parent_id=*/0, grant);
  }
  for (proto::LookupProof& proof : *grant.mutable_lookup_proofs()) {
    proof.set_token(derive_token(context, credential, proof));
  }
}

InodeId find_proven_object(ShardContext& context, const proto::Credential& credential,
                           const proto::AcquireRequest& request) {
  const proto::LookupProof& proof = request.lookup_proof();
  if (request.required().empty() || proof.token().empty() ||
      proof.token() != derive_token(context, credential, proof)) {
    return 0;
  }
  const InodeId inode_id = request.required(0).begin_inode_id();
  return inode_id - proof.first_inode_id() < proof.inode_count() ? inode_id : 0;
}

}  // namespace epochfs::server
