#include "edge/admin/preparation_api.hpp"

#include <boost/algorithm/string/split.hpp>

#include "coordination/preparation.hpp"

namespace playhead {
namespace {

std::vector<RenditionId> parse_renditions(const FilmInfo& info, const std::vector<std::string>& names) {
  std::set<RenditionId> renditions;
  for (const std::string& name : names) {
    renditions.insert(parse_video_rendition(info, name));
  }
  return {renditions.begin(), renditions.end()};
}

/// Returns the default for a request that names no rendition; empty means all. The holders of a kept film make its
/// `source` on request, so saved segments of it would only displace others.
std::vector<RenditionId> list_default_renditions(const FilmRecord& film) {
  std::vector<RenditionId> renditions = resolve_renditions(film, {});
  return film.was_kept && std::erase(renditions, source_rendition) > 0 ? renditions : std::vector<RenditionId>();
}

Task<std::shared_ptr<const FilmRecord>> wait_for_requested_film(FilmApiContext& context, const ApiRequest& request) {
  return wait_for_ready_film(context.loop, context.catalogue, FilmId(request.path_parameters.at("film_id")),
                             context.options.hold_timeout, request.disconnected);
}

/// The segments are counted after `film` was read, so a preparation that is not running has no segment yet to come.
Task<HttpResponse> describe_progress(FilmApiContext& context, std::shared_ptr<const FilmRecord> film,
                                     std::vector<RenditionId> renditions) {
  renditions = resolve_renditions(*film, std::move(renditions));
  std::int64_t saved_count = 0;
  for (const RenditionId& rendition : renditions) {
    saved_count += co_await count_prepared_segments(context.segments, film, rendition);
  }
  const Json failure = film->preparation ? film->preparation->failure : Json();
  co_return make_json_response({{"saved_count", saved_count},
                                {"total_count", film->info.timeline.get_segment_count() * std::ssize(renditions)},
                                {"is_running", film->preparation && failure.is_null()},
                                {"failure", failure}});
}

/// Returns those of `renditions` (all video renditions if empty) whose every segment is stored on reachable hosts.
Task<std::set<RenditionId>> find_complete_renditions(FilmApiContext& context, std::shared_ptr<const FilmRecord> film,
                                                     std::vector<RenditionId> renditions) {
  std::set<RenditionId> complete_renditions;
  renditions = resolve_renditions(*film, std::move(renditions));
  for (const RenditionId& rendition : renditions) {
    const std::int64_t saved_count = co_await count_prepared_segments(context.segments, film, rendition);
    if (saved_count == film->info.timeline.get_segment_count()) {
      complete_renditions.insert(rendition);
    }
  }
  co_return complete_renditions;
}

/// Makes the running preparation's cancellation leave those of `renditions` pinned that are complete.
Task<HttpResponse> record_completion(FilmApiContext& context, std::shared_ptr<const FilmRecord> film,
                                     std::vector<RenditionId> renditions) {
  const std::set<RenditionId> complete_renditions = co_await find_complete_renditions(context, film, renditions);
  const auto stored = std::make_shared<FilmRecord>();
  const auto add_renditions = [&](FilmRecord& record) {
    if (record.preparation) {
      record.preparation->earlier_renditions.insert(complete_renditions.begin(), complete_renditions.end());
    }
    *stored = record;
    return record.preparation.has_value();
  };
  co_await context.catalogue.modify_film(film->id, add_renditions, std::nullopt);
  co_return co_await describe_progress(context, stored, std::move(renditions));
}

}  // namespace

Task<HttpResponse> start_preparation(FilmApiContext& context, const ApiRequest& request) {
  const RequestBody body(request.http.body);
  const auto film = co_await wait_for_requested_film(context, request);
  const auto names = body.contains("renditions") ? body.get_strings("renditions") : std::vector<std::string>();
  const std::vector<RenditionId> renditions =
      names.empty() ? list_default_renditions(*film) : parse_renditions(film->info, names);
  if (body.contains("should_start") && !body.get_boolean("should_start")) {
    co_return co_await record_completion(context, film, renditions);
  }
  // A preparation stays in the record after its last segment, until the runner's next pass.
  std::set<RenditionId> complete_renditions;
  if (film->preparation) {
    complete_renditions = co_await find_complete_renditions(context, film, film->preparation->renditions);
  }
  // The durable record decides, because this host's snapshot may lack a cancellation.
  FilmRecord stored;
  Json failure;
  const auto start = [&](FilmRecord& record) {
    failure = record.preparation ? record.preparation->failure : Json();
    failure.is_null() ? extend_preparation(renditions, record) : record.preparation.reset();
    if (record.preparation) {
      record.preparation->earlier_renditions.insert(complete_renditions.begin(), complete_renditions.end());
    }
    stored = record;
    // Even an unchanged record is written, so that the delayed write of an earlier command fails its comparison.
    return true;
  };
  co_await context.catalogue.modify_film(film->id, start, std::nullopt);
  // A client that polls with this request learns of a failure once.
  if (!failure.is_null()) {
    throw Error::from_json(failure);
  }
  co_return co_await describe_progress(context, std::make_shared<FilmRecord>(std::move(stored)), renditions);
}

Task<HttpResponse> get_preparation(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await wait_for_requested_film(context, request);
  std::vector<RenditionId> renditions =
      film->preparation ? film->preparation->renditions : list_default_renditions(*film);
  if (const std::string text = request.get_query("renditions"); !text.empty()) {
    std::vector<std::string> names;
    renditions =
        parse_renditions(film->info, boost::split(names, text, [](char character) { return character == ','; }));
  }
  co_return co_await describe_progress(context, film, std::move(renditions));
}

Task<HttpResponse> cancel_preparation(FilmApiContext& context, const ApiRequest& request) {
  const auto film = co_await fetch_requested_film(context, request);
  const std::set<RenditionId> complete_renditions =
      co_await find_complete_renditions(context, film, std::vector<RenditionId>());
  const auto is_complete = [&](const RenditionId& rendition) { return complete_renditions.contains(rendition); };
  const auto cancel = [&](FilmRecord& record) {
    if (record.preparation &&
        std::ranges::all_of(resolve_renditions(record, record.preparation->renditions), is_complete)) {
      record.preparation.reset();
    }
    if (!record.preparation) {
      if (request.get_query("unpin") == "true") {
        record.prepared_renditions.clear();
      }
      return true;
    }
    const Preparation cancelled = *std::exchange(record.preparation, {});
    for (const RenditionId& rendition : resolve_renditions(record, cancelled.renditions)) {
      if (!complete_renditions.contains(rendition) && !cancelled.earlier_renditions.contains(rendition)) {
        record.prepared_renditions.erase(rendition);
      }
    }
    return true;
  };
  co_await context.catalogue.modify_film(film->id, cancel, std::nullopt);
  co_return make_json_response({{"film_id", film->id}});
}

}  // namespace playhead
