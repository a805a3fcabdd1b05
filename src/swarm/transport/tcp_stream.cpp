#include "swarm/transport/tcp_stream.hpp"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

namespace playhead {
namespace {

using Socket = boost::asio::ip::tcp::socket;
using boost::system::error_code;

constexpr std::size_t receive_buffer_size = 32 << 10;

void enable_option(int descriptor, int level, int name) {
  const int is_enabled = 1;
  ::setsockopt(descriptor, level, name, &is_enabled, sizeof(is_enabled));
}

class TcpStream final : public ByteStream, public std::enable_shared_from_this<TcpStream> {
 public:
  explicit TcpStream(Socket socket) : socket_(std::move(socket)) {
    socket_.non_blocking(true);
    enable_option(socket_.native_handle(), IPPROTO_TCP, TCP_NODELAY);
  }

  void start_connect(const Endpoint& peer) {
    socket_.async_connect(peer, [this, self = shared_from_this()](const error_code& error) {
      if (error || !is_open()) {
        fail();
      } else {
        start_read();
        get_observer().on_connect();
      }
    });
  }

  void start_read() {
    socket_.async_read_some(boost::asio::buffer(input_.get(), receive_buffer_size),
                            [this, self = shared_from_this()](const error_code& error, std::size_t size) {
                              if (error || !is_open()) {
                                fail();
                                return;
                              }
                              // A peer with Nagle's algorithm holds its next short answer until this one is
                              // acknowledged.
                              enable_option(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK);
                              get_observer().on_data({input_.get(), size});
                              start_read();
                            });
  }

  void send(std::string_view bytes) override {
    const bool is_writing = !output_.empty();
    output_ += bytes;
    if (!is_writing) {
      write_output();
    }
  }

  std::int64_t get_unsent_size() override {
    int kernel_size = 0;
    ::ioctl(socket_.native_handle(), SIOCOUTQNSD, &kernel_size);
    return std::ssize(output_) + kernel_size;
  }

  void close() override {
    clear_observer();
    error_code error;
    socket_.close(error);
  }

 private:
  /// The pending read reports a failure.
  void write_output() {
    error_code error;
    output_.erase(0, socket_.write_some(boost::asio::buffer(output_), error));
    if (!output_.empty() && (!error || error == boost::asio::error::would_block)) {
      socket_.async_wait(Socket::wait_write, [self = shared_from_this()](const error_code&) { self->write_output(); });
    }
  }

  Socket socket_;
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): uninitialized, so that a slow peer's buffer takes only a page of memory.
  std::unique_ptr<char[]> input_ = std::make_unique_for_overwrite<char[]>(receive_buffer_size);
  std::string output_;
};

}  // namespace

std::shared_ptr<ByteStream> connect_tcp_stream(Socket socket, const Endpoint& peer) {
  const auto stream = std::make_shared<TcpStream>(std::move(socket));
  stream->start_connect(peer);
  return stream;
}

std::shared_ptr<ByteStream> accept_tcp_stream(Socket socket) {
  const auto stream = std::make_shared<TcpStream>(std::move(socket));
  stream->start_read();
  return stream;
}

}  // namespace playhead
