#pragma once

#include <functional>
#include <string_view>

#include "media/source_reader.hpp"

namespace playhead {

struct MemorySourceReader final : SourceReader {
  explicit MemorySourceReader(std::string_view source_content) : content(source_content) {}

  std::int64_t get_size() const override { return std::ssize(content); }
  std::size_t read(std::int64_t offset, std::span<char> buffer) override {
    before_read(offset);
    return content.copy(buffer.data(), std::min(buffer.size(), maximum_read_size), offset);
  }

  std::string_view content;
  std::size_t maximum_read_size = std::string_view::npos;
  std::function<void(std::int64_t offset)> before_read = [](std::int64_t) {};
};

}  // namespace playhead
