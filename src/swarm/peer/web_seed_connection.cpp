#include "swarm/peer/web_seed_connection.hpp"

#include <boost/algorithm/string/replace.hpp>
#include <libtorrent/torrent_info.hpp>

#include "core/hash.hpp"

namespace playhead {
namespace {

constexpr std::size_t maximum_transfer_count = 4;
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
  return {.id = PeerId(compute_checksum(url)),
          .address = parse_authority(url).host,
          .client_name = "web seed",
          .transport = Transport::web_seed,
          .handshake_time = assumed_response_time,
          .has_fast_extension = true};
}

}  // namespace

WebSeedConnection::WebSeedConnection(EventLoop& loop, HttpFetcher& http, std::string url,
                                     std::shared_ptr<const lt::torrent_info> torrent, const TorrentLayout& layout,
                                     FailureCallback on_failure)
    : ConnectionBase(describe_web_seed(url)),
      loop_(loop),
      http_(http),
      url_(std::move(url)),
      torrent_(std::move(torrent)),
      on_failure_(std::move(on_failure)),
      tasks_(loop) {
  set_layout(layout);
  for (PieceIndex piece; piece.value < torrent_->num_pieces(); ++piece) {
    set_piece(piece, true);
  }
  set_choking(false);
}

void WebSeedConnection::send_cancel(ByteRange range) {
  if (std::erase(queued_requests_, range) > 0) {
    tasks_.post([this, range] { reject_request(range); });
  }
}

void WebSeedConnection::flush() {
  while (!is_closed() && !queued_requests_.empty() && transfers_.size() < maximum_transfer_count) {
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
  for (auto transfer = transfers_.begin(); transfer != transfers_.end() && !is_closed(); ++transfer) {
    if (!transfer->requests.empty() &&
        loop_.now() > transfer->progress_time + timeout * (1 << transfer->timeout_count)) {
      ++transfer->timeout_count;
      continue_transfer(transfer);
    }
  }
}

void WebSeedConnection::close_transport() {
  tasks_.cancel();
  for (Transfer& transfer : transfers_) {
    transfer.tasks.reset();
  }
}

void WebSeedConnection::continue_transfer(TransferPosition transfer) {
  if (transfer->requests.empty()) {
    transfers_.erase(transfer);
    flush();
    return;
  }
  if (is_closed()) {
    return;
  }
  TaskGroup& tasks = transfer->tasks.emplace(loop_);
  transfer->progress_time = loop_.now();
  const lt::file_storage& files = torrent_->orig_files();
  const std::int64_t offset = transfer->requests.front().begin + std::ssize(transfer->content);
  const lt::file_index_t index = files.file_index_at_offset(offset);
  const ByteRange file{files.file_offset(index), files.file_offset(index) + files.file_size(index)};
  const ByteRange part = file.intersect({offset, transfer->requests.back().end});
  if (files.pad_file_at(index)) {
    tasks.post([this, transfer, part] {
      receive_bytes(*transfer, std::string(part.size(), 0));
      continue_transfer(transfer);
    });
    return;
  }
  const auto redirect = redirected_urls_.find(index);
  tasks.start(
      http_.fetch({redirect == redirected_urls_.end() ? get_file_url(index) : redirect->second,
                   ByteRange{part.begin - file.begin, part.end - file.begin}},
                  std::bind_front(&WebSeedConnection::receive_bytes, this, std::ref(*transfer)), tasks.get_token()),
      [this, transfer, index](std::string url) {
        has_delivered_ = true;
        redirected_urls_[index] = std::move(url);
        continue_transfer(transfer);
      },
      std::bind_front(&WebSeedConnection::handle_failure, this, transfer, file));
}

void WebSeedConnection::receive_bytes(Transfer& transfer, std::string_view bytes) {
  const Duration pause = loop_.now() - std::exchange(transfer.progress_time, loop_.now());
  longest_pause_ = std::max(longest_pause_.value_or(pause), pause);
  while (!bytes.empty() && find_observer()) {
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

void WebSeedConnection::handle_failure(TransferPosition transfer, ByteRange file, const Error& error) {
  on_failure_(Error(error.get_code(), fmt::format("web seed {}: {}", get_info().address, error.what())));
  const PieceRange pieces = get_layout().find_pieces(file);
  for (PieceIndex piece = pieces.begin; piece < pieces.end; ++piece) {
    set_piece(piece, false);
  }
  for (const ByteRange request : std::exchange(transfer->requests, {})) {
    reject_request(request);
  }
  if (error.get_code() != ErrorCode::not_found) {
    close();
  }
  continue_transfer(transfer);
}

void WebSeedConnection::reject_request(ByteRange range) {
  if (find_observer()) {
    find_observer()->on_reject(range);
  }
}

std::string WebSeedConnection::get_file_url(int file_index) const {
  const std::string path = torrent_->orig_files().file_path(file_index);
  const bool is_directory = url_.ends_with('/');
  if (!is_directory && path.find('/') == std::string::npos) {
    return url_;
  }
  return url_ + (is_directory ? "" : "/") + boost::replace_all_copy(escape_url_component(path), "%2F", "/");
}

}  // namespace playhead
