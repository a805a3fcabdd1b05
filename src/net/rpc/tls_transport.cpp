#include "net/rpc/tls_transport.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/buffers.hpp>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "net/socket_io.hpp"

namespace playhead {
namespace {

/// The bytes that one system call transfers at most. The event loop runs other work between two such calls.
constexpr std::size_t transfer_size = 128 * 1024;
/// AES-GCM keeps its safety margin for about 360 GiB under one key (RFC 8446, section 5.5).
constexpr std::size_t bytes_per_traffic_key = std::size_t{64} << 30;
constexpr std::string_view key_identity = "playhead";

using SizePrefix = boost::endian::big_uint32_buf_t;

/// Drives OpenSSL directly, because asio::ssl::stream copies each record twice, sends each by itself, and keeps 70 kB
/// for an idle connection (journal/host-encryption.md).
class TlsTransport final : public FrameTransport {
 public:
  TlsTransport(Socket& socket, TlsRole role, std::string key)
      : socket_(socket), key_(std::move(key)), ssl_(SSL_new(get_context()), &SSL_free) {
    BIO* const bio = BIO_new(get_bio_method());
    if (!ssl_ || bio == nullptr) {
      throw std::bad_alloc();
    }
    BIO_set_data(bio, this);
    SSL_set_bio(ssl_.get(), bio, bio);
    SSL_set_app_data(ssl_.get(), this);
    if (role == TlsRole::client) {
      // No certificate is trusted, so a server cannot present one instead of proving the key.
      SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
      SSL_set_connect_state(ssl_.get());
    } else {
      SSL_set_accept_state(ssl_.get());
    }
    socket_.non_blocking(true);
  }

  Task<> perform_handshake() {
    for (bool is_done = false; !is_done;) {
      ERR_clear_error();
      is_done = check_result(SSL_do_handshake(ssl_.get()), ErrorCode::unauthorized);
      co_await flush_output();
      if (!is_done) {
        co_await socket_.async_wait(Socket::wait_read, asio::use_awaitable);
      }
    }
  }

  Task<> send_frame(std::string_view header, std::string_view payload, bool has_successor) override {
    const std::size_t size = header.size() + payload.size();
    size_under_key_ += size;
    if (size_under_key_ > bytes_per_traffic_key) {
      size_under_key_ = 0;
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    }
    // Each record of 16 KiB grows by 22 bytes.
    output_.reserve(output_.size() + std::min(size, transfer_size) + 1024);
    const SizePrefix prefix(size);
    encrypt(std::string(reinterpret_cast<const char*>(prefix.data()), sizeof prefix).append(header));
    do {
      const std::string_view part = payload.substr(0, transfer_size);
      payload.remove_prefix(part.size());
      encrypt(part);
      if (has_successor && payload.empty() && output_.size() < transfer_size) {
        co_return;
      }
      co_await flush_output();
    } while (!payload.empty());
    std::string().swap(output_);
    std::string().swap(sending_);
  }

  Task<Bytes> receive_frame() override {
    SizePrefix prefix;
    co_await receive_exactly({reinterpret_cast<char*>(prefix.data()), sizeof prefix});
    const std::size_t size = prefix.value();
    if (size > max_frame_size) {
      throw Error(ErrorCode::protocol_mismatch, fmt::format("an RPC frame has {} bytes", size));
    }
    const auto buffer = std::make_shared_for_overwrite<char[]>(size);  // NOLINT(modernize-avoid-c-arrays)
    co_await receive_exactly({buffer.get(), size});
    co_return Bytes(buffer, {buffer.get(), size});
  }

