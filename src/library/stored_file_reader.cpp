#include "library/stored_file_reader.hpp"

namespace playhead {
namespace {

constexpr std::size_t cached_location_count = 256;
/// A location is used for as long as it leads to the bytes. After a miss, the owner is asked at most this often.
constexpr Duration refresh_interval = 2s;
/// After this time, a list of holders is refreshed in the background, so that new copies get their share of the reads.
constexpr Duration holder_list_lifetime = 60s;

/// An owner of the previous release omits SourceFile::concatenation.
bool is_source_of(const SourceFile& file, const FilmSummary& record) {
  return record.source && file.index == record.source->file_index && file.size == record.source->size &&
         (file.concatenation.value.empty() || file.concatenation == find_source_id(record));
}

}  // namespace

StoredFileReader::StoredFileReader(const LibraryContext& context, ChunkReader& reader)
    : context_(context),
      reader_(reader),
      locations_(cached_location_count),
      catalogue_subscription_(context.catalogue.subscribe([this](const FilmId& film) {
        if (!context_.catalogue.find_summary(film)) {
          locations_.erase(film);
        }
      })) {}

Task<Bytes> StoredFileReader::read_range(FilmId film, ByteRange range, std::stop_token stop) {
  if (Bytes bytes = co_await read_at(film, reader_.locate_local_copy(film), range, stop); !bytes.empty()) {
    co_return bytes;
  }
  std::shared_ptr<const FilmLocation> previous;
  for (const Duration maximum_age : {Duration::max(), refresh_interval}) {
    const auto location = co_await locate_film(film, maximum_age).get(no_deadline, stop);
    if (std::exchange(previous, location) != location) {
      if (Bytes bytes = co_await read_at(film, *location, range, stop); !bytes.empty()) {
        co_return bytes;
      }
    }
  }
  co_return Bytes();
}

Task<Bytes> StoredFileReader::read_at(const FilmId& film, const FilmLocation& location, ByteRange range,
                                      std::stop_token stop) {
  const ByteRange part = range.intersect({0, location.file ? location.file->size : 0});
  if (part.empty() || range.begin < 0) {
    co_return Bytes();
  }
  co_return co_await reader_.read_range(film, *location.file, location.copies, part, std::move(stop));
}

std::vector<HostId> StoredFileReader::list_whole_copies(const FilmLocation& location) const {
  std::vector<HostId> holders;
  for (const auto& [host, copy] : location.copies) {
    if (location.file && copy.is_whole({&*location.file, 1}) && context_.hosts.is_reachable(host)) {
      holders.push_back(host);
    }
  }
  return holders;
}

std::vector<HostId> StoredFileReader::list_holders(const FilmId& film) {
  if (const auto cached = locations_.find(film); cached && context_.loop.now() - cached->time > holder_list_lifetime) {
    locations_.insert(film, {cached->location, context_.loop.now()}, 1);
    context_.loop.spawn(refresh_location(film));
  }
  std::vector<HostId> holders = list_whole_copies(reader_.locate_local_copy(film));
  if (!holders.empty()) {
    // These take over if this host's workers are slow, which must not depend on the film's owner.
    std::ranges::copy_if(list_placed_hosts(film), std::back_inserter(holders),
                         [this](const HostId& host) { return !context_.hosts.is_local(host); });
    return holders;
  }
  bool is_located = true;
  for (const Duration maximum_age : {Duration::max(), refresh_interval}) {
    if (holders.empty()) {
      const auto location = locate_film(film, maximum_age);
      is_located = location.is_ready() && location.get_result()->file;
      holders = is_located ? list_whole_copies(*location.get_result()) : holders;
    }
  }
  return is_located ? holders : list_placed_hosts(film);
}

Task<bool> StoredFileReader::is_stored(FilmId film) {
  const std::shared_ptr<const FilmLocation> location = co_await ask_owner(std::move(film));
  co_return !list_whole_copies(*location).empty();
}

std::vector<HostId> StoredFileReader::list_placed_hosts(const FilmId& film) const {
  const HostDirectory& directory = context_.hosts;
  std::vector<HostId> hosts = directory.rank_with_held_hosts(film.value, get_copy_count(directory.get_fleet_size()));
  std::erase_if(hosts, std::not_fn(context_.make_reachability_filter()));
  std::ranges::sort(hosts);
  return hosts;
}

Task<> StoredFileReader::refresh_location(FilmId film) {
  const auto location = start_task(context_.loop, ask_owner(film));
  if ((co_await location.get())->file && locations_.find(film)) {
    locations_.insert(film, {location, context_.loop.now()}, 1);
  }
}

Future<std::shared_ptr<const FilmLocation>> StoredFileReader::locate_film(const FilmId& film, Duration maximum_age) {
  std::optional<CachedLocation> cached = locations_.find(film);
  if (!cached || context_.loop.now() - cached->time > maximum_age) {
    cached = {start_task(context_.loop, ask_owner(film)), context_.loop.now()};
    locations_.insert(film, *cached, 1);
  }
  return cached->location;
}

Task<std::shared_ptr<const FilmLocation>> StoredFileReader::ask_owner(FilmId film) {
  std::optional<FilmLocation> location;
  if (const auto record = context_.catalogue.find_summary(film)) {
    const HostId owner = find_film_owner(context_.hosts, *record);
    location = co_await context_.hosts.try_call(owner, locate_film_method, film, {library_call_timeout});
    // The owner's catalogue may be ahead of or behind this host's.
    if (location && record->source && !(location->file && is_source_of(*location->file, *record))) {
      location.reset();
    }
  }
  co_return std::make_shared<const FilmLocation>(location.value_or(FilmLocation()));
}

}  // namespace playhead
