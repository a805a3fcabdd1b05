#include "edge/devices/webdav_tree.hpp"

#include <ranges>

#include <fmt/chrono.h>

#include "media/link_variants.hpp"

namespace playhead {
namespace {

using Film = TitleIndex::Film;
using Title = TitleIndex::Title;

constexpr std::string_view link_extension = ".strm";
constexpr std::size_t recent_title_count = 100;
/// Of one entry in a reply to PROPFIND.
constexpr std::size_t typical_response_size = 400;
/// The segments "d" and the device's secret.
constexpr std::size_t root_depth = 2;

const Title unfinished_directory{.file_name = "Continue watching", .is_series = true};
const Title films_directory{.file_name = "Films", .is_series = true};
const Title recent_directory{.file_name = "Recently added", .is_series = true};
const Title series_directory{.file_name = "Series", .is_series = true};

std::span<const std::string> get_path(const DeviceRequest& request) {
  return std::span(request.api.target.path_segments).subspan(root_depth);
}

/// Returns the URL of the requested file or directory, without a trailing slash.
std::string make_node_url(const DeviceRequest& request) {
  std::string url = request.url;
  for (const std::string& segment : get_path(request)) {
    url += "/" + encode_url_component(segment);
  }
  return url;
}

std::string make_entry_url(const std::string& directory_url, const Title& entry) {
  return fmt::format("{}/{}{}", directory_url, encode_url_component(entry.file_name),
                     entry.is_series ? "/" : link_extension);
}

std::string make_plain_link_file(const DeviceRequest& request, const FilmId& film) {
  return request.make_play_url(film, request.device.rendition) + "\n";
}

/// `href` is percent-encoded, and no other property has a user's text, so nothing needs escaping. A directory has no
/// time, or Kodi would skip it in a scan while that is unchanged. `link_size` is that of a link file without its film's
/// id.
void append_properties(std::string& xml, const std::string& href, const Film* film, std::size_t link_size) {
  xml.append("<D:response><D:href>").append(href).append("</D:href><D:propstat><D:prop>");
  if (film == nullptr) {
    xml += "<D:resourcetype><D:collection/></D:resourcetype>";
  } else {
    const std::tm time = fmt::gmtime(film->added_at / 1000);
    std::array<char, sizeof("Thu, 01 Jan 1970 00:00:00 GMT")> date{};
    xml.append("<D:resourcetype/><D:getcontentlength>")
        .append(std::to_string(link_size + film->id.value.size()))
        .append("</D:getcontentlength><D:getlastmodified>")
        .append(date.data(), std::strftime(date.data(), date.size(), "%a, %d %b %Y %T GMT", &time))
        .append("</D:getlastmodified>");
  }
  xml += "</D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>\n";
}

std::vector<const Title*> list_ready_episodes(const TitleIndex::Series& series) {
  std::vector<const Title*> episodes;
  std::ranges::copy_if(series.episodes, std::back_inserter(episodes), &Film::is_ready);
  return episodes;
}

}  // namespace

Task<HttpResponse> WebDavTree::describe_options(const DeviceRequest& /*request*/) {
  co_return HttpResponse{200,
                         {{"DAV", "1"}, {"Allow", "GET, HEAD, OPTIONS, PROPFIND"}, {"Content-Type", "text/plain"}}};
}

Task<HttpResponse> WebDavTree::list_properties(const DeviceRequest& request) {
  const std::string_view depth = get_header(request.api.http.headers, "depth");
  if (depth == "infinity") {
    throw Error(ErrorCode::forbidden, "the header Depth must be 0 or 1");
  }
  const auto index = co_await browser_.load_index();
  const Node node = co_await find_node(request, *index);
  const std::string href = parse_url(make_node_url(request)).target;
  std::string xml = R"(<?xml version="1.0" encoding="UTF-8"?><D:multistatus xmlns:D="DAV:">)";
  const std::size_t link_size = make_plain_link_file(request, FilmId()).size();
  append_properties(xml, node.film != nullptr ? href : href + "/", node.film, link_size);
  if (depth != "0") {
    co_await browser_.run_listing(request.api.disconnected, [&] {
      xml.reserve(node.entries.size() * typical_response_size);
      for (const Title* entry : node.entries) {
        append_properties(xml, make_entry_url(href, *entry),
                          entry->is_series ? nullptr : static_cast<const Film*>(entry), link_size);
      }
    });
  }
  xml += "</D:multistatus>\n";
  co_return HttpResponse{207, {{"Content-Type", "application/xml; charset=utf-8"}}, Bytes(std::move(xml))};
}

Task<HttpResponse> WebDavTree::get_content(const DeviceRequest& request) {
  const auto index = co_await browser_.load_index();
  const Node node = co_await find_node(request, *index);
  if (node.film != nullptr) {
    co_return co_await get_link_file(request, *node.film);
  }
  std::string playlist = co_await browser_.run_listing(request.api.disconnected, [&] {
    const std::string url = make_node_url(request);
    std::string text = "#EXTM3U\n";
    for (const Title* entry : node.entries) {
      fmt::format_to(std::back_inserter(text), "#EXTINF:-1,{}\n{}\n", entry->file_name, make_entry_url(url, *entry));
    }
    return text;
  });
  co_return HttpResponse{200, {{"Content-Type", "audio/x-mpegurl"}}, Bytes(std::move(playlist))};
}

Task<WebDavTree::Node> WebDavTree::find_node(const DeviceRequest& request, const TitleIndex& index) {
  const std::span<const std::string> path = get_path(request);
  const std::vector directories{&unfinished_directory, &films_directory, &recent_directory, &series_directory};
  if (path.empty()) {
    co_return Node{nullptr, directories};
  }
  const auto directory = std::ranges::find(directories, path.front(), &Title::file_name);
  if (directory != directories.end() && path.size() > 1) {
    const std::string_view name = path.back();
    const Film* film = name.ends_with(link_extension)
                           ? index.find_film_by_file_name(name.substr(0, name.size() - link_extension.size()))
                           : nullptr;
    const TitleIndex::Series* series = index.find_series_by_file_name(path[1]);
    if (film != nullptr && film->is_ready && (path.size() == 2 || (path.size() == 3 && film->series == series))) {
      co_return Node{film};
    }
    if (series != nullptr && path.size() == 2) {
      co_return Node{nullptr, list_ready_episodes(*series)};
    }
  }
  if (directory == directories.end() || path.size() > 1) {
    throw Error(ErrorCode::not_found, "the tree has no such file or directory");
  }
  if (*directory == &unfinished_directory) {
    const MemberProgress progress = co_await browser_.read_progress(request.api.claims);
    const auto films =
        co_await browser_.run_listing(request.api.disconnected, [&] { return index.list_unfinished_films(progress); });
    co_return Node{nullptr, std::vector<const Title*>(films.begin(), films.end())};
  }
  co_return co_await browser_.run_listing(request.api.disconnected, [&] {
    if (*directory != &recent_directory) {
      return Node{nullptr, index.select_titles({.is_series = *directory == &series_directory, .needs_ready = true})};
    }
    std::vector<const Title*> titles = index.select_titles({.order = TitleIndex::Order::added, .needs_ready = true});
    titles.resize(std::min(titles.size(), recent_title_count));
    return Node{nullptr, titles};
  });
}

/// Kodi and VLC read the file as a playlist, which can name the member's position. Infuse takes only a URL. mpv takes a
/// position only from a plain link, and cannot rewind before it, so it gets one only to continue a film.
Task<HttpResponse> WebDavTree::get_link_file(const DeviceRequest& request, const Film& film) {
  const PlayerTraits player = identify_player(request.api.http);
  if (!player.reads_start_from_link_file && !player.is_mpv) {
    co_return HttpResponse{200, {{"Content-Type", "text/plain"}}, Bytes(make_plain_link_file(request, film.id))};
  }
  double position_s = 0;
  if (!player.is_mpv || get_path(request).front() == unfinished_directory.file_name) {
    // Playing from 0 would replace a position that is only unknown.
    position_s = (co_await browser_.read_progress(request.api.claims)).get_position_s(film.id);
  }
  const auto record = catalogue_.find_film(film.id);
  if (!record) {
    throw make_missing_film_error(film.id);
  }
  std::string url = request.make_play_url(film.id, request.device.rendition);
  if (player.is_mpv && position_s > 0) {
    const bool is_original = request.device.rendition == original_rendition.value;
    url = fmt::format("{}?start_ms={}", is_original ? request.make_play_url(film.id, auto_rendition.value) : url,
                      std::lround(std::exchange(position_s, 0) * 1000));
  }
  std::string text = format_link_file(film.title, url, position_s, record->info.timeline.get_duration_s());
  co_return HttpResponse{200, {{"Content-Type", "audio/x-mpegurl"}}, Bytes(std::move(text))};
}

}  // namespace playhead
