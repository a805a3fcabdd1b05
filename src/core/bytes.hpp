#pragma once

#include <memory>
#include <string>
#include <string_view>

namespace playhead {

/// An immutable, reference-counted buffer. Copies and slices share memory and may cross threads.
class Bytes {
 public:
  Bytes() = default;

  explicit Bytes(std::string content) {
    auto storage = std::make_shared<const std::string>(std::move(content));
    view_ = *storage;
    owner_ = std::move(storage);
  }

  /// `owner` keeps the memory of `view` valid.
  Bytes(std::shared_ptr<const void> owner, std::string_view view) : owner_(std::move(owner)), view_(view) {}

  std::string_view view() const { return view_; }
  const char* data() const { return view_.data(); }
  std::size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  Bytes slice(std::size_t offset, std::size_t length = std::string_view::npos) const {
    return {owner_, view_.substr(offset, length)};
  }

  bool operator==(const Bytes& other) const { return view_ == other.view_; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace playhead
