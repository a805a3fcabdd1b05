#include "library/poster_store.hpp"

#include "core/hash.hpp"
#include "core/log.hpp"
#include "library/library_protocol.hpp"
#include "store/file_names.hpp"

namespace playhead {
namespace {

constexpr RpcMethod<std::string, Bytes> read_method{"library.read_poster"};
constexpr RpcMethod<std::string, bool> has_method{"library.has_poster"};
constexpr RpcMethod<WithPayload<std::string>, NoMessage> write_method{"library.write_poster"};

constexpr auto directory_name = "posters";
constexpr std::size_t digest_size = 12;
constexpr Duration poster_transfer_timeout = 10s;
constexpr Duration delay_per_file = 200ms;
/// A file is written before the record that names it, and this host's catalogue may be stale.
constexpr Duration obsolete_file_lifetime = 24h;

std::string make_name(const FilmId& film, const std::string& digest) { return fmt::format("{}+{}", film, digest); }

FilmId get_film(const std::string& name) { return FilmId(name.substr(0, name.find('+'))); }

std::string get_relative_path(const std::string& name) {
  return fmt::format("{}/{}", directory_name, check_file_name(name));
}

/// A film that can be undeleted keeps its poster, and a missing entry deletes nothing.
bool is_obsolete(const Catalogue& catalogue, const FilmId& film, const std::string& name) {
  if (const auto record = catalogue.find_summary(film)) {
    return make_name(film, record->poster_digest) != name;
  }
  const std::shared_ptr<const FilmEntry> entry = catalogue.find_entry(film);
  return entry && entry->find_restorable_addition() == nullptr;
}

}  // namespace

std::string_view find_image_type(std::string_view image) {
  if (image.starts_with("\xFF\xD8\xFF")) {
    return "image/jpeg";
  }
  if (image.starts_with("\x89PNG\r\n")) {
    return "image/png";
  }
  return image.size() > 12 && image.starts_with("RIFF") && image.substr(8, 4) == "WEBP" ? "image/webp" : "";
}

std::string compute_poster_digest(std::string_view image) {
  return encode_hex(compute_sha256(image).substr(0, digest_size));
}

PosterStore::PosterStore(const LibraryContext& context, StateFiles files)
    : context_(context), files_(std::move(files)) {
  const auto register_handler = [this](auto method, auto handler) {
    context_.rpc.register_method(
        method, [this, handler](const auto& request, const RpcContext&) { return (this->*handler)(request); });
  };
  register_handler(read_method, &PosterStore::read_file);
  register_handler(has_method, &PosterStore::has_file);
  register_handler(write_method, &PosterStore::write_file);
}

void PosterStore::start() {
  context_.loop.supervise("library.maintain_posters", [this] { return maintain_files(); });
}

Task<> PosterStore::save_poster(FilmId film, Bytes image) {
  const std::string name = make_name(film, compute_poster_digest(image.view()));
  std::vector<Future<bool>> writes;
  for (const HostId& host :
       context_.hosts.rank_reachable_storage_hosts(film.value, HostDirectory::likely_owner_count)) {
    writes.push_back(start_task(context_.loop, send_file(host, name, image)));
  }
  std::size_t copy_count = 0;
  for (const Future<bool>& write : writes) {
    copy_count += co_await write.get() ? 1 : 0;
  }
  if (const auto required_count = std::min<std::size_t>(context_.hosts.get_fleet_size(), 2);
      copy_count == 0 || copy_count < required_count) {
    throw Error(ErrorCode::no_quorum, fmt::format("{} of {} hosts have stored the poster", copy_count, required_count));
  }
}

Task<Bytes> PosterStore::load_poster(FilmId film, std::string digest) {
  const std::string name = make_name(film, digest);
  Bytes image = co_await read_file(name);
  for (const HostId& host : context_.hosts.rank_possible_holders(film.value, candidate_host_count)) {
    if (!image.empty()) {
      break;
    }
    image = (co_await context_.hosts.try_call(host, read_method, name, {library_call_timeout, {}, TrafficClass::bulk}))
                .value_or(Bytes());
  }
  co_return image;
}

Task<Bytes> PosterStore::read_file(const std::string& name) {
  return run_blocking(context_.loop,
                      [this, path = get_relative_path(name)] { return files_.read_file(path).value_or(Bytes()); });
}

Task<bool> PosterStore::has_file(std::string name) { co_return !(co_await read_file(name)).empty(); }

Task<NoMessage> PosterStore::write_file(WithPayload<std::string> request) {
  const Subscription lock = co_await write_mutex_.acquire();
  obsolescence_times_.erase(request.body);
  co_await run_blocking(context_.loop, [&] { files_.write_file(get_relative_path(request.body), request.payload); });
  co_return NoMessage();
}

Task<bool> PosterStore::send_file(HostId host, std::string name, Bytes image) {
  const WithPayload<std::string> request{std::move(name), std::move(image)};
  co_return (co_await context_.hosts.try_call(host, write_method, request,
                                              {poster_transfer_timeout, {}, TrafficClass::background}))
      .has_value();
}

Task<std::vector<std::string>> PosterStore::list_files() {
  return run_blocking(context_.loop, [this] { return list_file_names(files_.get_path(directory_name)); });
}

Task<std::optional<bool>> PosterStore::offer_file(std::string name, HostId host) {
  const auto is_stored = co_await context_.hosts.try_call(host, has_method, name, {library_call_timeout});
  if (is_stored != false) {
    co_return is_stored.has_value();
  }
  const std::optional<Bytes> image =
      co_await run_blocking(context_.loop, [&] { return files_.read_file_or_throw(get_relative_path(name)); });
  if (!image) {
    co_return std::nullopt;
  }
  co_return co_await send_file(host, name, *image);
}

Task<std::int64_t> PosterStore::hand_over_files() {
  std::vector<HandoverTracker::Item> items;
  for (const std::string& name : co_await list_files()) {
    // An obsolete file moves too, because this host's catalogue may be stale.
    if (!name.ends_with(temporary_file_extension)) {
      items.push_back(
          tracker_.make_file_item(name, get_film(name), std::bind_front(&PosterStore::offer_file, this, name)));
    }
  }
  co_return co_await tracker_.hand_over_items(std::move(items));
}

Task<> PosterStore::maintain_files() {
  while (true) {
    co_await context_.loop.sleep_for(context_.options.check_interval);
    for (const std::string& name : co_await list_files()) {
      try {
        co_await maintain_file(name);
      } catch (const std::runtime_error& error) {
        log_warning("store_operation_failed", {{"poster", name}, {"message", error.what()}});
      }
      co_await context_.loop.sleep_for(delay_per_file);
    }
  }
}

Task<> PosterStore::maintain_file(std::string name) {
  const FilmId film = get_film(name);
  if (is_obsolete(context_.catalogue, film, name)) {
    const Subscription lock = co_await write_mutex_.acquire();
    const TimePoint now = context_.loop.now();
    if (now > obsolescence_times_.try_emplace(name, now).first->second + obsolete_file_lifetime) {
      obsolescence_times_.erase(name);
      co_await run_blocking(context_.loop, [&] { files_.remove_file(get_relative_path(name)); });
    }
    co_return;
  }
  obsolescence_times_.erase(name);
  for (const HostId& host : context_.hosts.rank_storage_hosts(film.value, HostDirectory::likely_owner_count)) {
    co_await offer_file(name, host);
  }
}

}  // namespace playhead
