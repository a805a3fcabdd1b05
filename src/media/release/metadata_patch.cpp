#include "media/release/metadata_patch.hpp"

#include <regex>

#include "core/error.hpp"
#include "core/unicode.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_provider_size = 20;
constexpr std::size_t maximum_id_size = 40;

void validate_integer(const std::string& name, const Json& value, int minimum, int maximum) {
  if (!value.is_number_integer() || value < minimum || value > maximum) {
    throw Error(ErrorCode::bad_request, fmt::format("{} must be an integer from {} to {}", name, minimum, maximum));
  }
}

std::string parse_text(const std::string& name, const Json& value, std::size_t maximum_size) {
  if (!value.is_string() || value.get_ref<const std::string&>().size() > maximum_size) {
    throw Error(ErrorCode::bad_request, fmt::format("{} must be a string of at most {} bytes", name, maximum_size));
  }
  return make_label(value.get_ref<const std::string&>(), maximum_size);
}

void validate_external_ids(const Json& ids) {
  if (!ids.is_object() || ids.size() > maximum_external_id_count) {
    throw Error(ErrorCode::bad_request,
                fmt::format("external_ids must be an object with at most {} members", maximum_external_id_count));
  }
  for (const auto& [provider, id] : ids.get_ref<const Json::object_t&>()) {
    if (!id.is_string() || !is_valid_external_id(provider, id)) {
      throw Error(
          ErrorCode::bad_request,
          fmt::format("external_ids.{:.40} is invalid: a provider has up to {} lower-case letters and digits, "
                      "and an id is a string of up to {} letters, digits, '_' and '-', such as tt0041959 for imdb",
                      provider, maximum_provider_size, maximum_id_size));
    }
  }
}

}  // namespace

bool is_valid_external_id(const std::string& provider, const std::string& id) {
  static const std::regex provider_pattern("[a-z0-9]+");
  static const std::regex id_pattern("[A-Za-z0-9_-]+");
  static const std::regex imdb_pattern("tt[0-9]+");
  return provider.size() <= maximum_provider_size && id.size() <= maximum_id_size &&
         std::regex_match(provider, provider_pattern) &&
         std::regex_match(id, provider == "imdb" ? imdb_pattern : id_pattern);
}

FilmMetadata apply_metadata_patch(const FilmMetadata& metadata, const Json& patch) {
  Json members = metadata;
  members.merge_patch(patch);
  for (auto& [name, value] : members.get_ref<Json::object_t&>()) {
    if (name == "year") {
      validate_integer(name, value, minimum_year, maximum_year);
    } else if (name == "season" || name == "episode") {
      validate_integer(name, value, 0, maximum_episode_number);
    } else if (name == "synopsis" || name == "series") {
      value = parse_text(name, value, name == "series" ? maximum_series_size : maximum_synopsis_size);
    } else if (name == "external_ids") {
      validate_external_ids(value);
    } else {
      throw Error(ErrorCode::bad_request,
                  fmt::format("unknown member '{:.100}'; a film has title, year, synopsis, external_ids, series, "
                              "season and episode",
                              name));
    }
  }
  return members.get<FilmMetadata>();
}

}  // namespace playhead
