#include "cli/secret_file.hpp"

#include <algorithm>
#include <sstream>

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <fcntl.h>
#include <unistd.h>

#include "core/error.hpp"
#include "core/file.hpp"
#include "core/hash.hpp"
#include "store/disk.hpp"

namespace playhead {
namespace {

constexpr std::size_t minimum_secret_size = 16;
constexpr auto byte_order_mark = "\xEF\xBB\xBF";

}  // namespace

void create_secret_file(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) {
    return;
  }
  Disk& disk = get_system_disk();
  const std::string temporary_path = fmt::format("{}.{}", path.string(), encode_hex(generate_random_bytes(8)));
  write_all(open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0600).get(),
            encode_hex(generate_random_bytes(32)) + "\n");
  disk.sync(temporary_path);
  if (::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    throw_errno("cannot create " + path.string());
  }
  disk.remove(temporary_path);
  disk.sync(std::filesystem::absolute(path).parent_path());
}

Secrets read_secret_file(const std::filesystem::path& path) {
  Secrets secrets;
  std::string text = boost::erase_first_copy(read_file(path), byte_order_mark);
  std::ranges::replace(text, '\r', '\n');
  std::istringstream lines(text);
  for (std::string line; std::getline(lines >> std::ws, line);) {
    secrets.values.push_back(boost::trim_copy(line));
  }
  const auto is_short = [](const std::string& secret) { return secret.size() < minimum_secret_size; };
  if (secrets.values.empty() || std::ranges::any_of(secrets.values, is_short)) {
    throw Error(ErrorCode::bad_request, fmt::format("{} must hold one secret of at least {} characters per line",
                                                    path.string(), minimum_secret_size));
  }
  return secrets;
}

}  // namespace playhead
