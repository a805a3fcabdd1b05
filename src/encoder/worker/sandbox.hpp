#pragma once

namespace playhead {

/// Irreversibly confines every thread of this process to computing and to the descriptors that it already has. It can
/// no longer open a file or socket, start a process, or signal or trace another one. Its memory is limited, and it
/// dumps no core.
void enter_sandbox();

}  // namespace playhead
