#pragma once

#include <gmock/gmock.h>

#include "core/error.hpp"

namespace playhead {

inline void PrintTo(ErrorCode code, std::ostream* stream) { *stream << get_error_name(code); }

/// Matches a callable that throws an Error with `code`.
inline auto throws_error(ErrorCode code) { return testing::Throws<Error>(testing::Property(&Error::get_code, code)); }

}  // namespace playhead
