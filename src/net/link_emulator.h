#pragma once

#include <boost/asio/io_context.hpp>
#include <string>

#include "net/byte_stream.h"
#include "net/link_conditions.h"

namespace epochfs::net {

// Returns a connector whose streams obey `conditions` as seen from `node_name`. `relay_context` has
// one thread, which carries the streams that cross a WAN link.
[[nodiscard]] Result<StreamConnector> make_emulating_connector(LinkConditions conditions,
                                                               std::string node_name,
                                                               asio::io_context& relay_context);

}  // namespace epochfs::net
