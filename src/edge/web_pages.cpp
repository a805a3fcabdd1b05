#include "edge/web_pages.hpp"

#include "core/file.hpp"
#include "core/future.hpp"

namespace playhead {
namespace {

const std::map<std::string, std::string> content_types = {{".html", "text/html; charset=utf-8"},
                                                          {".js", "text/javascript; charset=utf-8"},
                                                          {".css", "text/css; charset=utf-8"},
                                                          {".map", "application/json"},
                                                          {".svg", "image/svg+xml"},
                                                          {".png", "image/png"},
                                                          {".wasm", "application/wasm"},
                                                          {".woff2", "font/woff2"}};

/// The player reaches other hosts, has a blob URL for its media source and data URLs for bitmap subtitles, and runs
/// libass as WebAssembly.
constexpr const char* content_security_policy =
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src *; media-src * blob: data:; "
    "img-src 'self' blob: data:";

bool is_safe_name(const std::string& name) {
  return !name.empty() && !name.starts_with('.') && std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  });
}

}  // namespace

Task<HttpResponse> get_web_file(EventLoop& loop, const EdgeOptions& options, const ApiRequest& request) {
  const std::vector<std::string>& names = request.target.path_segments;
  std::filesystem::path path =
      options.web_directory.empty() ? get_executable_directory() / "../share/playhead/web" : options.web_directory;
  path /= names.empty() ? "index" : fmt::to_string(fmt::join(names, "/"));
  if (!path.has_extension()) {
    path += ".html";
  }
  const auto read_content = [&] {
    std::error_code ignored;
    if (!std::ranges::all_of(names, is_safe_name) || !content_types.contains(path.extension()) ||
        !std::filesystem::is_regular_file(path, ignored)) {
      throw Error(ErrorCode::not_found, "neither a route nor a file in web_dir matches the path");
    }
    return Bytes(read_file(path));
  };
  const Bytes content = co_await run_blocking(loop, read_content);
  // The pages' URLs are relative, so they break below "/operator/".
  if (const std::string& target = request.http.target; !names.empty() && get_target_path(target).ends_with('/')) {
    co_return HttpResponse{308, {{"Location", "../" + names.back()}}};
  }
  co_return HttpResponse{200,
                         {{"Content-Type", content_types.at(path.extension())},
                          {"Cache-Control", "no-cache"},
                          {"Content-Security-Policy", content_security_policy},
                          {"Referrer-Policy", "no-referrer"}},
                         content};
}

}  // namespace playhead
