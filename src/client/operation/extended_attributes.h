#pragma once

#include "base/result.h"
#include "client/operation.h"

namespace epochfs::client {

// Sets or removes one attribute of `access`. On failure `access` may have changed.
[[nodiscard]] Result<void> change_extended_attribute(const ExtendedAttributeChange& change,
                                                     proto::Access& access);

}  // namespace epochfs::client
