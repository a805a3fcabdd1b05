#include "core/error.hpp"
#include "encoder/backend.hpp"

namespace playhead {

std::unique_ptr<Backend> make_x264_backend() {
  throw Error(ErrorCode::internal, "the x264 back end is not implemented yet");
}

}  // namespace playhead
