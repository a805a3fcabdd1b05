#include "edge/admin/upload_api.hpp"

#include "coordination/ownership.hpp"
#include "core/base64.hpp"
#include "core/hash.hpp"
#include "import/upload_plan.hpp"
#include "import/upload_service.hpp"

namespace playhead {
namespace {

constexpr std::size_t max_planned_file_count = 20'000;
constexpr std::size_t max_uploaded_file_count = 1000;
constexpr std::size_t max_path_size = 4096;
constexpr std::int64_t max_read_size = 16 << 20;

/// Calls `parse` with each object in the array `name`.
void parse_objects(const RequestBody& body, const std::string& name, std::size_t minimum_count,
                   std::size_t maximum_count, const std::function<void(const RequestBody&)>& parse) {
  const Json objects = body.get_json().value(name, Json::array());
  if (!objects.is_array() || objects.size() < minimum_count || objects.size() > maximum_count) {
    throw Error(ErrorCode::bad_request,
                fmt::format("{} must be an array of {} to {} objects", name, minimum_count, maximum_count));
  }
  for (const Json& object : objects) {
    parse(RequestBody(dump_json(object)));
  }
}

std::string parse_path(const RequestBody& body, const std::string& name) {
  std::string path = body.get_string(name);
  if (path.empty() || path.size() > max_path_size) {
    throw Error(ErrorCode::bad_request,
                fmt::format("{} has {} bytes; it must have 1 to {}", name, path.size(), max_path_size));
  }
  return path;
}

NewUpload parse_upload(const std::string& text) {
  const RequestBody body(text);
  NewUpload upload{parse_path(body, "name")};
  upload.allows_incomplete = body.contains("allow_incomplete") && body.get_boolean("allow_incomplete");
  parse_objects(body, "files", 1, max_uploaded_file_count, [&upload](const RequestBody& file) {
    upload.files.push_back(
        {parse_path(file, "path"), file.get_integer("size"), decode_base64(file.get_string("piece_hashes"))});
  });
  parse_objects(body, "nfo_files", 0, 2, [&upload](const RequestBody& file) {
    upload.nfo_files.emplace_back(parse_path(file, "path"), decode_base64(file.get_string("content")));
  });
  return upload;
}

PartScope parse_scope(const ApiRequest& request) {
  return request.get_query("own_file_only") == "true" ? PartScope::own_file : PartScope::whole_pieces;
}

std::int64_t parse_path_integer(const ApiRequest& request, const std::string& name) {
  const std::optional<std::int64_t> value = parse_unsigned(request.path_parameters.at(name));
  if (!value || *value > std::numeric_limits<int>::max()) {
    throw Error(ErrorCode::bad_request, fmt::format("{} must be an integer of at least 0", name));
  }
  return *value;
}

Json describe_file(const ReleaseFile& file) {
  return {{"file_index", file.index}, {"path", file.path.string()}, {"size", file.size}};
}

Json describe_upload(const UploadState& state, PartScope scope) {
  std::set<int> file_indexes;
  Json parts = Json::array();
  for (const UploadPart& part : state.parts) {
    const std::vector<FileExtent> extents = state.layout->list_body_extents(part, scope);
    std::ranges::transform(extents, std::inserter(file_indexes, file_indexes.end()), &FileExtent::file_index);
    parts.push_back({{"url", fmt::format("/v1/films/{}/upload/{}/{}{}", state.record->id, part.stored_file,
                                         part.chunks.begin, scope == PartScope::own_file ? "?own_file_only=true" : "")},
                     {"is_video", part.stored_file == 0},
                     {"is_optional", state.layout->get_stored_files().at(part.stored_file).is_optional},
                     {"extents", extents}});
  }
  Json files = Json::array();
  for (const int index : file_indexes) {
    files.push_back(describe_file(state.layout->get_file(index)));
  }
  return {{"film_id", state.record->id}, {"title", state.record->title}, {"is_kept", state.is_kept()},
          {"source", state.source},      {"files", std::move(files)},    {"parts", std::move(parts)}};
}

class UploadApi {
 public:
  UploadApi(FilmApiContext& context, FilmTransfer& transfer, ImportPacer& pacer)
      : context_(context), pacer_(pacer), service_(context.loop, context.catalogue, transfer, context.local_profile) {}

  Task<HttpResponse> plan_upload(const ApiRequest& request) {
    return run_blocking(context_.loop, [&request] {
      ReleaseFiles files;
      std::vector<Selection> selections;
      parse_objects(RequestBody(request.http.body), "files", 0, max_planned_file_count, [&](const RequestBody& file) {
        files.push_back({static_cast<int>(files.size()), parse_path(file, "path"), file.get_integer("size")});
        selections.push_back(files.back().path.has_parent_path() ? Selection::contained : Selection::named);
      });
      return make_json_response(playhead::plan_upload(files, selections));
    });
  }

  Task<HttpResponse> create_upload(const ApiRequest& request) {
    NewUpload upload = co_await run_blocking(context_.loop, [&request] { return parse_upload(request.http.body); });
    co_await request.wait_until_current();
    co_return make_json_response(co_await service_.create_upload(std::move(upload)));
  }

  Task<HttpResponse> find_matches(const ApiRequest& request) {
    co_await request.wait_until_current();
    Json films = Json::array();
    std::vector<std::string> digests(1, request.get_query("digest"));
    if (const KnownUpload known = co_await service_.find_upload(std::move(digests)); known.film) {
      co_return make_json_response({{"uploaded_film_id", *known.film}, {"film_ids", films}});
    }
    if (const std::int64_t size = request.find_query_integer("size").value_or(0); size > 0) {
      films = co_await service_.find_torrent_films(size);
    }
    co_return make_json_response({{"uploaded_film_id", nullptr}, {"film_ids", films}});
  }

