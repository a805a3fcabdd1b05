#pragma once

#include <filesystem>

#include "core/hash.hpp"

namespace playhead {

/// An empty directory that is removed with its contents on destruction.
class TemporaryDirectory {
 public:
  TemporaryDirectory() { std::filesystem::create_directory(path_); }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_ =
      std::filesystem::temp_directory_path() / ("playhead-test-" + encode_hex(generate_random_bytes(8)));
};

}  // namespace playhead
