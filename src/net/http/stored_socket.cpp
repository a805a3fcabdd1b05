#include "net/http/stored_socket.hpp"

#include <array>
#include <atomic>
#include <map>
#include <sstream>

#include <boost/algorithm/string/split.hpp>
#include <sys/mman.h>
#include <systemd/sd-daemon.h>

#include "core/error.hpp"

namespace playhead {
namespace {

/// The socket of a response and the memory file with its bytes are stored under one name, which has this prefix.
constexpr std::string_view response_name_prefix = "response-";

struct PassedDescriptors {
  struct Response {
    FileDescriptor socket;
    FileDescriptor file;
  };

  FileDescriptor listener;
  std::map<std::string, Response> responses_by_name;
};

std::string read_variable(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

PassedDescriptors receive_descriptors() {
  std::vector<std::string> names;
  boost::split(names, read_variable("LISTEN_FDNAMES"), [](char character) { return character == ':'; });
  // This unsets the variables, which would describe other descriptors to a program that replaces this process.
  names.resize(std::max(sd_listen_fds(1), 0));
  PassedDescriptors passed;
  for (int descriptor = SD_LISTEN_FDS_START; const std::string& name : names) {
    if (name.starts_with(response_name_prefix)) {
      auto& [socket, file] = passed.responses_by_name[name];
      (sd_is_socket(descriptor, AF_UNSPEC, SOCK_STREAM, 0) > 0 ? socket : file) = FileDescriptor(descriptor);
    } else {
      passed.listener = FileDescriptor(descriptor);
    }
    ++descriptor;
  }
  return passed;
}

PassedDescriptors& get_passed_descriptors() {
  static PassedDescriptors passed = receive_descriptors();
  return passed;
}

}  // namespace

bool has_descriptor_store() { return !read_variable("NOTIFY_SOCKET").empty(); }

FileDescriptor take_stored_socket(const boost::asio::ip::tcp::endpoint& endpoint) {
  FileDescriptor listener = std::move(get_passed_descriptors().listener);
  if (listener.get() < 0 ||
      sd_is_socket_sockaddr(listener.get(), SOCK_STREAM, endpoint.data(), endpoint.size(), 1) > 0) {
    return listener;
  }
  // The new address may overlap the old one, which must be released first.
  ::shutdown(listener.get(), SHUT_RDWR);
  return {};
}

void store_socket(int descriptor) {
  sd_notify(0, "FDSTOREREMOVE=1\nFDNAME=listener");
  sd_pid_notify_with_fds(0, 0, "FDSTORE=1\nFDNAME=listener\nREADY=1", &descriptor, 1);
}

std::vector<StoredResponse> take_stored_responses() {
  std::vector<StoredResponse> responses;
  for (auto& [name, passed] : std::exchange(get_passed_descriptors().responses_by_name, {})) {
    sd_notify(0, fmt::format("FDSTOREREMOVE=1\nFDNAME={}", name).c_str());
    // systemd drops a socket whose client has disconnected.
    if (passed.socket.get() >= 0 && passed.file.get() >= 0) {
      const std::string content = read_file(fmt::format("/proc/self/fd/{}", passed.file.get()));
      const std::size_t line_end = content.find('\n');
      StoredResponse response{.socket = std::move(passed.socket), .unsent_bytes = content.substr(line_end + 1)};
      std::istringstream(content.substr(0, line_end)) >> response.request_target >> response.unsent_range.begin >>
          response.unsent_range.end >> response.is_client_local;
      responses.push_back(std::move(response));
    }
  }
  return responses;
}

void store_response(const StoredResponse& response) {
  static std::atomic<int> response_count = 0;
  const FileDescriptor file(check_system_call(::memfd_create("response", MFD_CLOEXEC), "memfd_create"));
  write_all(file.get(), fmt::format("{} {} {} {:d}\n", response.request_target, response.unsent_range.begin,
                                    response.unsent_range.end, response.is_client_local));
  write_all(file.get(), response.unsent_bytes);
  const std::array descriptors{response.socket.get(), file.get()};
  sd_pid_notify_with_fds(0, 0, fmt::format("FDSTORE=1\nFDNAME={}{}", response_name_prefix, response_count++).c_str(),
                         descriptors.data(), descriptors.size());
}

}  // namespace playhead
