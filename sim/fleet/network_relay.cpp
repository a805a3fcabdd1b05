#include "sim/fleet/network_relay.hpp"

#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/rpc/rpc_handshake.hpp"
#include "net/socket_io.hpp"

namespace playhead::sim {
namespace {

/// A relay thread that waits for a CPU delays every call to its hosts, so each has little to do.
constexpr std::size_t listeners_per_thread = 3;
constexpr std::size_t packet_bytes = 1448;
constexpr std::size_t max_chunk_bytes = 65536;
/// Like TCP's window, it limits what one direction of a connection has in flight.
constexpr std::size_t max_queued_bytes = 4 << 20;
/// The connections of a link take turns of this length.
constexpr Duration link_turn = 2ms;
/// Linux's minimum, and the one that hosts set between each other.
constexpr Duration viewer_retransmission_timeout = 200ms;
constexpr Duration host_retransmission_timeout = 20ms;
constexpr Duration partition_poll_interval = 20ms;

using Clock = std::chrono::steady_clock;

/// Returns at `time`, or when `timer` is cancelled.
Task<> wait_until(asio::steady_timer& timer, TimePoint time) {
  if (time > Clock::now()) {
    timer.expires_at(time);
    boost::system::error_code cancellation;
    co_await timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
  }
}

}  // namespace

class NetworkRelay::Relay {
 public:
  explicit Relay(const Options& options) : options_(options), random_(options.seed) {}

  ~Relay() { std::ranges::for_each(io_contexts_, &asio::io_context::stop); }

  void add_host(const HostId& id, int site_index) { hosts_[id] = {id, site_index}; }

  void add_listener(const HostId& id, const HostPort& relay_address, const HostPort& host_address) {
    if (listener_count_++ % listeners_per_thread == 0) {
      io_contexts_.emplace_back(1);
    }
    asio::ip::tcp::acceptor acceptor(io_contexts_.back(),
                                     {asio::ip::make_address(relay_address.host), relay_address.port});
    asio::co_spawn(io_contexts_.back(), accept_connections(std::move(acceptor), host_address, &hosts_.at(id)),
                   asio::detached);
  }

  void start() {
    for (asio::io_context& io_context : io_contexts_) {
      threads_.emplace_back([&io_context] { io_context.run(); });
    }
  }

  Subscription add_partition(std::set<HostId> hosts) {
    const std::scoped_lock lock(mutex_);
    return Subscription([this, partition = partitions_.insert(std::move(hosts))] {
      const std::scoped_lock removal_lock(mutex_);
      partitions_.erase(partition);
    });
  }

  void set_loss_probability(const HostId& host, double probability) {
    const std::scoped_lock lock(mutex_);
    hosts_.at(host).loss_probability = probability;
  }

 private:
  struct Host {
    HostId id;
    int site_index = 0;
    double loss_probability = 0;
    /// When each direction of the host's link has carried what has been scheduled.
    TimePoint uplink_idle_time;
    TimePoint downlink_idle_time;
  };
  struct Chunk {
    /// Empty for the end of the stream.
    std::string bytes;
    TimePoint arrival_time;
  };
  /// One direction of a connection. A viewer's end has no Host.
  struct Stream {
    Stream(Socket& source_socket, Socket& target_socket)
        : source(source_socket),
          target(target_socket),
          reader_timer(source.get_executor()),
          writer_timer(source.get_executor()) {}

    bool is_between_hosts() const { return sender != nullptr && receiver != nullptr; }

    Socket& source;
    Socket& target;
    Host* sender = nullptr;
    Host* receiver = nullptr;
    std::deque<Chunk> chunks;
    std::size_t queued_bytes = 0;
    bool is_broken = false;
    asio::steady_timer reader_timer;
    asio::steady_timer writer_timer;
  };
  struct Connection {
    explicit Connection(Socket accepted) : caller(std::move(accepted)), callee(caller.get_executor()) {}