  Task<HttpResponse> resume_upload(const ApiRequest& request) {
    const UploadState state = co_await service_.resume_upload(co_await fetch_requested_film(context_, request),
                                                              request.get_query("preserve_release") == "true");
    const Membership& membership = context_.membership;
    const Json urls{{"server_url", membership.get_local_host().public_url},
                    {"owner_url", membership.get_hosts().at(find_film_owner(membership, *state.record)).public_url}};
    co_return co_await run_blocking(context_.loop, [&] {
      Json description = describe_upload(state, parse_scope(request));
      description.update(urls);
      return make_json_response(description);
    });
  }

  Task<HttpResponse> abandon_upload(const ApiRequest& request) {
    const auto film = co_await fetch_requested_film(context_, request);
    co_await service_.abandon_upload(film->id);
    co_return make_json_response({{"film_id", film->id}, {"is_removed", !context_.catalogue.find_summary(film->id)}});
  }

  Task<HttpResponse> write_part(const ApiRequest& request) {
    const auto film = co_await fetch_requested_film(context_, request);
    const UploadPart part =
        (co_await service_.load_layout(film))
            ->get_part(parse_path_integer(request, "stored_file"), SegmentIndex(parse_path_integer(request, "chunk")));
    // NOLINTNEXTLINE(*-const-cast): the router does not read the body again, and a copy would double the memory.
    Bytes body(std::move(const_cast<std::string&>(request.http.body)));
    const auto wait_for_turn = [&](std::int64_t size) { return pacer_.wait_for_transfer(size, request.disconnected); };
    co_await service_.write_part(film, part, parse_scope(request), std::move(body), wait_for_turn);
    co_return make_json_response({{"film_id", film->id}});
  }

  Task<HttpResponse> list_files(const ApiRequest& request) {
    const auto film = co_await fetch_requested_film(context_, request);
    const std::shared_ptr<const FilmLayout> layout = co_await service_.load_layout(film);
    const std::set<int> stored_indexes = co_await service_.list_stored_files(film);
    Json files = Json::array();
    for (std::size_t index = 0; index < layout->get_stored_files().size(); ++index) {
      for (const ReleaseFile& file : layout->get_members(index)) {
        files.push_back(describe_file(file));
        files.back().update({{"is_source", index == 0}, {"is_stored", stored_indexes.contains(file.index)}});
      }
    }
    co_return make_json_response({{"files", std::move(files)}});
  }

  Task<HttpResponse> read_file(const ApiRequest& request) {
    const FileExtent extent{static_cast<int>(parse_path_integer(request, "file_index")),
                            request.find_query_integer("offset").value_or(0),
                            request.find_query_integer("size", max_read_size).value_or(0)};
    co_await pacer_.wait_for_transfer(extent.size, request.disconnected);
    const Bytes content = co_await service_.read_extent(co_await fetch_requested_film(context_, request), extent);
    const std::uint64_t checksum =
        co_await run_blocking(context_.loop, [&] { return compute_checksum(content.view()); });
    co_return HttpResponse{200,
                           {{"Content-Type", "application/octet-stream"},
                            {"Cache-Control", "no-store"},
                            {"Playhead-Checksum", fmt::format("{:016x}", checksum)}},
                           content};
  }

  Task<HttpResponse> get_torrent(const ApiRequest& request) {
    const auto film = co_await fetch_requested_film(context_, request);
    const Bytes metainfo = (co_await context_.catalogue.load_torrent(film->id)).metainfo;
    if (metainfo.empty()) {
      throw Error(ErrorCode::not_found, fmt::format("film {} has only a magnet link", film->id));
    }
    co_return HttpResponse{
        200, {{"Content-Type", "application/x-bittorrent"}, {"Cache-Control", "no-store"}}, metainfo};
  }

 private:
  FilmApiContext& context_;
  ImportPacer& pacer_;
  UploadService service_;
};

}  // namespace

std::vector<Route> list_upload_routes(FilmApiContext& context, FilmTransfer* transfer, ImportPacer& pacer) {
  if (transfer == nullptr) {
    return {};
  }
  const auto api = std::make_shared<UploadApi>(context, *transfer, pacer);
  const auto with_api = [&api](auto handler) { return AccessControl::Handler(std::bind_front(handler, api)); };
  const std::string film = "/v1/films/{film_id}";
  return {
      {"POST", "/v1/uploads/plan", Role::admin, with_api(&UploadApi::plan_upload)},
      {"GET", "/v1/uploads/matches", Role::admin, with_api(&UploadApi::find_matches)},
      {"POST", "/v1/uploads", Role::admin,
       std::bind_front(&ImportPacer::handle_in_turn, &pacer, with_api(&UploadApi::create_upload))},
      {"POST", film + "/upload", Role::admin, with_api(&UploadApi::resume_upload)},
      {"DELETE", film + "/upload", Role::admin, with_api(&UploadApi::abandon_upload)},
      {"PUT", film + "/upload/{stored_file}/{chunk}", Role::admin, with_api(&UploadApi::write_part)},
      {"GET", film + "/files", Role::admin, with_api(&UploadApi::list_files)},
      {"GET", film + "/files/{file_index}", Role::admin, with_api(&UploadApi::read_file)},
      {"GET", film + "/torrent", Role::admin, with_api(&UploadApi::get_torrent)},
  };
}

}  // namespace playhead
