#include "source/library_source.hpp"

#include "core/failure_policy.hpp"
#include "core/hash.hpp"
#include "core/linked_stop_source.hpp"

namespace playhead {
namespace {

/// The read of a verified chunk waits only if one of its pieces has been evicted or damaged since.
constexpr Duration piece_read_timeout = 2s;

}  // namespace

LibrarySource::LibrarySource(const SourceContext& context, const FilmId& film, bool is_film_file)
    : context_(context),
      film_(context.keeper.open_film(film)),
      is_film_file_(is_film_file),
      changed_(context.loop),
      film_subscription_(film_->change_callbacks.subscribe([this] { update_library_view(); })) {}

void LibrarySource::set_torrent(TorrentDescription torrent) {
  const bool gains_metainfo = torrent_.metainfo.empty() && !torrent.metainfo.empty();
  if (torrent_.metainfo.empty() || !torrent.metainfo.empty()) {
    torrent_ = std::move(torrent);
  }
  if (gains_metainfo) {
    context_.loop.spawn(
        [](std::shared_ptr<LibrarySource> self) -> Task<> { co_await self->parse_torrent(); }(shared_from_this()));
  }
  if (swarm_source_) {
    context_.swarm.update_torrent(torrent_);
  }
  update_swarm_membership();
}

Task<> LibrarySource::parse_torrent() {
  try {
    file_ = co_await run_blocking(context_.loop,
                                  [film = film_->id, torrent = torrent_] { return find_source_file(film, torrent); });
    update_library_view();
  } catch (const std::exception& exception) {
    fail(Error::from_exception(exception));
  }
}

void LibrarySource::fail(const Error& error) {
  failure_ = error;
  update_library_view();
}

void LibrarySource::update_library_view() {
  ByteSet stored;
  if (file_ && !failure_) {
    for (const SegmentRange chunks : film_->list_readable(*file_, context_.make_reachability_filter())) {
      stored.insert(get_source_chunk_range(chunks, file_->size));
    }
  }
  const bool has_changed = std::exchange(stored_, stored) != stored;
  if (has_changed) {
    forward_demands();
  }
  share_stored_bytes(has_changed);
  update_swarm_membership();
  start_storing();
  changed_.notify_all();
  notify_status();
}

void LibrarySource::update_swarm_membership() {
  const auto record = context_.catalogue.find_film(film_->id);
  const bool is_view_pending = !torrent_.metainfo.empty() && (!file_ || !film_->is_surveyed());
  // A film that may not be in the library joins its swarm without waiting to find out.
  const bool needs_swarm = !failure_ && !(file_ && stored_.contains({0, file_->size})) &&
                           (swarm_source_ || !is_view_pending || !record || !record->was_kept);
  if (!needs_swarm) {
    swarm_subscription_ = {};
    swarm_source_.reset();
  } else if (!swarm_source_) {
    swarm_source_ = is_film_file_ ? context_.swarm.open_source(film_->id, torrent_)
                                  : context_.swarm.open_file(film_->id, torrent_, torrent_.file_index.value());
    swarm_subscription_ = swarm_source_->subscribe_status([this] {
      start_storing();
      notify_status();
    });
    swarm_source_->expect_library_bytes();
    forward_demands();
    share_stored_bytes(!stored_.empty());
  }
}

Task<SourceMetadata> LibrarySource::wait_for_metadata(std::stop_token stop) {
  const auto self = shared_from_this();
  while (!failure_ && !file_) {
    if (const std::shared_ptr<FilmSource> swarm_source = swarm_source_; torrent_.metainfo.empty()) {
      co_return co_await swarm_source->wait_for_metadata(stop);
    }
    co_await changed_.wait(no_deadline, stop);
  }
  if (failure_) {
    throw Error(*failure_);
  }
  co_return SourceMetadata{file_->size, torrent_.metainfo};
}

void LibrarySource::set_demands(std::vector<ByteDemand> demands, double playback_bytes_per_second) {
  demands_ = std::move(demands);
  playback_bytes_per_second_ = playback_bytes_per_second;
  forward_demands();
}

void LibrarySource::set_prefetch_demands(const std::vector<ByteDemand>& demands) {
  if (std::exchange(prefetch_demands_, demands) != demands) {
    forward_demands();
  }
}

void LibrarySource::forward_demands() {
  if (!swarm_source_) {
    return;
  }
  std::vector<ByteDemand> remaining;
  for (const auto* demands : {&demands_, &prefetch_demands_}) {
    for (const ByteDemand& demand : *demands) {
      for (const ByteRange gap : stored_.find_gaps(demand.range)) {
        remaining.push_back({gap, demand.urgency, demand.deadline});
      }
    }
  }
  swarm_source_->set_demands(std::move(remaining), playback_bytes_per_second_);
}

void LibrarySource::share_stored_bytes(bool has_changed) {
  if (swarm_source_ && file_ && (has_changed || film_->is_surveyed())) {
    // The function refers to nothing of this object, which the swarm's source may outlive.
    swarm_source_->set_library_bytes(stored_,
                                     [&reader = context_.reader, film = film_, file = *file_](ByteRange range) {
                                       return reader.read_range(film->id, file, film->copies, range, {});
                                     });
  }
}

template <typename T>
Task<std::optional<T>> LibrarySource::call_swarm(Urgency urgency,
                                                 std::function<Task<T>(FilmSource&, std::stop_token)> call,
                                                 std::function<bool()> is_obsolete, std::stop_token stop) {
  const std::shared_ptr<FilmSource> swarm_source = swarm_source_;
  if (failure_) {
    throw Error(*failure_);
  }
  if (!swarm_source) {
    co_await changed_.wait(no_deadline, std::move(stop));
    co_return std::nullopt;
  }
  const int urgent_count = urgency == Urgency::speculative ? 0 : 1;
  urgent_call_count_ += urgent_count;
  const ScopeExit on_exit([this, urgent_count] { urgent_call_count_ -= urgent_count; });
  const std::stop_source obsolete;
  const Subscription subscription = subscribe_status([&] {
    if (swarm_source_ != swarm_source || is_obsolete()) {
      obsolete.request_stop();
    }
  });
  try {
    const LinkedStopSource any_stop(stop, obsolete.get_token());
    co_return co_await call(*swarm_source, any_stop.get_token());
  } catch (const Error&) {
    if (stop.stop_requested() || !obsolete.stop_requested()) {
      throw;
    }
  }
  co_return std::nullopt;
}

Task<SourceChunk> LibrarySource::read(ByteDemand demand, bool allow_unverified, std::stop_token stop) {
  const auto self = shared_from_this();
  const std::int64_t offset = demand.range.begin;
  if (offset < 0) {
    throw Error(ErrorCode::bad_request, fmt::format("the source offset {} is negative", offset));
  }
  const auto read_from_swarm = [&](FilmSource& swarm_source, std::stop_token call_stop) {
    // The swarm is not asked for the bytes after the first that the library has.
    return swarm_source.read({stored_.find_gaps(demand.range).front(), demand.urgency, demand.deadline},
                             allow_unverified, std::move(call_stop));
  };
  while (!demand.range.empty() && (!file_ || offset < file_->size)) {
    if (stored_.contains(offset)) {
      const ByteRange range = demand.range.intersect({0, file_->size});
      if (Bytes bytes = co_await context_.reader.read_range(film_->id, *file_, film_->copies, range, stop);
          !bytes.empty()) {
        co_return SourceChunk{std::move(bytes)};
      }
      context_.keeper.record_unreadable_chunk(*film_,
                                              {file_->make_track({film_->id}), find_source_chunks(range).begin});
    } else if (auto chunk = co_await call_swarm<SourceChunk>(
                   demand.urgency, read_from_swarm, [&] { return stored_.contains(offset); }, stop)) {
      co_return *std::move(chunk);
    }
  }
  co_return SourceChunk();
}

Task<std::string> LibrarySource::read_verified(ByteDemand demand, std::stop_token stop) {
  std::string content;
  while (!demand.range.empty()) {
    const Bytes bytes = (co_await read(demand, false, stop)).bytes;
    content += bytes.view();
    demand.range.begin = bytes.empty() ? demand.range.end : demand.range.begin + std::ssize(bytes);
  }
  co_return content;
}

Task<bool> LibrarySource::verify(std::vector<ReadChecksum> read_checksums, Urgency urgency, TimePoint deadline,
                                 std::stop_token stop) {
  const auto self = shared_from_this();
  const auto is_stored = [this](const ReadChecksum& read) {
    return stored_.find_gaps(read.range) != std::vector{read.range};
  };
  const auto verify_in_swarm = [&](FilmSource& swarm_source, std::stop_token call_stop) {
    return swarm_source.verify(read_checksums, urgency, deadline, std::move(call_stop));
  };
  while (!read_checksums.empty()) {
    const auto stored = std::ranges::find_if(read_checksums, is_stored);
    if (stored != read_checksums.end() || !swarm_source_) {
      const auto read = stored != read_checksums.end() ? stored : read_checksums.begin();
      if (compute_checksum(co_await read_verified({read->range, urgency, deadline}, stop)) != read->checksum) {
        co_return false;
      }
      read_checksums.erase(read);
    } else if (const auto is_verified = co_await call_swarm<bool>(
                   urgency, verify_in_swarm, [&] { return std::ranges::any_of(read_checksums, is_stored); }, stop)) {
      co_return *is_verified;
    }
  }
  co_return true;
}

SwarmStatus LibrarySource::get_status() const {
  if (!swarm_source_) {
    const bool is_whole = file_ && stored_.contains({0, file_->size});
    return {.state = is_whole ? SwarmState::healthy : SwarmState::connecting,
            .verified = stored_,
            .stored = stored_,
            .unit_size = is_whole ? source_chunk_size : 0};
  }
  SwarmStatus status = swarm_source_->get_status();
  status.stored = stored_;
  std::ranges::for_each(stored_, [&status](ByteRange range) { status.verified.insert(range); });
  return status;
}

bool LibrarySource::is_waiting_for_swarm() const {
  const SwarmStatus status = get_status();
  const auto is_pending = [&status](const ByteDemand& demand) {
    return demand.urgency != Urgency::speculative && !status.verified.contains(demand.range);
  };
  return status.peer_count > 0 && status.state == SwarmState::healthy &&
         (urgent_call_count_ > 0 || std::ranges::any_of(demands_, is_pending));
}

std::optional<SegmentIndex> LibrarySource::find_unstored_chunk() const {
  if (!swarm_source_ || !file_ || film_->targets.empty() ||
      std::ranges::count(film_->list_download_files(), *file_) == 0) {
    return std::nullopt;
  }
  for (const ByteRange verified : swarm_source_->get_status().verified) {
    for (const ByteRange gap : stored_.find_gaps(verified)) {
      const SegmentIndex chunk((gap.begin + source_chunk_size - 1) / source_chunk_size);
      if (const ByteRange range = file_->get_range(chunk); !range.empty() && range.end <= gap.end) {
        return chunk;
      }
    }
  }
  return std::nullopt;
}

void LibrarySource::start_storing() {
  if (!is_storing_ && find_unstored_chunk()) {
    is_storing_ = true;
    context_.loop.spawn(store_chunks(context_.writer, weak_from_this()));
  }
}

Task<> LibrarySource::store_chunks(ChunkWriter& writer, std::weak_ptr<LibrarySource> source) {
  for (bool has_stored = true; has_stored;) {
    const Subscription permit = co_await writer.acquire_download_permit();
    const std::shared_ptr<LibrarySource> self = source.lock();
    if (!self) {
      co_return;
    }
    has_stored = false;
    const ScopeExit on_exit([&] { self->is_storing_ = has_stored; });
    has_stored = co_await self->store_next_chunk();
  }
}

Task<bool> LibrarySource::store_next_chunk() {
  const std::optional<SegmentIndex> chunk = find_unstored_chunk();
  if (!chunk || !file_) {
    co_return false;
  }
  const SourceFile file = *file_;
  const std::stop_source timeout;
  const Subscription timer =
      context_.loop.schedule(context_.loop.now() + piece_read_timeout, [&timeout] { timeout.request_stop(); });
  std::string content;
  try {
    content = co_await read_verified({file.get_range(*chunk), Urgency::speculative, no_deadline}, timeout.get_token());
  } catch (const std::exception& exception) {
    // The next change of the swarm's status starts another attempt.
    report_routine_failure("source_chunk_not_read", exception, {{"film", film_->id}});
  }
  if (std::ssize(content) != file.get_range(*chunk).size()) {
    co_return false;
  }
  co_await context_.writer.write_chunk(film_, file, *chunk, Bytes(std::move(content)));
  co_return true;
}

}  // namespace playhead
