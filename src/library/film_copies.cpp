#include "library/film_copies.hpp"

#include <ranges>

#include "media/release/sidecar_files.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

constexpr std::int64_t ample_room_film_count = 3;

/// Why a host could be a film's target, the best reason first.
enum class Suitability { whole, in_progress, ample_room, scarce_room, none };

Suitability rate_host(const HostCopy& copy, std::span<const SourceFile> files) {
  if (copy.is_whole(files)) {
    return Suitability::whole;
  }
  if (!copy.has_room) {
    return Suitability::none;
  }
  const Coverage coverage = measure_coverage({{{}, {.chunks = copy.chunks, .source = copy.source}}}, files,
                                             [](const HostId&) { return true; });
  if (copy.is_reserved || 2 * coverage.stored_bytes > sum_sizes(files)) {
    return Suitability::in_progress;
  }
  return is_nearly_full(copy, files) ? Suitability::scarce_room : Suitability::ample_room;
}

Placement choose_targets(const HostCopies& copies, std::span<const SourceFile> files, std::span<const HostId> ranking,
                         std::size_t copy_count, const DomainRules& domains) {
  struct Candidate {
    HostId host;
    Suitability suitability;
    /// A host's space is useless to the degraded films that it holds, so other films should take it first.
    std::int64_t dispensable_bytes;
    std::size_t rank;
  };
  std::vector<Candidate> candidates;
  for (const HostId& host : ranking) {
    const HostCopy& copy = copies.at(host);
    if (const Suitability suitability = rate_host(copy, files); suitability != Suitability::none) {
      const bool is_scarce = suitability == Suitability::scarce_room;
      candidates.push_back(
          {host, suitability, is_scarce ? copy.remaining_bytes + copy.degraded_bytes : 0, candidates.size()});
    }
  }
  // While a host is silent, the start of `ranking` is only temporary.
  if (domains.awaited_copy_count > 0 ||
      std::cmp_less(std::ranges::count(candidates, Suitability::whole, &Candidate::suitability), copy_count)) {
    std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
      return std::tuple(candidate.suitability, -candidate.dispensable_bytes, candidate.rank);
    });
  } else {
    // A nearly full host is then chosen only if it adds a site or a rack.
    std::ranges::sort(candidates, {}, [](const Candidate& candidate) {
      return std::pair(candidate.suitability == Suitability::scarce_room, candidate.rank);
    });
  }
  std::vector<HostId> hosts;
  std::ranges::transform(candidates, std::back_inserter(hosts), &Candidate::host);
  Placement placement{domains.spread_hosts(std::move(hosts))};
  placement.targets.resize(std::min(copy_count, candidates.size()));
  placement.is_contested =
      candidates.size() > copy_count && std::ranges::any_of(placement.targets, [&](const HostId& host) {
        return rate_host(copies.at(host), files) == Suitability::scarce_room;
      });
  return placement;
}

std::optional<SourceFile> find_source_file(const FilmId& film, const TorrentDescription& torrent,
                                           const TorrentContents& contents) {
  if (!contents.source_file) {
    return std::nullopt;
  }
  SourceFile file{torrent.file_index, contents.source_size};
  if (!torrent.appended_file_indexes.empty()) {
    file.concatenation = make_source_id(film, torrent.file_index, torrent.appended_file_indexes);
  }
  return file;
}

}  // namespace

std::optional<SourceFile> find_source_file(const FilmId& film, const TorrentDescription& torrent) {
  return find_source_file(film, torrent, inspect_torrent(torrent));
}

std::vector<SourceFile> list_film_files(const FilmId& film, const TorrentDescription& torrent) {
  const TorrentContents contents = inspect_torrent(torrent);
  std::vector<SourceFile> files;
  if (const auto film_file = find_source_file(film, torrent, contents)) {
    files.push_back(*film_file);
    for (const Sidecar& sidecar : find_sidecars(contents.files, *contents.source_file)) {
      for (const std::optional<int> index : {std::optional(sidecar.file_index), sidecar.data_file_index}) {
        if (index) {
          files.push_back({index, std::ranges::find(contents.files, *index, &ReleaseFile::index)->size,
                           sidecar.kind != SidecarKind::subtitles, sidecar.file_index});
        }
      }
    }
  }
  return files;
}

std::int64_t sum_sizes(std::span<const SourceFile> files) {
  std::int64_t size = 0;
  std::ranges::for_each(files, [&size](const SourceFile& file) { size += file.size; });
  return size;
}

std::optional<SourceId> find_source_id(const FilmSummary& record) {
  if (!record.source) {
    return std::nullopt;
  }
  return make_source_id(record.id, record.source->file_index, record.source->appended_file_indexes);
}

bool is_nearly_full(const HostCopy& copy, std::span<const SourceFile> files) {
  return copy.remaining_bytes < ample_room_film_count * sum_sizes(files);
}