    Socket caller;
    Socket callee;
    Stream requests{caller, callee};
    Stream replies{callee, caller};
  };

  Task<> accept_connections(asio::ip::tcp::acceptor acceptor, HostPort host_address, Host* callee) {
    while (true) {
      const auto connection = std::make_shared<Connection>(co_await acceptor.async_accept(asio::use_awaitable));
      connection->requests.receiver = connection->replies.sender = callee;
      asio::co_spawn(acceptor.get_executor(), connect_callee(connection, host_address), asio::detached);
    }
  }

  Task<> connect_callee(std::shared_ptr<Connection> connection, HostPort host_address) {
    Stream& requests = connection->requests;
    connection->caller.set_option(asio::ip::tcp::no_delay(true));
    std::string request;
    co_await asio::async_read_until(connection->caller, asio::dynamic_buffer(request), "\r\n\r\n", asio::use_awaitable);
    beast::http::request_parser<beast::http::string_body> parser;
    boost::system::error_code ignored;
    parser.put(asio::buffer(request), ignored);
    if (const auto caller = hosts_.find(RpcHandshake::get_caller(copy_headers(parser.get()))); caller != hosts_.end()) {
      requests.sender = connection->replies.receiver = &caller->second;
    }
    co_await wait_until(requests.reader_timer, Clock::now() + get_round_trip(requests));
    co_await wait_until_connected(requests);
    co_await connect_socket(connection->callee, host_address);
    queue_chunk(requests, std::move(request));
    for (Stream* stream : {&requests, &connection->replies}) {
      stream->source.non_blocking(true);
      asio::co_spawn(stream->source.get_executor(), read_chunks({connection, stream}), asio::detached);
      asio::co_spawn(stream->source.get_executor(), write_chunks({connection, stream}), asio::detached);
    }
  }

  Task<> read_chunks(std::shared_ptr<Stream> stream) {
    const auto turn_bytes = static_cast<std::size_t>(options_.link_bytes_per_second * to_seconds(link_turn));
    const std::size_t chunk_bytes =
        options_.link_bytes_per_second > 0 ? std::clamp(turn_bytes, packet_bytes, max_chunk_bytes) : max_chunk_bytes;
    for (boost::system::error_code error; !stream->is_broken;) {
      // A buffer for each stream would take gigabytes in a fleet of 100 hosts.
      thread_local std::vector<char> buffer(max_chunk_bytes);
      const std::size_t size = stream->source.read_some(asio::buffer(buffer, chunk_bytes), error);
      if (error == asio::error::would_block) {
        co_await stream->source.async_wait(Socket::wait_read, asio::redirect_error(asio::use_awaitable, error));
        continue;
      }
      const TimePoint sent_time = queue_chunk(*stream, {buffer.data(), size});
      if (error) {
        break;
      }
      co_await asio::post(stream->source.get_executor(), asio::use_awaitable);
      while (!stream->is_broken && (Clock::now() < sent_time || stream->queued_bytes > max_queued_bytes)) {
        co_await wait_until(stream->reader_timer, Clock::now() < sent_time ? sent_time : no_deadline);
      }
    }
    stream->writer_timer.cancel();
  }

  Task<> write_chunks(std::shared_ptr<Stream> stream) {
    for (boost::system::error_code error; !error;) {
      while (stream->chunks.empty() || Clock::now() < stream->chunks.front().arrival_time) {
        co_await wait_until(stream->writer_timer,
                            stream->chunks.empty() ? no_deadline : stream->chunks.front().arrival_time);
      }
      co_await wait_until_connected(*stream);
      const std::string& bytes = stream->chunks.front().bytes;
      if (bytes.empty()) {
        break;
      }
      co_await asio::async_write(stream->target, asio::buffer(bytes), asio::redirect_error(asio::use_awaitable, error));
      stream->queued_bytes -= bytes.size();
      stream->chunks.pop_front();
      stream->reader_timer.cancel();
    }
    // The opposite stream then fails to read, and ends too.
    stream->is_broken = true;
    stream->reader_timer.cancel();
    close_socket(stream->target);
  }

