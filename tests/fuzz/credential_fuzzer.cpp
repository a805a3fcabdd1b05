#include "edge/access/tokens.hpp"
#include "edge/viewing/viewing_id.hpp"
#include "fuzzer.hpp"

void playhead::fuzz_input(const std::string& input) {
  const Secrets secrets{{"a secret that the fuzzer does not know"}};
  if (input.size() % 2 == 0) {
    verify_token(secrets, input);
  } else {
    verify_viewing_id(secrets, input);
  }
  // No input is signed, so each must have been rejected.
  std::abort();
}
