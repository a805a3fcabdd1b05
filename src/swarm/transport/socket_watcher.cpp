#include "swarm/transport/socket_watcher.hpp"

#include <boost/asio/io_context.hpp>

namespace playhead {

void SocketWatcher::watch_socket(int descriptor, bool awaits_input, bool awaits_output) {
  watches_.erase(descriptor);
  if (!awaits_input && !awaits_output) {
    return;
  }
  const std::shared_ptr<Descriptor> watch(new Descriptor(loop_.get_io_context(), descriptor), [](Descriptor* owner) {
    owner->release();
    delete owner;
  });
  watches_[descriptor] = watch;
  if (awaits_input) {
    await_event(watch, true);
  }
  if (awaits_output) {
    await_event(watch, false);
  }
}

void SocketWatcher::await_event(const std::weak_ptr<Descriptor>& watch, bool is_input) {
  watch.lock()->async_wait(is_input ? Descriptor::wait_read : Descriptor::wait_write,
                           [this, watch, is_input](const boost::system::error_code& /*error*/) {
                             if (!watch.expired()) {
                               const int descriptor = watch.lock()->native_handle();
                               on_ready_(descriptor, is_input);
                             }
                             if (!watch.expired()) {
                               await_event(watch, is_input);
                             }
                           });
}

}  // namespace playhead
