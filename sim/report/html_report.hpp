#pragma once

#include "sim/check/checker.hpp"

namespace playhead::sim {

/// Returns a page without scripts or external resources. Its size is bounded, because it shows only the slowest waits
/// and the films on which they occurred.
std::string render_html_report(const std::filesystem::path& history_path, const CheckResult& result);

}  // namespace playhead::sim
