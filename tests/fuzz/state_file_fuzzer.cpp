#include "catalogue/stored_revocations.hpp"
#include "core/file.hpp"
#include "fuzzer.hpp"
#include "support/temporary_directory.hpp"
#include "support/virtual_time.hpp"

/// Reads `input` as a checksummed file, and then as the content of a revocation file with a valid checksum.
void playhead::fuzz_input(const std::string& input) {
  static const TemporaryDirectory directory;
  const StateFiles files(get_system_disk(), directory.get_path());
  const std::string name = "catalogue/revocations-0";
  std::filesystem::remove_all(files.get_path("catalogue"));
  files.create_directory("catalogue");
  write_file(files.get_path(name), input);
  const std::optional<Bytes> content = files.read_file(name);
  require_property(!content || input.ends_with(content->view()));

  files.write_file(name, Bytes(input));
  VirtualTime time;
  try {
    const StoredRevocations revocations(time.add_loop(), files, true);
    require_property(revocations.list_member_revocations().size() <= revocations.count_revocations());
    time.advance(1s);
  } catch (const Json::exception& exception) {
    // No release writes such a file, and a host refuses to start with it.
    throw Error(ErrorCode::internal, exception.what());
  }
}
