#include "indexing/scan_service.hpp"

#include <ranges>

#include "coordination/ownership.hpp"
#include "media/media_limits.hpp"

namespace playhead {
namespace {

/// Release 0.4.0 has another name for it, so its hosts, whose corrections can lose tracks, never scan for newer ones.
constexpr RpcMethod<std::pair<FilmId, ProfileId>, ScanResult> scan_method{"library.scan_source"};
constexpr Duration scan_poll_timeout = 10s;
/// A scan is cancelled this long after the last request for it.
constexpr Duration scan_lifetime = 1min;
constexpr Duration scan_hang_timeout = 30min;
/// A film of 80 GB takes a quarter of an hour.
constexpr double maximum_bytes_per_second = 100e6;
constexpr std::int64_t scan_read_ahead_size = 4 << 20;
/// A pass takes about three messages for each MiB, and a scan has up to ten passes. In MP4 and AVI, each copied
/// audio track takes passes of its own.
constexpr std::int64_t source_size_per_message = 32 << 10;

/// Reads the library, and leaves the disk idle for at least as long as each read has waited for it.
class PacedFeed final : public SourceFeed {
 public:
  PacedFeed(EventLoop& loop, FilmSourceManager& source_manager, FilmId film, std::int64_t size)
      : loop_(loop), source_manager_(source_manager), film_(std::move(film)), size_(size) {}

  Task<Bytes> read(ByteRange range, std::stop_token stop) override {
    if (range.empty() || range.begin < 0 || range.begin >= size_) {
      throw std::out_of_range(fmt::format("the source has no byte at offset {}", range.begin));
    }
    co_await loop_.sleep_for(std::max(next_read_time_ - loop_.now(), Duration()), stop);
    const TimePoint start_time = loop_.now();
    const Bytes bytes = co_await source_manager_.read_stored(
        film_, {range.begin, std::min(range.begin + scan_read_ahead_size, size_)}, stop);
    if (bytes.empty()) {
      throw Error(ErrorCode::host_unreachable, fmt::format("the library lacks offset {} of the source", range.begin));
    }
    const std::int64_t size = std::min(std::ssize(bytes), range.size());
    next_read_time_ = start_time + std::max(2 * (loop_.now() - start_time),
                                            from_seconds(static_cast<double>(size) / maximum_bytes_per_second));
    co_return bytes.slice(0, size);
  }

  void prefetch(ByteRange /*range*/) override {}

 private:
  EventLoop& loop_;
  FilmSourceManager& source_manager_;
  FilmId film_;
  std::int64_t size_;
  TimePoint next_read_time_ = loop_.now();
};

EncoderOptions make_scan_options(EncoderOptions options) {
  options.hang_timeout = scan_hang_timeout;
  return options;
}

bool is_in_range(const MeasuredBitRates& rates) {
  return rates.bits_per_second >= 0 && rates.bits_per_second <= rates.peak_bits_per_second &&
         rates.peak_bits_per_second <= maximum_peak_bit_rate;
}

/// `outputs` come from a process that has parsed untrusted bytes.
ScanResult parse_scan_result(const RenditionBytes& outputs) {
  try {
    ScanResult result = Json::parse(outputs.at(scan_result_rendition).view());
    if (result.corrections.size() <= maximum_corrections_size &&
        is_in_range({result.source_bits_per_second, result.source_peak_bits_per_second}) &&
        std::ranges::all_of(result.audio_bit_rates | std::views::values, is_in_range)) {
      return result;
    }
  } catch (const Json::exception& failure) {
    throw Error(ErrorCode::encoder_failed, fmt::format("the scan's result is malformed: {}", failure.what()));
  }
  throw Error(ErrorCode::encoder_failed, "the scan's corrections or bit rates are out of range");
}

}  // namespace

Task<ScanResult> request_scan(Rpc& rpc, HostId holder, std::shared_ptr<const FilmRecord> film, std::stop_token stop) {
  while (true) {
    try {
      co_return co_await rpc.call(holder, scan_method, {film->id, film->get_track_profile()},
                                  {scan_poll_timeout, stop});
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::hold_timeout) {
        throw;
      }
    }
  }
}

ScanService::ScanService(Rpc& rpc, Catalogue& catalogue, FilmIndexes& indexes, FilmSourceManager& source_manager,
                         const WorkerLauncher& launcher)
    : loop_(rpc.get_loop()),
      catalogue_(catalogue),
      indexes_(indexes),
      source_manager_(source_manager),
      options_(make_scan_options(launcher.get_options())),
      launcher_(loop_, options_, launcher.get_profile()),
      process_permits_(loop_, 1) {
  rpc.register_method(scan_method, std::bind_front(&ScanService::handle_request, this));
}

Task<ScanResult> ScanService::handle_request(ScanKey key, RpcContext context) {
  if (!scans_.contains(key)) {
    const std::stop_source cancellation;
    scans_.emplace(key, Scan{start_task(loop_, scan_film(key, cancellation.get_token())), cancellation});
  }
  scans_.at(key).expiry = loop_.schedule(loop_.now() + scan_lifetime,
                                         [this, key] { scans_.extract(key).mapped().cancellation.request_stop(); });
  const Future<ScanResult> result = scans_.at(key).result;
  try {
    co_await result.get(loop_.now() + scan_poll_timeout / 2, context.stop);
  } catch (const Error&) {
    if (!result.is_ready()) {
      throw Error(ErrorCode::hold_timeout, fmt::format("the scan of film {} is in progress", key.first));
    }
  }
  scans_.erase(key);
  co_return result.get_result();
}

Task<ScanResult> ScanService::scan_film(ScanKey key, std::stop_token stop) {
  const Subscription permit = co_await process_permits_.acquire();
  const std::shared_ptr<const FilmRecord> film = co_await fetch_ready_film(catalogue_, key.first);
  if (film->get_track_profile() != key.second) {
    throw Error(ErrorCode::not_owner, fmt::format("film {} has another index in this host's catalogue", film->id));
  }
  const std::shared_ptr<const MediaIndex> media = co_await indexes_.load_media_index(film->id, key.second, stop);
  WorkerJob job{IndexRequest{media->source_size, film->index_corrections},
                std::make_shared<PacedFeed>(loop_, source_manager_, film->id, media->source_size), media};
  job.maximum_message_count +=
      (1 + std::ssize(media->info.alternate_audio)) * media->source_size / source_size_per_message;
  WorkerResult result = co_await launcher_.run_single_job("scan", std::move(job), stop);
  catalogue_.require_source_tag(film->id, film->get_source_tag());
  result.require_outputs({scan_result_rendition});
  if (result.failure) {
    throw Error(*result.failure);
  }
  co_return parse_scan_result(result.outputs);
}

}  // namespace playhead
