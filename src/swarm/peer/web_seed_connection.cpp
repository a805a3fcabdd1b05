#include "swarm/peer/web_seed_connection.hpp"

#include <ranges>

#include <libtorrent/torrent_info.hpp>

#include "core/hash.hpp"
#include "swarm/peer/web_seed_urls.hpp"

namespace playhead {
namespace {

/// A lowered limit of concurrent requests rises by one after this long.
constexpr Duration limit_increase_interval = 30s;
/// Between the probes for any two files.
constexpr Duration probe_interval = 400ms;
constexpr std::int64_t maximum_probe_count = 2;
/// A seek waits for at most this much of each transfer that is running.
constexpr std::int64_t maximum_transfer_size = 1 << 20;
/// A connection, a TLS handshake and a request.
constexpr Duration assumed_response_time = 200ms;
/// A transfer has stalled after this multiple of the server's longest pause, or of the first value before its first
/// bytes. The timeout doubles with each restart, until HttpFetcher's own closes the connection.
constexpr Duration assumed_pause = 1s;
constexpr int stall_pause_factor = 3;
constexpr Duration minimum_stall_timeout = 700ms;

PeerInfo describe_web_seed(const std::string& url) {
  return {.id = WebSeedConnection::identify_peer(url),
          .address = parse_authority(url).host,
          .client_name = WebSeedConnection::reported_client_name,
          .transport = Transport::web_seed,
          .handshake_time = assumed_response_time,
          .has_fast_extension = true};
}

}  // namespace

WebSeedConnection::WebSeedConnection(EventLoop& loop, HttpFetcher& http, std::string url,
                                     std::shared_ptr<const lt::torrent_info> torrent, const TorrentLayout& layout,
                                     std::size_t transfer_limit, FailureCallback on_failure)
    : ConnectionBase(describe_web_seed(url)),
      loop_(loop),
      http_(http),
      url_(std::move(url)),
      torrent_(std::move(torrent)),
      on_failure_(std::move(on_failure)),
      transfer_limit_(transfer_limit),
      confirmed_transfer_limit_(transfer_limit),
      limit_change_time_(loop.now()),
      tasks_(loop) {
  set_layout(layout);
  for (PieceIndex piece; piece.value < torrent_->num_pieces(); ++piece) {
    set_piece(piece, true);
  }
  set_choking(false);
}

PeerId WebSeedConnection::identify_peer(const std::string& url) { return PeerId(compute_checksum(url)); }

void WebSeedConnection::send_cancel(ByteRange range) {
  if (std::erase(queued_requests_, range) > 0) {
    tasks_.post([this, range] { reject_request(range); });
  }
}

void WebSeedConnection::flush() {
  // Probes that get no answer must leave transfers for the other files.
  const auto probe_count =
      std::ranges::count_if(transfers_, [](const Transfer& other) { return other.probed_file_index.has_value(); });
  if (!is_closed() && transfers_.size() < transfer_limit_ && probe_count < maximum_probe_count &&
      loop_.now() >= next_probe_time_) {
    const auto file = std::ranges::min_element(missing_files_, {}, [](const auto& entry) { return entry.second; });
    if (file != missing_files_.end() && loop_.now() >= file->second) {
      file->second = no_deadline;
      next_probe_time_ = loop_.now() + probe_interval;
      const auto probe = transfers_.emplace(transfers_.end());
      probe->probed_file_index = file->first;
      continue_transfer(probe);
    }
  }
  while (!is_closed() && !queued_requests_.empty() && transfers_.size() < transfer_limit_) {
    if (const ByteRange range = queued_requests_.front();
        missing_files_.contains(torrent_->orig_files().file_index_at_offset(range.begin))) {
      send_cancel(range);
      continue;
    }
    const auto transfer = transfers_.emplace(transfers_.end());
    const std::int64_t begin = queued_requests_.front().begin;
    for (std::int64_t end = begin; end < begin + maximum_transfer_size; end = transfer->requests.back().end) {
      const auto next = std::ranges::find(queued_requests_, end, &ByteRange::begin);
      if (next == queued_requests_.end()) {
        break;
      }
      transfer->requests.push_back(*next);
      queued_requests_.erase(next);
    }
    continue_transfer(transfer);
  }
}

void WebSeedConnection::handle_timeouts() {
  const Duration timeout = std::max(stall_pause_factor * longest_pause_.value_or(assumed_pause), minimum_stall_timeout);
  for (auto next = transfers_.begin(); next != transfers_.end() && !is_closed();) {
    if (const auto transfer = next++;
        !transfer->requests.empty() &&
        loop_.now() > transfer->progress_time + timeout * (1 << transfer->timeout_count)) {
      if (is_file_unanswered(*transfer) && has_other_file(transfer->file_index)) {
        transfer->tasks.reset();
        mark_file_missing(transfer->file_index);
        reject_transfer(*transfer, Error(ErrorCode::timeout, "a repeated request got no answer"));
      }
      ++transfer->timeout_count;
      continue_transfer(transfer);
    }
  }
  flush();
}

void WebSeedConnection::close_transport() {
  connections_.reset();
  tasks_.cancel();
  for (Transfer& transfer : transfers_) {
    transfer.tasks.reset();
  }
}

void WebSeedConnection::continue_transfer(TransferPosition transfer) {
  if (transfer->requests.empty() && !transfer->probed_file_index) {
    transfers_.erase(transfer);
    flush();
    return;
  }
  if (is_closed()) {
    return;
  }
  TaskGroup& tasks = transfer->tasks.emplace(loop_);
  transfer->progress_time = loop_.now();
  transfer->is_receiving = false;
  const lt::file_storage& files = torrent_->orig_files();
  const std::optional<int> probed_index = transfer->probed_file_index;
  const ByteRange range =
      probed_index
          ? ByteRange{files.file_offset(*probed_index), files.file_offset(*probed_index) + 1}
          : ByteRange{transfer->requests.front().begin + std::ssize(transfer->content), transfer->requests.back().end};
  const int index = files.file_index_at_offset(range.begin);
  const ByteRange file_range = get_file_range(index);
  const ByteRange part = file_range.intersect(range);
  if (files.pad_file_at(index)) {
    tasks.post([this, transfer, part] {
      deliver_bytes(*transfer, std::string(part.size(), 0));
      continue_transfer(transfer);
    });
    return;
  }
  for (Transfer& other : transfers_) {
    other.is_concurrent = transfers_.size() > 1;
  }
  File& file = files_[index];
  if (file.urls.empty()) {
    file.urls = list_web_seed_urls(url_, *torrent_, index);
  }
  const std::string url = file.working_url.empty() ? file.urls.at(transfer->url_index) : file.working_url;
  transfer->file_index = index;
  tasks.start(http_.fetch({.url = url,
                           .range = ByteRange{part.begin - file_range.begin, part.end - file_range.begin},
                           .connections = connections_},
                          std::bind_front(&WebSeedConnection::receive_bytes, this, std::ref(*transfer), part.size()),
                          tasks.get_token()),
              std::bind_front(&WebSeedConnection::handle_success, this, transfer, index),
              std::bind_front(&WebSeedConnection::handle_failure, this, transfer, index, url));
}

void WebSeedConnection::receive_bytes(Transfer& transfer, std::int64_t range_size, std::string_view bytes) {
  const Duration pause = loop_.now() - std::exchange(transfer.progress_time, loop_.now());
  longest_pause_ = std::max(longest_pause_.value_or(pause), pause);
  bandwidth_delay_.record_packet(bytes.size(), std::ranges::any_of(transfers_, &Transfer::is_receiving), loop_.now());
  if (!std::exchange(transfer.is_receiving, true)) {
    bandwidth_delay_.record_response(range_size, pause);
  }
  get_mutable_info().minimum_window = bandwidth_delay_.get_window();
  deliver_bytes(transfer, bytes);
}

void WebSeedConnection::deliver_bytes(Transfer& transfer, std::string_view bytes) {
  while (!bytes.empty() && !transfer.requests.empty() && find_observer()) {
    const ByteRange request = transfer.requests.front();
    const std::string_view part = bytes.substr(0, request.size() - transfer.content.size());
    bytes.remove_prefix(part.size());
    find_observer()->on_block_progress(request, transfer.content.append(part));
    if (std::ssize(transfer.content) == request.size()) {
      transfer.content.clear();
      transfer.requests.pop_front();
    }
  }
}

void WebSeedConnection::handle_success(TransferPosition transfer, int file_index, std::string url) {
  File& file = files_.at(file_index);
  file.working_url = std::move(url);
  transfer->url_index = 0;
  if (!std::exchange(transfer->probed_file_index, std::nullopt)) {
    has_delivered_ = true;
    file.is_working = true;
    file.probe_backoff.reset();
  }
  if (missing_files_.erase(file_index) > 0) {
    update_pieces(file_index);
  }
  confirmed_transfer_limit_ = transfer_limit_;
  if (transfer_limit_ < maximum_transfer_count && loop_.now() > limit_change_time_ + limit_increase_interval) {
    ++transfer_limit_;
    limit_change_time_ = loop_.now();
  }
  continue_transfer(transfer);
}

void WebSeedConnection::handle_failure(TransferPosition transfer, int file_index, const std::string& url,
                                       const Error& error) {
  File& file = files_.at(file_index);
  // Some servers refuse a surplus request with 403.
  const bool is_missing =
      error.get_code() == ErrorCode::not_found ||
      (error.get_code() == ErrorCode::unauthorized && (!transfer->is_concurrent || transfer->probed_file_index));
  // The target of a redirect can expire.
  const bool is_redirect = std::ranges::count(file.urls, url) == 0;
  if (file.working_url == url && (is_missing || is_redirect)) {
    file.working_url.clear();
  }
  const bool was_remembered = url != file.urls.at(transfer->url_index);
  // A server can answer an unknown path in any way, so every failure of an unconfirmed URL leads to the next one.
  if (is_redirect || (url != file.working_url && (was_remembered || ++transfer->url_index < file.urls.size()))) {
    continue_transfer(transfer);
    return;
  }
  bool should_close = false;
  if (std::exchange(transfer->probed_file_index, std::nullopt) || is_missing) {
    mark_file_missing(file_index);
  } else if (transfer->is_concurrent && !missing_files_.contains(file_index)) {
    transfer_limit_ = std::max<std::size_t>(transfer_limit_ - 1, 1);
    limit_change_time_ = loop_.now();
    const std::deque<ByteRange> requests = std::exchange(transfer->requests, {});
    queued_requests_.insert(queued_requests_.begin(), requests.begin(), requests.end());
    continue_transfer(transfer);
    return;
  } else if (!missing_files_.contains(file_index) && !std::exchange(file.is_working, false)) {
    should_close = !has_other_file(file_index) || http_.get_retry_time(url) > loop_.now();
    if (!should_close) {
      // The failures that have lowered the limit were those of the file.
      transfer_limit_ = maximum_transfer_count;
      mark_file_missing(file_index);
    }
  }
  reject_transfer(*transfer, error);
  if (should_close) {
    close();
  }
  continue_transfer(transfer);
}

bool WebSeedConnection::is_file_unanswered(const Transfer& transfer) const {
  const auto is_answered = [&transfer](const Transfer& other) {
    return other.file_index == transfer.file_index && other.is_receiving;
  };
  return (transfer.timeout_count > 0 || missing_files_.contains(transfer.file_index)) &&
         std::ranges::none_of(transfers_, is_answered);
}

bool WebSeedConnection::has_other_file(int file_index) const {
  const lt::file_storage& files = torrent_->orig_files();
  for (int index = 0; index < files.num_files(); ++index) {
    if (index != file_index && !files.pad_file_at(index) && files.file_size(index) > 0 &&
        !missing_files_.contains(index)) {
      return true;
    }
  }
  return false;
}

void WebSeedConnection::mark_file_missing(int file_index) {
  missing_files_[file_index] = loop_.now() + files_.at(file_index).probe_backoff.take_delay(loop_);
  update_pieces(file_index);
}

void WebSeedConnection::reject_transfer(Transfer& transfer, const Error& error) {
  on_failure_(Error(error.get_code(), fmt::format("web seed {}: {}", get_info().address, error.what())));
  for (const ByteRange request : std::exchange(transfer.requests, {})) {
    reject_request(request);
  }
}

void WebSeedConnection::update_pieces(int file_index) {
  PieceSet missing_pieces;
  for (const int index : missing_files_ | std::views::keys) {
    missing_pieces.insert(get_layout().find_pieces(get_file_range(index)));
  }
  const PieceRange pieces = get_layout().find_pieces(get_file_range(file_index));
  for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
    set_piece(piece, !missing_pieces.contains(piece));
  }
}

void WebSeedConnection::reject_request(ByteRange range) {
  if (find_observer()) {
    find_observer()->on_reject(range);
  }
}

ByteRange WebSeedConnection::get_file_range(int file_index) const {
  const lt::file_storage& files = torrent_->orig_files();
  return {files.file_offset(file_index), files.file_offset(file_index) + files.file_size(file_index)};
}

}  // namespace playhead
