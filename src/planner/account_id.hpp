#pragma once

#include "core/ids.hpp"

namespace playhead {

/// Whose share a viewing counts against: a digest of its token's `sub` claim, or else of the token. The empty id stands
/// for several members.
using AccountId = StrongType<struct AccountIdTag, std::string>;

}  // namespace playhead
