#include "swarm/transport/socket_binding.hpp"

#include <net/if.h>
#include <sys/ioctl.h>

#include "core/error.hpp"
#include "core/file.hpp"

namespace playhead {

unsigned SocketBinding::find_interface_index() const {
  const FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  const bool is_up = ::ioctl(socket.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_UP) != 0;
  return is_up ? ::if_nametoindex(interface.c_str()) : 0;
}

void SocketBinding::check_interface() const {
  if (!interface.empty() && find_interface_index() == 0) {
    throw Error(ErrorCode::host_unreachable, fmt::format(R"(swarm.interface "{}" is missing or down)", interface));
  }
}

void SocketBinding::bind_interface(int descriptor) const {
  check_interface();
  if (!interface.empty()) {
    check_system_call(::setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, interface.c_str(), interface.size()),
                      "binding a socket to swarm.interface");
  }
}

void SocketBinding::bind_outgoing_socket(int descriptor) const {
  bind_interface(descriptor);
  if (!source_address.is_unspecified()) {
    const int is_enabled = 1;
    ::setsockopt(descriptor, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &is_enabled, sizeof(is_enabled));
    const Endpoint source(source_address, 0);
    check_system_call(::bind(descriptor, source.data(), source.size()), "bind");
  }
}

}  // namespace playhead