const SegmentSet* HostCopy::find_chunks(const SourceFile& file) const {
  const auto found = chunks.find(file.get_name());
  const bool has_other_bytes = source && !file.concatenation.value.empty() && source != file.concatenation;
  return found == chunks.end() || has_other_bytes ? nullptr : &found->second;
}

bool HostCopy::contains(const SourceFile& file, SegmentIndex chunk) const {
  const SegmentSet* const found = find_chunks(file);
  return found != nullptr && found->contains(chunk);
}

bool HostCopy::is_whole(std::span<const SourceFile> files) const {
  return !is_cached && std::ranges::all_of(files, [this](const SourceFile& file) {
    const SegmentSet* const found = find_chunks(file);
    return found != nullptr && found->contains(file.get_chunks());
  });
}

SegmentSet list_readable_chunks(const HostCopies& copies, const SourceFile& file, const HostFilter& is_reachable) {
  SegmentSet readable;
  for (const auto& [host, copy] : copies) {
    if (const SegmentSet* const chunks = copy.find_chunks(file); chunks != nullptr && is_reachable(host)) {
      for (const SegmentRange range : *chunks) {
        readable.insert(range.intersect(file.get_chunks()));
      }
    }
  }
  return readable;
}

Coverage measure_coverage(const HostCopies& copies, std::span<const SourceFile> files, const HostFilter& is_reachable) {
  Coverage coverage{.copy_count = files.empty() ? 0 : copies.size()};
  for (const SourceFile& file : files) {
    // The change of the number of copies at each chunk at which it changes.
    std::map<SegmentIndex, std::int64_t> steps{{file.get_chunks().begin, 0}, {file.get_chunks().end, 0}};
    for (const auto& [host, copy] : copies) {
      if (const SegmentSet* const chunks = copy.find_chunks(file);
          chunks != nullptr && !copy.is_cached && is_reachable(host)) {
        for (const SegmentRange range : *chunks) {
          ++steps[range.begin];
          --steps[range.end];
        }
      }
    }
    std::int64_t count = 0;
    for (auto step = steps.begin(); step->first < file.get_chunks().end; ++step) {
      count += step->second;
      coverage.copy_count = std::min(coverage.copy_count, static_cast<std::size_t>(count));
      if (count > 0) {
        coverage.partial_copy_count = std::min(coverage.partial_copy_count, static_cast<std::size_t>(count));
        coverage.stored_bytes += get_source_chunk_range({step->first, std::next(step)->first}, file.size).size();
      }
    }
  }
  return coverage;
}

std::vector<SourceFile> drop_missing_optional_files(const HostCopies& copies, const std::vector<SourceFile>& files,
                                                    const std::set<int>& kept_indexes, const HostFilter& is_reachable) {
  std::vector<SourceFile> whole_files;
  for (const SourceFile& file : files) {
    if (measure_coverage(copies, {&file, 1}, is_reachable).copy_count > 0) {
      whole_files.push_back(file);
    } else if (!file.is_optional || kept_indexes.contains(file.index.value_or(-1))) {
      return files;
    }
  }
  return whole_files;
}

Placement plan_placement(const HostCopies& copies, std::span<const SourceFile> files, std::span<const HostId> ranking,
                         std::size_t host_count, const DomainRules& domains) {
  const std::size_t copy_count = get_copy_count(host_count) - domains.awaited_copy_count;
  std::size_t peak_host_count = host_count;
  for (const HostCopy& copy : std::views::values(copies)) {
    peak_host_count = std::max(peak_host_count, copy.peak_host_count);
  }
  // While hosts may yet return, a copy that the larger fleet needs is repaired instead of deleted.
  const auto is_holder = [&](const HostId& host) {
    return copies.at(host).uses_library() && !copies.at(host).chunks.empty();
  };
  const auto holder_count = static_cast<std::size_t>(std::ranges::count_if(ranking, is_holder));
  Placement placement = choose_targets(copies, files, ranking,
                                       std::clamp(holder_count, copy_count, get_copy_count(peak_host_count)), domains);
  const auto is_whole = [&](const HostId& host) { return copies.at(host).is_whole(files); };
  std::vector<HostId> needed_hosts;
  std::ranges::copy_if(ranking, std::back_inserter(needed_hosts), is_whole);
  needed_hosts = domains.spread_hosts(std::move(needed_hosts));
  needed_hosts.resize(std::min(needed_hosts.size(), get_copy_count(peak_host_count)));
  for (const HostId& host : ranking) {
    const HostCopy& copy = copies.at(host);
    if (std::ranges::count(placement.targets, host) == 0 && std::ranges::count(needed_hosts, host) == 0 &&
        (is_whole(host) || copy.is_reserved || !copy.chunks.empty())) {
      placement.surplus.push_back(host);
    }
  }
  if (placement.targets.size() < copy_count || !std::ranges::all_of(placement.targets, is_whole)) {
    // Until the targets are whole, only a reservation without chunks is of no use.
    std::erase_if(placement.surplus, [&copies](const HostId& host) { return !copies.at(host).chunks.empty(); });
  }
  return placement;
}

}  // namespace playhead