  Duration get_round_trip(const Stream& stream) const {
    const bool crosses_sites = stream.is_between_hosts() && stream.sender->site_index != stream.receiver->site_index;
    return crosses_sites ? options_.site_round_trip : Duration();
  }

  /// Returns when the sender has sent `bytes`.
  TimePoint queue_chunk(Stream& stream, std::string bytes) {
    const TimePoint sent_time = schedule_transmission(stream, bytes.size());
    stream.queued_bytes += bytes.size();
    stream.chunks.push_back({std::move(bytes), sent_time + get_round_trip(stream) / 2});
    stream.writer_timer.cancel();
    return sent_time;
  }

  TimePoint schedule_transmission(const Stream& stream, std::size_t size) {
    const TimePoint now = Clock::now();
    const Duration link_time = options_.link_bytes_per_second > 0
                                   ? from_seconds(static_cast<double>(size) / options_.link_bytes_per_second)
                                   : Duration();
    const std::scoped_lock lock(mutex_);
    TimePoint sent_time = now;
    double delivery_probability = 1;
    for (const auto& [host, idle_time] :
         {std::pair(stream.sender, &Host::uplink_idle_time), std::pair(stream.receiver, &Host::downlink_idle_time)}) {
      if (host != nullptr) {
        host->*idle_time = std::max(host->*idle_time, now) + link_time;
        sent_time = std::max(sent_time, host->*idle_time);
        delivery_probability *= 1 - host->loss_probability;
      }
    }
    const Duration first_timeout = stream.is_between_hosts() ? host_retransmission_timeout + get_round_trip(stream)
                                                             : viewer_retransmission_timeout;
    for (std::size_t offset = 0; delivery_probability < 1 && offset < size; offset += packet_bytes) {
      for (Duration timeout = first_timeout; !std::bernoulli_distribution(delivery_probability)(random_);
           timeout = std::min<Duration>(2 * timeout, 2min)) {
        sent_time += timeout;
      }
    }
    return sent_time;
  }

  bool is_partitioned(const Stream& stream) {
    const std::scoped_lock lock(mutex_);
    return stream.is_between_hosts() && std::ranges::any_of(partitions_, [&](const std::set<HostId>& hosts) {
             return hosts.contains(stream.sender->id) != hosts.contains(stream.receiver->id);
           });
  }

  Task<> wait_until_connected(Stream& stream) {
    while (is_partitioned(stream)) {
      co_await wait_until(stream.writer_timer, Clock::now() + partition_poll_interval);
    }
  }

  Options options_;
  std::size_t listener_count_ = 0;
  /// Guards the next three members, except for the constant members of each Host.
  std::mutex mutex_;
  std::mt19937_64 random_;
  std::map<HostId, Host> hosts_;
  std::multiset<std::set<HostId>> partitions_;
  std::deque<asio::io_context> io_contexts_;
  std::vector<std::jthread> threads_;
};

NetworkRelay::NetworkRelay(const Options& options) : relay_(std::make_unique<Relay>(options)) {}

NetworkRelay::~NetworkRelay() = default;

void NetworkRelay::add_host(const HostId& id, int site_index) { relay_->add_host(id, site_index); }

void NetworkRelay::add_listener(const HostId& id, const HostPort& relay_address, const HostPort& host_address) {
  relay_->add_listener(id, relay_address, host_address);
}

void NetworkRelay::start() { relay_->start(); }

Subscription NetworkRelay::add_partition(std::set<HostId> hosts) { return relay_->add_partition(std::move(hosts)); }

void NetworkRelay::set_loss_probability(const HostId& host, double probability) {
  relay_->set_loss_probability(host, probability);
}

}  // namespace playhead::sim
