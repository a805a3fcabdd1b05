#include "cluster/shared_text.hpp"

#define ZLIB_CONST
#include <zlib.h>

#include "core/hash.hpp"
#include "core/scope_exit.hpp"

namespace playhead {
namespace {

/// The entry of an indexed film is longer, and every other value of the fleet is shorter.
constexpr std::size_t min_compressed_size = 1000;
constexpr std::size_t max_dictionary_size = 4096;
/// Raw deflate with a window of 8 KiB, and small tables, because each text initializes them.
constexpr int window_bits = -13;
constexpr int memory_level = 4;

const Bytef* to_input(std::string_view text) { return reinterpret_cast<const Bytef*>(text.data()); }

/// Returns the start of the first `text` that the process has passed. The entries of films differ in few places.
std::string_view get_dictionary(std::string_view text) {
  static const std::string dictionary(text.substr(0, max_dictionary_size));
  return dictionary;
}

/// With valid arguments, zlib fails only for lack of memory.
void check_status(int status) {
  if (status != Z_OK && status != Z_STREAM_END) {
    throw std::bad_alloc();
  }
}

z_stream make_stream(std::string_view input, std::string& output) {
  return {.next_in = to_input(input),
          .avail_in = static_cast<uInt>(input.size()),
          .next_out = reinterpret_cast<Bytef*>(output.data()),
          .avail_out = static_cast<uInt>(output.size())};
}

std::string compress_text(std::string_view text) {
  const std::string_view dictionary = get_dictionary(text);
  std::string buffer(deflateBound(nullptr, text.size()), '\0');
  z_stream stream = make_stream(text, buffer);
  check_status(deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, window_bits, memory_level, Z_FIXED));
  const ScopeExit on_exit([&stream] { deflateEnd(&stream); });
  check_status(deflateSetDictionary(&stream, to_input(dictionary), dictionary.size()));
  check_status(deflate(&stream, Z_FINISH));
  return buffer.substr(0, stream.total_out);
}

std::string expand_text(std::string_view content, std::size_t size) {
  const std::string_view dictionary = get_dictionary("");
  std::string text(size, '\0');
  z_stream stream = make_stream(content, text);
  check_status(inflateInit2(&stream, window_bits));
  const ScopeExit on_exit([&stream] { inflateEnd(&stream); });
  check_status(inflateSetDictionary(&stream, to_input(dictionary), dictionary.size()));
  check_status(inflate(&stream, Z_FINISH));
  return text;
}

}  // namespace

SharedText::SharedText(std::string_view text)
    : content_(text.size() < min_compressed_size ? std::string(text) : compress_text(text)),
      size_(text.size()),
      checksum_(text.empty() ? 0 : compute_checksum(text)) {}

std::string SharedText::get() const {
  return size_ < min_compressed_size ? content_.get() : expand_text(content_.get(), size_);
}

}  // namespace playhead
