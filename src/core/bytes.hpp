#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace playhead {

/// An immutable, reference-counted buffer. Copies and slices share memory and may cross threads.
class Bytes {
 public:
  /// An open file that holds the same bytes at `offset`, which lets a sender use sendfile.
  struct FileLocation {
    int descriptor = -1;
    std::int64_t offset = 0;
  };

  Bytes() = default;

  explicit Bytes(std::string content) {
    auto storage = std::make_shared<const std::string>(std::move(content));
    view_ = *storage;
    owner_ = std::move(storage);
  }

  /// `owner` keeps the memory of `view`, and the descriptor of `file`, valid.
  Bytes(std::shared_ptr<const void> owner, std::string_view view, std::optional<FileLocation> file = std::nullopt)
      : owner_(std::move(owner)), view_(view), file_(file) {}

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  const std::optional<FileLocation>& get_file_location() const { return file_; }

  Bytes slice(std::size_t offset, std::size_t length = std::string_view::npos) const {
    Bytes result(owner_, view_.substr(offset, length), file_);
    if (result.file_) {
      result.file_->offset += static_cast<std::int64_t>(offset);
    }
    return result;
  }

  bool operator==(const Bytes& other) const { return view_ == other.view_; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
  std::optional<FileLocation> file_;
};

}  // namespace playhead
