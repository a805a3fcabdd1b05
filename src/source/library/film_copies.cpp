#include "source/library/film_copies.hpp"

#include <ranges>

#include "media/release/sidecar_files.hpp"
#include "swarm/torrent_contents.hpp"

namespace playhead {
namespace {

/// Copies are surplus only if a fleet with this many more hosts would not keep them, so that a restart at the size at
/// which get_copy_count() steps deletes nothing.
constexpr std::size_t host_count_margin = 2;

std::optional<SourceFile> find_source_file(const TorrentDescription& torrent, const TorrentContents& contents) {
  if (!contents.source_file) {
    return std::nullopt;
  }
  return SourceFile{torrent.file_index, contents.source_size};
}

}  // namespace

std::optional<SourceFile> find_source_file(const TorrentDescription& torrent) {
  return find_source_file(torrent, inspect_torrent(torrent));
}

std::vector<SourceFile> list_film_files(const TorrentDescription& torrent) {
  const TorrentContents contents = inspect_torrent(torrent);
  std::vector<SourceFile> files;
  if (const auto film_file = find_source_file(torrent, contents)) {
    files.push_back(*film_file);
    for (const Sidecar& sidecar : find_sidecars(contents.files, *contents.source_file)) {
      for (const std::optional<int> index : {std::optional(sidecar.file_index), sidecar.data_file_index}) {
        if (index) {
          files.push_back({index, std::ranges::find(contents.files, *index, &ReleaseFile::index)->size,
                           sidecar.kind != SidecarKind::subtitles});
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

bool HostCopy::contains(const SourceFile& file, SegmentIndex chunk) const {
  const auto found = chunks.find(file.get_name());
  return found != chunks.end() && found->second.contains(chunk);
}

bool HostCopy::is_whole(std::span<const SourceFile> files) const {
  return !is_cached && std::ranges::all_of(files, [this](const SourceFile& file) {
    const auto found = chunks.find(file.get_name());
    return found != chunks.end() && found->second.contains(file.get_chunks());
  });
}

SegmentSet list_readable_chunks(const HostCopies& copies, const SourceFile& file, const HostFilter& is_reachable) {
  SegmentSet readable;
  const RenditionId name = file.get_name();
  for (const auto& [host, copy] : copies) {
    if (const auto found = copy.chunks.find(name); found != copy.chunks.end() && is_reachable(host)) {
      for (const SegmentRange range : found->second) {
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
    const RenditionId name = file.get_name();
    for (const auto& [host, copy] : copies) {
      if (!copy.is_cached && copy.chunks.contains(name) && is_reachable(host)) {
        for (const SegmentRange range : copy.chunks.at(name)) {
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
        coverage.stored_bytes += get_source_chunk_range({step->first, std::next(step)->first}, file.size).size();
      }
    }
  }
  return coverage;
}

std::vector<SourceFile> drop_missing_optional_files(const HostCopies& copies, const std::vector<SourceFile>& files,
                                                    const HostFilter& is_reachable) {
  std::vector<SourceFile> whole_files;
  for (const SourceFile& file : files) {
    if (measure_coverage(copies, {&file, 1}, is_reachable).copy_count > 0) {
      whole_files.push_back(file);
    } else if (!file.is_optional) {
      return files;
    }
  }
  return whole_files;
}

Placement plan_placement(const HostCopies& copies, std::span<const SourceFile> files, std::span<const HostId> ranking,
                         std::size_t host_count) {
  const std::size_t copy_count = get_copy_count(host_count);
  Placement placement;
  std::size_t whole_count = 0;
  for (const HostId& host : ranking) {
    const HostCopy& copy = copies.at(host);
    const bool is_whole = copy.is_whole(files);
    if (placement.targets.size() < copy_count && (is_whole || copy.has_room)) {
      placement.targets.push_back(host);
    } else if (is_whole ? whole_count >= get_copy_count(host_count + host_count_margin)
                        : copy.is_reserved || !copy.chunks.empty()) {
      placement.surplus.push_back(host);
    }
    whole_count += is_whole ? 1 : 0;
  }
  const auto is_whole = [&](const HostId& host) { return copies.at(host).is_whole(files); };
  if (placement.targets.size() < copy_count || !std::ranges::all_of(placement.targets, is_whole)) {
    // Until the targets are whole, only a reservation without chunks is of no use.
    std::erase_if(placement.surplus, [&copies](const HostId& host) { return !copies.at(host).chunks.empty(); });
  }
  return placement;
}

}  // namespace playhead
