#include "jobs/fragment_verifier.hpp"

#include "core/log.hpp"

namespace playhead {

void FragmentVerifier::add_fragment(const RenditionId& rendition, const Bytes& fragment) {
  pending_.emplace_back(rendition, fragment);
  if (pending_.size() == 1) {
    loop_.spawn(verify_fragments(shared_from_this()));
  }
}

Task<> FragmentVerifier::verify_fragments(std::shared_ptr<FragmentVerifier> self) {
  try {
    while (!self->pending_.empty()) {
      // A fragment that arrives during the verification may derive from later reads.
      const std::size_t covered_count = self->pending_.size();
      if (!co_await self->source_->verify(self->stop_)) {
        break;
      }
      for (std::size_t count = 0; count < covered_count; ++count) {
        std::apply(self->on_verified_, self->pending_.front());
        self->pending_.pop_front();
      }
    }
  } catch (const Error& error) {
    log_debug("fragment_verification_failed", error.to_json());
  }
}

}  // namespace playhead
