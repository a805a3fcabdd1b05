#include "import/upload_service.hpp"

#include <ranges>

#include "core/log.hpp"
#include "import/incomplete_file.hpp"
#include "import/local_names.hpp"
#include "import/nfo_reader.hpp"
#include "indexing/film_importer.hpp"
#include "indexing/source_choice.hpp"
#include "media/release/metadata_patch.hpp"
#include "swarm/torrent_validation.hpp"

namespace playhead {
namespace {

constexpr Duration minimum_claim_interval = 50ms;

/// Returns the digests of the files that are played as one, such as the VOB files of a DVD.
std::vector<std::string> list_source_digests(const TorrentDescription& torrent) {
  const std::map<int, HashedFile> files = list_upload_files(torrent.metainfo);
  std::vector digests{compute_upload_digest(files.at(0))};
  for (const int index : torrent.appended_file_indexes) {
    // Audio files are appended too. Like subtitle files, they do not make it another video.
    if (guess_file_kind({.path = files.at(index).path}) == FileKind::video) {
      digests.push_back(compute_upload_digest(files.at(index)));
    }
  }
  return digests;
}

/// Returns the indexes of those of `files` whose content `torrent` lacks.
std::vector<std::size_t> list_omitted_files(const std::vector<HashedFile>& files, const TorrentDescription& torrent) {
  std::set<std::string> digests;
  for (const auto& [index, file] : list_upload_files(torrent.metainfo)) {
    digests.insert(compute_upload_digest(file));
  }
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (!digests.contains(compute_upload_digest(files[index]))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

/// Sets the title and the metadata from the name and the .nfo files. Returns a warning for each unreadable one.
std::vector<std::string> describe_upload(const NewUpload& upload, const std::map<std::string, std::string>& named_ids,
                                         FilmRecord& record) {
  record.title = clean_release_name(upload.name);
  // The .nfo file of a film on several discs describes the whole.
  const auto disc = split_disc_title(record.title);
  FilmMetadata metadata = parse_title_metadata(disc ? disc->first : record.title);
  metadata.external_ids = named_ids;
  std::erase_if(metadata.external_ids, [](const auto& id) { return !is_valid_external_id(id.first, id.second); });
  std::vector<std::string> warnings;
  Json members = metadata;
  for (const auto& [name, content] : upload.nfo_files) {
    try {
      Json patch = parse_nfo(content);
      Json title = patch.contains("title") ? Json{{"title", patch.at("title")}} : Json::object();
      patch.erase("title");
      if (!metadata.season && is_movie_nfo(content)) {
        // The number in a name such as "Apollo - 13" is no episode's.
        patch.update({{"series", nullptr}, {"episode", nullptr}});
      }
      members = metadata = apply_metadata_patch(metadata, patch);
      members.update(title);
    } catch (const Error& error) {
      warnings.push_back(fmt::format("{} is ignored: {}", name, error.what()));
    }
  }
  const std::string title = extract_nfo_title(members);
  if (!title.empty()) {
    const std::string edition = metadata.is_episode() ? "" : split_edition(upload.name).second;
    record.set_custom_title(disc ? fmt::format("{} CD{}", title, disc->second) : title + edition);
  }
  if (disc && !metadata.is_episode()) {
    metadata.series = title.empty() ? disc->first : title;
    metadata.episode = disc->second;
  }
  if (metadata != parse_title_metadata(record.title)) {
    record.metadata = std::move(metadata);
  }
  return warnings;
}

/// Returns the stored file that contains `file_index`, and the range of the latter in it.
std::pair<SourceFile, ByteRange> locate_member(const FilmLayout& layout, int file_index) {
  for (std::size_t index = 0; index < layout.get_stored_files().size(); ++index) {
    for (std::int64_t offset = 0; const ReleaseFile& member : layout.get_members(index)) {
      if (member.index == file_index) {
        return {layout.get_stored_files()[index], {offset, offset + member.size}};
      }
      offset += member.size;
    }
  }
  throw Error(ErrorCode::not_found, fmt::format("the film has no file with index {}", file_index));
}

/// Awaits all of `futures` before it throws, so that a retry does not overlap them.
template <typename T>
Task<> wait_for_all(const std::vector<Future<T>>& futures) {
  std::exception_ptr failure;
  for (const Future<T>& future : futures) {
    try {
      co_await future.get();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
}

}  // namespace

Task<CreatedUpload> UploadService::create_upload(NewUpload upload) {
  FilmRecord record{{.profile = profile_, .keep = true, .is_source_undecided = true}};
  TorrentDescription torrent;
  std::vector<std::string> warnings = co_await run_blocking(loop_, [&] {
    const std::map<std::string, std::string> named_ids = extract_id_tags(upload.name);
    torrent.metainfo = make_upload_metainfo(upload.name, upload.files);
    validate_new_metainfo(torrent.metainfo);
    if (!upload.allows_incomplete) {
      std::ranges::for_each(upload.files, require_no_zero_piece);
    }
    const TorrentContents contents = inspect_torrent(torrent);
    record.id = contents.make_film_id(std::nullopt);
    record.source = choose_source(record.id, torrent, contents.files.front());
    record.upload_digest = compute_upload_digest(upload.files.front());
    torrent.file_index = record.source->file_index;
    torrent.appended_file_indexes = record.source->appended_file_indexes;
    return describe_upload(upload, named_ids, record);
  });
  const std::vector<std::string> source_digests = list_source_digests(torrent);
  const std::string claim = fmt::format("{}", fmt::join(source_digests, "+"));
  for (const TimePoint start_time = loop_.now(); !(co_await find_upload(source_digests)).film;) {
    if (co_await transfer_.claim_digest(claim, record.id) == record.id) {
      break;
    }
    // Another host is adding the video under another name. If that fails, its claim expires.
    co_await loop_.sleep_for(minimum_claim_interval + (loop_.now() - start_time) / 10);
  }
  const Subscription lock = co_await creation_mutex_.acquire();
  const KnownUpload known = co_await find_upload(source_digests);
  if (known.film) {
    co_return CreatedUpload{.film_id = *known.film, .omitted_files = list_omitted_files(upload.files, known.torrent)};
  }
  // With the same names as before, this restores the lost torrent.
  co_await catalogue_.add_film(record, std::move(torrent));
  if (known.films_without_torrent.contains(record.id)) {
    co_return CreatedUpload{record.id};
  }
  for (const FilmId& film : known.films_without_torrent) {
    warnings.push_back(fmt::format(
        "film {} had this video under other names and has lost its torrent; restore a backup, or remove it", film));
  }
  log_info("film_added", {{"film", record.id}, {"is_upload", true}});
  co_return CreatedUpload{record.id, true, std::move(warnings)};
}

Task<KnownUpload> UploadService::find_upload(std::vector<std::string> source_digests) {
  std::vector<FilmId> candidates;
  for (const auto& [id, film] : catalogue_.get_films()) {
    if (!film->upload_digest.empty() && film->upload_digest == source_digests.front()) {
      candidates.push_back(id);
    }
  }
  KnownUpload known;
  for (const FilmId& id : candidates) {
    try {
      if (TorrentDescription torrent = co_await catalogue_.load_torrent(id);
          list_source_digests(torrent) == source_digests) {
        co_return KnownUpload{id, std::move(torrent)};
      }
    } catch (const Error& error) {
      log_debug("known_torrent_unavailable", error.to_json());
      if (catalogue_.find_summary(id)) {
        known.films_without_torrent.insert(id);
      }
    }
  }
  co_return known;
}

Task<> UploadService::abandon_upload(FilmId film) {
  return catalogue_.remove_film(std::move(film), {.is_upload_cleanup = true});
}

Task<std::vector<FilmId>> UploadService::find_torrent_films(std::int64_t size) {
  std::erase_if(video_sizes_, [this](const auto& entry) {
    const std::shared_ptr<const FilmSummary> film = entry.second.first.lock();
    return !film || film != catalogue_.find_summary(entry.first);
  });
  std::vector<FilmId> films;
  std::map<FilmId, Future<std::int64_t>> loaded_sizes;
  for (const auto& [id, film] : catalogue_.get_films()) {
    if (!film->upload_digest.empty() || film->state == FilmState::failed) {
      continue;
    }
    if (!film->source || !film->source->appended_file_indexes.empty()) {
      if (!video_sizes_.contains(id)) {
        video_sizes_.try_emplace(id, film, start_task(loop_, load_video_size(film)));
      }
      loaded_sizes.emplace(id, video_sizes_.at(id).second);
    } else if (film->source->size == size) {
      films.push_back(id);
    }
  }
  for (const auto& [id, loaded_size] : loaded_sizes) {
    if (co_await loaded_size.get() == size) {
      films.push_back(id);
    }
  }
  co_return films;
}

Task<std::int64_t> UploadService::load_video_size(std::shared_ptr<const FilmSummary> film) {
  const Subscription permit = co_await torrent_readers_.acquire();
  try {
    const TorrentDescription torrent = (co_await load_source(film)).first;
    co_return co_await run_blocking(loop_, [&] { return inspect_torrent(torrent).source_file.value().size; });
  } catch (const Error& error) {
    log_debug("video_size_unknown", {{"film", film->id}, {"reason", error.what()}});
  }
  co_return 0;
}

Task<std::pair<TorrentDescription, SourceChoice>> UploadService::load_source(std::shared_ptr<const FilmSummary> film) {
  TorrentDescription torrent = co_await catalogue_.load_torrent(film->id);
  if (torrent.metainfo.empty()) {
    throw Error(ErrorCode::conflict,
                fmt::format("film {} has only a magnet link; add its .torrent file first", film->id));
  }
  const SourceChoice source = film->source ? *film->source : co_await run_blocking(loop_, [&] {
    const TorrentContents contents = inspect_torrent(torrent);
    if (!film->is_new()) {
      return SourceChoice{torrent.file_index, torrent.appended_file_indexes, contents.source_size};
    }
    return choose_source(film->id, torrent,
                         film->is_file_undecided ? list_main_film_candidates(contents, film->expected_film_size).front()
                                                 : contents.source_file.value());
  });
  torrent.file_index = source.file_index;
  torrent.appended_file_indexes = source.appended_file_indexes;
  co_return std::pair(std::move(torrent), source);
}

Task<std::shared_ptr<const FilmLayout>> UploadService::load_layout(std::shared_ptr<const FilmSummary> film) {
  const CopyKey key{film->id, find_source_id(*film).value_or(SourceId())};
  if (auto layout = layouts_.find(key)) {
    co_return *std::move(layout);
  }
  const TorrentDescription torrent = (co_await load_source(film)).first;
  auto layout = co_await run_blocking(loop_, [&] { return std::make_shared<const FilmLayout>(film->id, torrent); });
  if (film->source) {
    layouts_.insert(key, layout, 1);
  }
  co_return layout;
}

Task<UploadState> UploadService::resume_upload(std::shared_ptr<const FilmSummary> film, bool preserves_release) {
  const FilmId id = film->id;
  if (film->state == FilmState::failed) {
    if (!film->upload_digest.empty() && film->is_new()) {
      co_await catalogue_.remove_film(id, {.should_purge = true, .is_upload_cleanup = true});
    }
    throw Error::from_json(film->failure);
  }
  if (!film->source || film->keep == false || (!film->keep && !film->was_kept)) {
    const auto [torrent, source] = co_await load_source(film);
    const auto keep_source = [&](FilmRecord& record) {
      if (preserves_release && record.keep == false) {
        throw Error(ErrorCode::conflict, "it has been released meanwhile", {{"reason", "film_released"}});
      }
      if (!record.source && record.addition_version == film->addition_version) {
        record.source = source;
        record.is_file_undecided = false;
      }
      return record.set_keep(true);
    };
    co_await catalogue_.modify_film(id, keep_source, film->source ? std::nullopt : std::optional(torrent));
    if (film = catalogue_.find_summary(id); !film) {
      throw make_missing_film_error(id);
    }
  }
  // The torrent may have gained its piece layers.
  layouts_.erase_if([&](const CopyKey& key) { return key.film == id && film->upload_digest.empty(); });
  const std::shared_ptr<const FilmLayout> layout = co_await load_layout(film);
  const UploadDemand demand = co_await transfer_.fetch_demand(film);
  if (demand.status.is_at_risk && demand.status.lacks_space() && !demand.is_deferred) {
    const bool lacks_hosts = demand.status.reason.ends_with("reachable");
    throw Error(lacks_hosts ? ErrorCode::no_quorum : ErrorCode::disk_full, demand.status.reason);
  }
  co_return UploadState{
      film, layout, demand.status,
      layout->list_parts(demand.status.state == SourceState::kept ? CopyChunks() : demand.missing_chunks)};
}

Task<> UploadService::write_part(std::shared_ptr<const FilmSummary> film, UploadPart part, PartScope scope, Bytes body,
                                 std::function<Task<>(std::int64_t)> wait_for_turn) {
  const std::shared_ptr<const FilmLayout> layout = co_await load_layout(film);
  const SourceFile& file = layout->get_stored_files().at(part.stored_file);
  const std::vector<ChecksummedBytes> chunks = co_await run_blocking(loop_, [&] {
    std::vector<ChecksummedBytes> contents;
    for (Bytes& bytes : layout->extract_chunks(part, scope, body)) {
      const SegmentKey key{file.make_track({film->id}), part.chunks.begin + std::ssize(contents)};
      contents.push_back(attach_checksum(key, std::move(bytes)));
    }
    return contents;
  });
  std::vector<Future<>> writes;
  writes.reserve(chunks.size());
  for (const ChecksummedBytes& content : chunks) {
    co_await wait_for_turn(std::ssize(content.bytes));
    writes.push_back(
        start_task(loop_, transfer_.write_chunk(film, file, part.chunks.begin + std::ssize(writes), content)));
  }
  co_await wait_for_all(writes);
}

Task<std::set<int>> UploadService::list_stored_files(std::shared_ptr<const FilmSummary> film) {
  const std::shared_ptr<const FilmLayout> layout = co_await load_layout(film);
  const HostCopies copies = film->source ? co_await transfer_.fetch_copies(film) : HostCopies();
  std::set<int> indexes;
  for (std::size_t index = 0; const SourceFile& file : layout->get_stored_files()) {
    if (list_readable_chunks(copies, file, [](const HostId&) { return true; }).contains(file.get_chunks())) {
      std::ranges::transform(layout->get_members(index), std::inserter(indexes, indexes.end()), &ReleaseFile::index);
    }
    ++index;
  }
  co_return indexes;
}

Task<Bytes> UploadService::read_extent(std::shared_ptr<const FilmSummary> film, FileExtent extent) {
  const auto [file, member_range] = locate_member(*co_await load_layout(film), extent.file_index);
  if (extent.size <= 0 || extent.offset + extent.size > member_range.size()) {
    throw Error(ErrorCode::range_not_satisfiable, fmt::format("offset {} and size {} are outside the file's {} bytes",
                                                              extent.offset, extent.size, member_range.size()));
  }
  const ByteRange range{member_range.begin + extent.offset, member_range.begin + extent.offset + extent.size};
  const HostCopies copies = co_await transfer_.fetch_copies(film);
  const SegmentRange chunks = find_source_chunks(range);
  std::vector<Future<Bytes>> reads;
  for (SegmentIndex chunk = chunks.begin; chunk < chunks.end; ++chunk) {
    reads.push_back(start_task(loop_, transfer_.read_chunk(film->id, file, chunk, copies)));
  }
  co_await wait_for_all(reads);
  co_return co_await run_blocking(loop_, [&] {
    std::string content;
    content.reserve(chunks.size() * source_chunk_size);
    std::ranges::for_each(reads, [&content](const Future<Bytes>& read) { content += read.get_result().view(); });
    return Bytes(std::move(content)).slice(range.begin % source_chunk_size, range.size());
  });
}

}  // namespace playhead
