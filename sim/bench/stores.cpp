#include "sim/bench/stores.hpp"

#include "sim/history/segment_key_set.hpp"
#include "sim/threads/parallel.hpp"
#include "store/source_chunks.hpp"

namespace playhead::sim {
namespace {

/// Each file must have two parts: a header, and zeros, which become a hole.
class SparseDisk final : public UnsyncedDisk {
 public:
  void write_file(const std::filesystem::path& path, Parts parts) override {
    Disk::write_file(path, {*parts.begin()});
    std::filesystem::resize_file(path, parts.begin()->size() + std::rbegin(parts)->size());
  }
};

UnsyncedDisk unsynced_disk;
SparseDisk sparse_disk;

void record_segments(Recorder& recorder, std::string_view event, int host_index, const SegmentKeySet& keys) {
  for (Json& fields : keys.describe_tracks()) {
    fields["host_index"] = host_index;
    recorder.record_event(event, std::move(fields));
  }
}

std::vector<const FleetHost*> select_local_hosts(std::vector<const FleetHost*> hosts) {
  std::erase_if(hosts, [](const FleetHost* host) { return !host->process; });
  return hosts;
}

void write_copies(const SegmentKey& key, const std::function<Bytes()>& make_bytes,
                  const std::vector<const FleetHost*>& replica_hosts, Disk& disk = unsynced_disk) {
  for (const FleetHost* replica_host : replica_hosts) {
    if (replica_host == replica_hosts.front()) {
      SegmentFiles(replica_host->data_directory, disk).write_segment(key, attach_checksum(key, make_bytes()));
      continue;
    }
    const std::filesystem::path path = SegmentFiles(replica_host->data_directory).get_path(key);
    std::filesystem::create_directories(path.parent_path());
    std::filesystem::create_hard_link(SegmentFiles(replica_hosts.front()->data_directory).get_path(key), path);
  }
}

}  // namespace

Presaver::Presaver(const Fleet& fleet, bool is_isolated, Recorder& recorder)
    : is_isolated_(is_isolated), recorder_(recorder) {
  std::vector<HostInfo> infos;
  for (const FleetHost* host : fleet.list_initial_hosts()) {
    host_ids_.push_back(host->id);
    hosts_[host->id] = host;
    infos.push_back({.id = host->id, .site = host->site});
  }
  placement_ = HostPlacement(infos);
}

void Presaver::presave_film(const ViewedFilm& film, const ReferenceFilm& reference) const {
  std::map<int, SegmentKeySet> saved;
  const auto presave_shard = [&](const TrackKey& track, SegmentRange range) {
    const std::vector<const FleetHost*> replica_hosts =
        select_local_hosts(rank_storage_hosts(SegmentShard({track, range.begin}).get_rendezvous_key(), replica_count));
    for (SegmentIndex index = range.begin; index < range.end; ++index) {
      write_copies({track, index}, [&] { return reference.make_segment(track.rendition, index); }, replica_hosts);
    }
    for (const FleetHost* replica_host : replica_hosts) {
      saved[replica_host->index].tracks[track].insert(range);
    }
  };
  for (const auto& [rendition, segments] : film.presaved) {
    for (const SegmentRange range : segments) {
      for (const SegmentShard& shard : list_shards({film.id, reference.get_profile(), rendition}, range)) {
        presave_shard(shard.track, shard.get_range().intersect(range));
      }
    }
  }
  for (const auto& [host_index, keys] : saved) {
    record_segments(recorder_, "presaved", host_index, keys);
  }
}

ByteSet Presaver::presave_source(const FilmId& film, SourceReader& content, const ByteSet& ranges, bool is_kept) const {
  static const Bytes zeros(std::string(source_chunk_size, '\0'));
  const std::vector<const FleetHost*> library_hosts = list_local_library_hosts(film);
  const TrackKey track = make_source_track({film}, std::nullopt, content.get_size());
  ByteSet saved;
  for (SegmentIndex index; index < find_source_chunks({0, content.get_size()}).end; ++index) {
    const ByteRange chunk = get_source_chunk_range({index, index + 1}, content.get_size());
    const bool is_needed = ranges.find_gaps(chunk) != std::vector{chunk};
    const auto make_chunk = [&] {
      if (!is_needed) {
        return zeros.slice(0, chunk.size());
      }
      std::string bytes(chunk.size(), '\0');
      content.read(chunk.begin, bytes);
      return Bytes(std::move(bytes));
    };
    if (is_needed || is_kept) {
      saved.insert(chunk);
      write_copies({track, index}, make_chunk, library_hosts, is_needed ? unsynced_disk : sparse_disk);
    }
  }
  return saved;
}

const FleetHost& Presaver::find_owner(const FilmId& film) const {
  return *hosts_.at(placement_.rank_hosts(film.value, 1).at(0));
}

std::vector<const FleetHost*> Presaver::list_local_library_hosts(const FilmId& film) const {
  return select_local_hosts(rank_storage_hosts(film.value, get_copy_count(host_ids_.size())));
}

std::vector<const FleetHost*> Presaver::rank_storage_hosts(std::string_view key, std::size_t count) const {
  std::vector<const FleetHost*> hosts;
  for (const HostId& id : is_isolated_ ? host_ids_ : placement_.rank_storage_hosts(key, count)) {
    hosts.push_back(hosts_.at(id));
  }
  return hosts;
}

std::vector<SegmentKey> list_stored_segments(const SegmentFiles& files) {
  std::vector<SegmentKey> keys;
  SegmentFiles::ListingErrors errors;
  for (const FilmId& film : files.list_films(errors)) {
    const SegmentFiles::FilmListing listing = files.list_film(film);
    std::ranges::copy(listing.errors, std::back_inserter(errors));
    for (const auto& [key, status] : listing.files) {
      keys.push_back(key);
    }
  }
  if (!errors.empty()) {
    throw std::runtime_error("cannot list " + errors.front());
  }
  std::ranges::sort(keys);
  return keys;
}

void record_store_contents(const std::vector<const FleetHost*>& hosts, Recorder& recorder) {
  run_in_parallel(hosts.size(), [&](std::size_t index) {
    const SegmentFiles files(hosts[index]->data_directory);
    SegmentKeySet intact;
    for (const SegmentKey& key : list_stored_segments(files)) {
      if (files.read_segment(key)) {
        intact.insert(key);
      }
    }
    record_segments(recorder, "store_contents", hosts[index]->index, intact);
  });
}

}  // namespace playhead::sim
