#pragma once

#include "encoder/encoder_options.hpp"
