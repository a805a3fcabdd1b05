#include "indexing/index_builder.hpp"

#include "core/linked_stop_source.hpp"
#include "core/scope_exit.hpp"
#include "indexing/source_timeout.hpp"

namespace playhead {
namespace {

constexpr Duration stall_timeout = 3s;
/// Verification competes with the reads, so it waits for the job's end unless the job lasts this long.
constexpr Duration verification_interval = 3s;
/// How much is requested at the offset whose arrival starts a process.
constexpr std::int64_t probe_size = 16 << 10;

/// Returns the film's description, or sets `result.failure` if the outputs are invalid.
FilmInfo validate_outputs(WorkerResult& result) {
  FilmInfo info;
  if (const auto index = result.outputs.find(media_index_rendition); index != result.outputs.end()) {
    info = parse_media_index(index->second).info;
  }
  std::vector expected{media_index_rendition};
  for (const Rendition& rendition : info.list_all_renditions()) {
    if (rendition.kind != RenditionKind::subtitles) {
      expected.push_back(rendition.id);
    }
  }
  result.require_outputs(expected);
  return info;
}

/// Requests `corruption` if a read of `source` proves wrong. A corrupt index would otherwise make the worker scan the
/// whole file before anything is verified.
Task<> watch_for_corruption(EventLoop& loop, std::shared_ptr<SourceStream> source, std::stop_source corruption,
                            std::stop_token stop) {
  do {
    co_await loop.sleep_for(verification_interval, stop);
  } while (co_await source->verify(stop));
  corruption.request_stop();
}

}  // namespace

IndexBuilder::IndexBuilder(EventLoop& loop, SourceService& sources, HostId local_host, WorkerLauncher& launcher)
    : loop_(loop),
      sources_(sources),
      local_host_(std::move(local_host)),
      launcher_(launcher),
      process_permits_(loop, maximum_process_count) {}

Task<IndexedFilm> IndexBuilder::build_index(FilmId film, IndexRequest request, const SidecarFiles& sidecars,
                                            std::optional<Duration> source_timeout, std::stop_token stop) {
  for (std::size_t failure_count = 0;;) {
    std::optional<WorkerResult> result = co_await run_verified_job(film, request, sidecars, source_timeout, stop);
    if (!result) {
      continue;
    }
    FilmInfo info = co_await run_blocking(loop_, [&result] { return validate_outputs(*result); });
    if (!result->failure) {
      co_return IndexedFilm{std::move(info), std::move(result->outputs)};
    }
    co_await launcher_.throw_if_permanent(*result->failure, ++failure_count);
  }
}

Task<std::optional<WorkerResult>> IndexBuilder::run_verified_job(FilmId film, IndexRequest request,
                                                                 const SidecarFiles& sidecars,
                                                                 std::optional<Duration> source_timeout,
                                                                 std::stop_token stop) {
  std::stop_source stall;
  Subscription stall_timer;
  SourceStream::Parameters parameters{film, request.source_size, {}, !launcher_.get_options().verified_reads_only};
  parameters.on_waiting_change = [&](bool is_waiting) {
    stall_timer =
        is_waiting ? loop_.schedule(loop_.now() + stall_timeout, [&] { stall.request_stop(); }) : Subscription();
  };
  // A failed attempt would leave the swarm, which discards the pieces that are incomplete.
  if (!source_timeout) {
    parameters.verification_timeout.reset();
  }
  const auto source = std::make_shared<SourceStream>(loop_, sources_, std::move(parameters),
                                                     SourceRoute{local_host_, Urgency::waiting, loop_.now()});
  const ScopeExit closure([&source] { source->close(); });

  const std::stop_source corruption;
  const LinkedStopSource job_stop(stop, corruption.get_token());
  const auto load_file = [&sidecars](int file_index) { return sidecars.contents.at(file_index); };
  std::optional<WorkerResult> result;
  try {
    const std::stop_source job_end;
    const ScopeExit end_of_watch([&job_end] { job_end.request_stop(); });
    // Its failure is ignored, because the final verification repeats it.
    start_task(loop_, watch_for_corruption(loop_, source, corruption, job_end.get_token()));
    while (!result) {
      const std::int64_t offset = source->get_last_read_offset();
      const auto read = std::bind_front(&SourceStream::read, source, ByteRange{offset, offset + probe_size});
      co_await read_with_timeout(loop_, read, source_timeout, job_stop.get_token());
      stall = {};
      const LinkedStopSource stop_or_stall(job_stop.get_token(), stall.get_token());
      try {
        result =
            co_await run_process({request, source, nullptr, load_file, sidecars.sidecars}, stop_or_stall.get_token());
      } catch (const Error&) {
        if (!stall.stop_requested()) {
          throw;
        }
      }
    }
  } catch (const Error&) {
    if (corruption.stop_requested()) {
      co_return std::nullopt;
    }
    throw;
  }
  source->close();
  const bool is_verified = co_await source->verify(stop);
  co_return is_verified ? result : std::nullopt;
}

Task<WorkerResult> IndexBuilder::run_process(WorkerJob job, std::stop_token stop) {
  const Subscription permit = co_await process_permits_.acquire();
  co_return co_await launcher_.run_single_job("index", std::move(job), std::move(stop));
}

}  // namespace playhead
