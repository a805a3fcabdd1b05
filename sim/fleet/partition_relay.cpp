#include "sim/fleet/partition_relay.hpp"

#include <thread>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/rpc/rpc_handshake.hpp"
#include "net/socket_io.hpp"

namespace playhead::sim {

class PartitionRelay::Relay {
 public:
  ~Relay() { io_context_.stop(); }

  void add_host(const HostId& id, const HostPort& relay_address, const HostPort& host_address) {
    spawn(accept_connections({io_context_, {asio::ip::make_address(relay_address.host), relay_address.port}},
                             host_address, id));
  }

  Subscription add_partition(std::set<HostId> hosts) {
    asio::post(io_context_, [this, hosts] { partitions_.insert(hosts); });
    return Subscription([this, hosts = std::move(hosts)] {
      asio::post(io_context_, [this, hosts] {
        partitions_.extract(hosts);
        partition_changed_.cancel();
      });
    });
  }

 private:
  struct Link {
    Socket caller;
    Socket callee;
    HostId caller_id;
    HostId callee_id;
  };

  void spawn(Task<> task) { asio::co_spawn(io_context_, std::move(task), asio::detached); }

  Task<> accept_connections(asio::ip::tcp::acceptor acceptor, HostPort host, HostId id) {
    while (true) {
      Socket caller = co_await acceptor.async_accept(asio::use_awaitable);
      spawn(connect_link(std::make_shared<Link>(std::move(caller), Socket(io_context_), HostId(), id), host));
    }
  }

  Task<> connect_link(std::shared_ptr<Link> link, HostPort host) {
    link->caller.set_option(asio::ip::tcp::no_delay(true));
    std::string request;
    co_await asio::async_read_until(link->caller, asio::dynamic_buffer(request), "\r\n\r\n", asio::use_awaitable);
    beast::http::request_parser<beast::http::string_body> parser;
    boost::system::error_code ignored;
    parser.put(asio::buffer(request), ignored);
    link->caller_id = RpcHandshake::get_caller(copy_headers(parser.get()));
    co_await wait_until_connected(*link);
    co_await connect_socket(link->callee, host);
    co_await asio::async_write(link->callee, asio::buffer(request), asio::use_awaitable);
    spawn(forward_bytes(link, link->caller, link->callee));
    spawn(forward_bytes(link, link->callee, link->caller));
  }

  Task<> forward_bytes(std::shared_ptr<Link> link, Socket& source, Socket& target) {
    std::vector<char> buffer(65536);
    boost::system::error_code error;
    auto token = asio::redirect_error(asio::use_awaitable, error);
    while (!error) {
      const std::size_t size = co_await source.async_read_some(asio::buffer(buffer), token);
      co_await wait_until_connected(*link);
      if (!error) {
        co_await asio::async_write(target, asio::buffer(buffer, size), token);
      }
    }
    close_socket(target);
  }

  Task<> wait_until_connected(const Link& link) {
    const auto separates = [&link](const std::set<HostId>& hosts) {
      return hosts.contains(link.caller_id) != hosts.contains(link.callee_id);
    };
    while (std::ranges::any_of(partitions_, separates)) {
      boost::system::error_code cancellation;
      co_await partition_changed_.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    }
  }

  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  asio::steady_timer partition_changed_{io_context_, no_deadline};
  std::multiset<std::set<HostId>> partitions_;
  std::jthread thread_{[this] { io_context_.run(); }};
};

PartitionRelay::PartitionRelay() : relay_(std::make_unique<Relay>()) {}

PartitionRelay::~PartitionRelay() = default;

void PartitionRelay::add_host(const HostId& id, const HostPort& relay_address, const HostPort& host_address) {
  relay_->add_host(id, relay_address, host_address);
}

Subscription PartitionRelay::add_partition(std::set<HostId> hosts) { return relay_->add_partition(std::move(hosts)); }

}  // namespace playhead::sim
