#pragma once

namespace playhead {

enum class Transport { tcp, utp, web_seed };

}  // namespace playhead
