#pragma once

#include "core/byte_order.hpp"  // IWYU pragma: export
