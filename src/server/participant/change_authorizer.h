#pragma once

#include "base/result.h"
#include "model/credential_rights.h"
#include "proto/peer.pb.h"

namespace epochfs::server {

// Judges a well-formed change of a restricted credential by the inode record before it, which is
// empty for a new object. Adds the entitlements that the change needs and proves to `reply`.
[[nodiscard]] Result<void> authorize_change(CredentialRights rights, const proto::Object& record,
                                            const proto::ObjectChange& change,
                                            proto::ValidateReply& reply);

}  // namespace epochfs::server
