#include "import/nfo_reader.hpp"

#include <charconv>
#include <regex>

#include <boost/algorithm/string.hpp>
#include <libxml/parser.h>

#include "core/error.hpp"
#include "core/unicode.hpp"
#include "media/release/metadata_patch.hpp"

namespace playhead {
namespace {

using Document = std::unique_ptr<xmlDoc, decltype(&xmlFreeDoc)>;

constexpr std::size_t maximum_title_size = 200;
constexpr std::string_view ellipsis = "…";

std::string convert_text(const xmlChar* text) { return text == nullptr ? "" : reinterpret_cast<const char*>(text); }

/// Returns the text in `first` and its siblings, with one space for each run of white space. It expands no entity.
std::string read_text(const xmlNode* first) {
  std::string text;
  for (const xmlNode* node = first; node != nullptr; node = node->next) {
    if (node->type == XML_TEXT_NODE || node->type == XML_CDATA_SECTION_NODE) {
      text += convert_text(node->content);
    } else if (node->type == XML_ELEMENT_NODE) {
      text += read_text(node->children) + (node->children == nullptr ? " " : "");  // NOLINT(misc-no-recursion)
    }
  }
  boost::replace_all(text, "\u00A0", " ");
  std::ranges::replace_if(text, boost::is_any_of("\t\r\n"), ' ');
  const auto repeated = std::ranges::unique(text, [](char left, char right) { return left == ' ' && right == ' '; });
  text.erase(repeated.begin(), repeated.end());
  return text;
}

std::string read_attribute(const xmlNode& element, std::string_view name) {
  for (const xmlAttr* attribute = element.properties; attribute != nullptr; attribute = attribute->next) {
    if (convert_text(attribute->name) == name) {
      return boost::trim_copy(read_text(attribute->children));
    }
  }
  return "";
}

/// Returns the first text that is not empty of each name among the children of `root`. A <uniqueid type="imdb"> has
/// the name "uniqueid imdb".
std::map<std::string, std::string> read_fields(const xmlNode& root) {
  std::map<std::string, std::string> fields;
  for (const xmlNode* node = root.children; node != nullptr; node = node->next) {
    if (node->type != XML_ELEMENT_NODE) {
      continue;
    }
    const std::string name = boost::to_lower_copy(convert_text(node->name));
    if (std::string text = boost::trim_copy(read_text(node->children)); !text.empty()) {
      fields.emplace(name == "uniqueid" ? "uniqueid " + boost::to_lower_copy(read_attribute(*node, "type")) : name,
                     std::move(text));
    }
  }
  return fields;
}

/// Returns null for a file without one of the known root elements.
Document parse_document(std::string_view content) {
  // libxml2 detects UTF-16 by itself, but accepts no white space before the declaration.
  content.remove_prefix(content.starts_with("\xEF\xBB\xBF") ? 3 : 0);
  content.remove_prefix(std::min(content.find_first_not_of(" \t\r\n"), content.size()));
  std::string ascii(content);
  std::erase(ascii, '\0');
  if (!boost::icontains(ascii, "<movie") && !boost::icontains(ascii, "<episodedetails") &&
      !boost::icontains(ascii, "<tvshow")) {
    return {nullptr, xmlFreeDoc};
  }
  [[maybe_unused]] static const bool is_initialized = (xmlInitParser(), true);
  const std::unique_ptr<xmlParserCtxt, decltype(&xmlFreeParserCtxt)> parser(xmlNewParserCtxt(), xmlFreeParserCtxt);
  // The error of a link or a further episode after the root element is tolerated. Any other is the first one.
  std::string failure;
  parser->_private = &failure;
  parser->sax->serror = [](void* context, auto error) {
    auto& first_failure = *static_cast<std::string*>(static_cast<xmlParserCtxt*>(context)->_private);
    if (first_failure.empty() && error->level == XML_ERR_FATAL && error->code != XML_ERR_DOCUMENT_END) {
      const std::string_view message = error->message == nullptr ? "" : error->message;
      first_failure = fmt::format("line {}: {}", error->line, make_label(message, maximum_title_size));
    }
  };
  Document document(xmlCtxtReadMemory(parser.get(), content.data(), static_cast<int>(content.size()), nullptr, nullptr,
                                      XML_PARSE_RECOVER | XML_PARSE_NONET),
                    xmlFreeDoc);
  if (!failure.empty() || !document || xmlDocGetRootElement(document.get()) == nullptr) {
    throw Error(ErrorCode::bad_request, fmt::format("it is no well-formed XML: {}", failure));
  }
  return document;
}

/// Writers put 0 for an unknown year, and -1 for an unknown season or episode.
void add_number(Json& patch, const std::string& name, const std::string& text, int minimum, int maximum) {
  int number = minimum - 1;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const bool is_number = error == std::errc() && end == text.data() + text.size();
  if (is_number && number >= minimum && number <= maximum) {
    patch[name] = number;
  } else if (!text.empty() && (!is_number || number > 0)) {
    throw Error(ErrorCode::bad_request,
                fmt::format("its {} is '{:.40}'; expected an integer from {} to {}", name, text, minimum, maximum));
  }
}

void add_id(Json& patch, const std::string& provider, const std::string& id) {
  if (id != "0" && is_valid_external_id(provider, id) &&
      patch.value("external_ids", Json::object()).size() < maximum_external_id_count) {
    patch["external_ids"].emplace(provider, id);
  }
}

void add_linked_ids(Json& patch, std::string content) {
  static const std::map<std::string, std::regex> patterns{
      {"imdb", std::regex(R"(imdb\.com/(?:\w\w/)?title/(tt\d{1,12}))", std::regex::icase)},
      {"tmdb", std::regex(R"(themoviedb\.org/(?:movie|tv)/(\d{1,12}))", std::regex::icase)},
      {"tvdb", std::regex(R"(thetvdb\.com/(?:\?tab=series&id=|dereferrer/series/)(\d{1,12}))", std::regex::icase)}};
  std::erase(content, '\0');
  for (const auto& [provider, pattern] : patterns) {
    if (std::smatch match; std::regex_search(content, match, pattern)) {
      add_id(patch, provider, match[1]);
    }
  }
}

void add_listed_ids(Json& patch, std::map<std::string, std::string>& fields) {
  for (const auto& [name, text] : fields) {
    if (constexpr std::string_view prefix = "uniqueid "; name.starts_with(prefix)) {
      add_id(patch, name.substr(prefix.size()), text);
    }
  }
  for (const char* name : {"imdbid", "imdb_id", "id", "uniqueid "}) {
    add_id(patch, "imdb", fields[name]);
  }
  add_id(patch, "tmdb", fields["tmdbid"]);
  add_id(patch, "tvdb", fields["tvdbid"]);
}

std::string cut_text(const std::string& text, std::size_t maximum_size) {
  return text.size() <= maximum_size ? text : make_label(text, maximum_size - ellipsis.size()).append(ellipsis);
}

}  // namespace

Json parse_nfo(std::string_view content) {
  if (std::ssize(content) > maximum_nfo_size) {
    throw Error(ErrorCode::bad_request,
                fmt::format("it has {} bytes; the limit is {}", content.size(), maximum_nfo_size));
  }
  Json patch = Json::object();
  const Document document = parse_document(content);
  if (!document) {
    add_linked_ids(patch, std::string(content));
    return patch;
  }
  const xmlNode& root = *xmlDocGetRootElement(document.get());
  const std::string kind = boost::to_lower_copy(convert_text(root.name));
  if (kind != "movie" && kind != "episodedetails" && kind != "tvshow") {
    throw Error(ErrorCode::bad_request,
                fmt::format("its root element is <{:.40}>; expected <movie>, <episodedetails> or <tvshow>", kind));
  }
  std::map<std::string, std::string> fields = read_fields(root);
  const auto add_text = [&](const char* name, const std::string& text, std::size_t maximum_size) {
    if (!text.empty()) {
      patch.emplace(name, cut_text(text, maximum_size));
    }
  };
  add_text(kind == "tvshow" ? "series" : "title", fields["title"], maximum_title_size);
  if (kind != "tvshow") {
    add_text("synopsis", fields["plot"], maximum_synopsis_size);
    add_text("synopsis", fields["outline"], maximum_synopsis_size);
  }
  for (const char* name : {"aired", "releasedate", "premiered", "year"}) {
    static const std::regex year_pattern(R"(\b(18[5-9]|19\d|20\d)\d\b)");
    if (std::smatch match; std::regex_search(fields[name], match, year_pattern)) {
      add_number(patch, "year", match.str(), minimum_year, maximum_year);
    } else if (std::string_view(name) == "year") {
      add_number(patch, "year", fields[name], minimum_year, maximum_year);
    }
  }
  if (kind == "episodedetails") {
    add_text("series", fields["showtitle"], maximum_series_size);
    add_number(patch, "season", fields["season"], 0, maximum_episode_number);
    add_number(patch, "episode", fields["episode"], 0, maximum_episode_number);
  } else {
    add_listed_ids(patch, fields);
    // A link inside the document may be that of an actor's or a collection's other film.
    add_linked_ids(patch, std::string(content.substr(content.rfind('>') + 1)));
  }
  return patch;
}

bool is_movie_nfo(std::string_view content) {
  const Document document = parse_document(content);
  return document && boost::iequals(convert_text(xmlDocGetRootElement(document.get())->name), "movie");
}

std::string extract_nfo_title(Json& patch) {
  std::string title = patch.value("title", "");
  patch.erase("title");
  if (title.empty()) {
    return title;
  }
  if (patch.contains("series") && patch.contains("episode")) {
    const int episode = patch.at("episode");
    const std::string number = patch.contains("season")
                                   ? fmt::format("S{:02}E{:02}", patch.at("season").get<int>(), episode)
                                   : fmt::format("- {:02}", episode);
    title = fmt::format("{} {} {}", patch.at("series").get<std::string>(), number, title);
  } else if (patch.contains("year") && parse_title_metadata(title).year == 0) {
    title = fmt::format("{} ({})", title, patch.at("year").get<int>());
  }
  return cut_text(title, maximum_title_size);
}

}  // namespace playhead