 private:
  static SSL_CTX* get_context() {
    static SSL_CTX* const shared_context = [] {
      SSL_CTX* const context = SSL_CTX_new(TLS_method());
      SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
      // The callbacks below imply SHA-256.
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
      SSL_CTX_set1_groups_list(context, "X25519");
      SSL_CTX_set_num_tickets(context, 0);
      SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
      SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
      SSL_CTX_set_read_ahead(context, 1);
      SSL_CTX_set_default_read_buffer_len(context, transfer_size / 2);
      SSL_CTX_set_psk_server_callback(context, &copy_key);
      SSL_CTX_set_psk_client_callback(context, [](SSL* ssl, const char* /*hint*/, char* identity,
                                                  unsigned int identity_size, unsigned char* key, unsigned int size) {
        identity[key_identity.copy(identity, identity_size - 1)] = '\0';
        return copy_key(ssl, identity, key, size);
      });
      return context;
    }();
    return shared_context;
  }

  static unsigned int copy_key(SSL* ssl, const char* /*identity*/, unsigned char* key, unsigned int size) {
    return static_cast<const TlsTransport*>(SSL_get_app_data(ssl))->key_.copy(reinterpret_cast<char*>(key), size);
  }

  /// Reads from `socket_` without blocking, and writes to `output_`.
  static const BIO_METHOD* get_bio_method() {
    static const BIO_METHOD* const shared_method = [] {
      BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "playhead");
      BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
        auto& self = *static_cast<TlsTransport*>(BIO_get_data(bio));
        const std::size_t received_size = self.socket_.read_some(asio::buffer(data, size), self.read_error_);
        self.size_since_yield_ += received_size;
        BIO_clear_retry_flags(bio);
        if (self.read_error_ == asio::error::would_block) {
          BIO_set_retry_read(bio);
        }
        return self.read_error_ ? -1 : static_cast<int>(received_size);
      });
      BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
        static_cast<TlsTransport*>(BIO_get_data(bio))->output_.append(data, size);
        return size;
      });
      BIO_meth_set_ctrl(method,
                        [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
      return method;
    }();
    return shared_method;
  }

  /// Returns false if the call that gave `result` needs more input. Throws `code` after a violation of the protocol.
  bool check_result(int result, ErrorCode code = ErrorCode::host_unreachable) const {
    const int error = SSL_get_error(ssl_.get(), result);
    if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) {
      return error == SSL_ERROR_NONE;
    }
    if (read_error_ && read_error_ != asio::error::would_block) {
      throw boost::system::system_error(read_error_);
    }
    const char* const reason = ERR_reason_error_string(ERR_peek_last_error());
    throw Error(code, fmt::format("TLS failed: {}", reason != nullptr ? reason : "the peer has closed the session"));
  }

  void encrypt(std::string_view data) {
    if (!data.empty()) {
      ERR_clear_error();
      check_result(SSL_write(ssl_.get(), data.data(), static_cast<int>(data.size())));
    }
  }

  Task<> flush_output() {
    // A concurrent read can append an alert to `output_`.
    sending_.swap(output_);
    co_await asio::async_write(socket_, asio::buffer(sending_), &transfer_all_at_once, asio::use_awaitable);
    sending_.clear();
  }

  Task<> receive_exactly(std::span<char> buffer) {
    while (!buffer.empty()) {
      ERR_clear_error();
      if (const int size = SSL_read(ssl_.get(), buffer.data(), static_cast<int>(buffer.size())); check_result(size)) {
        buffer = buffer.subspan(size);
      } else {
        size_since_yield_ = 0;
        co_await socket_.async_wait(Socket::wait_read, asio::use_awaitable);
      }
      if (size_since_yield_ >= transfer_size) {
        size_since_yield_ = 0;
        co_await asio::post(socket_.get_executor(), asio::use_awaitable);
      }
    }
  }

  Socket& socket_;
  std::string key_;
  std::unique_ptr<SSL, decltype(&SSL_free)> ssl_;
  /// Ciphertext that has yet to be sent, and that which is being sent.
  std::string output_;
  std::string sending_;
  boost::system::error_code read_error_;
  std::size_t size_under_key_ = 0;
  std::size_t size_since_yield_ = 0;
};

}  // namespace

Task<std::unique_ptr<FrameTransport>> start_tls(Socket& socket, TlsRole role, std::string key) {
  auto transport = std::make_unique<TlsTransport>(socket, role, std::move(key));
  co_await transport->perform_handshake();
  co_return transport;
}

}  // namespace playhead
