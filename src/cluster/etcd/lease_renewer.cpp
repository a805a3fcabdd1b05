#include "cluster/etcd/lease_renewer.hpp"

#include "core/error.hpp"
#include "core/log.hpp"

namespace playhead {

LeaseRenewer::~LeaseRenewer() {
  loop_.post([this] { loop_.stop(); });
  thread_.join();
  loop_.shut_down();
}

void LeaseRenewer::record_renewal(HttpRequest request, TimePoint sent_at, Duration time_to_live) {
  loop_.post([this, request = std::move(request), sent_at, time_to_live] {
    std::exchange(stop_, {}).request_stop();
    loop_.spawn(repeat_renewal(request, sent_at, time_to_live, stop_.get_token()));
  });
}

Task<> LeaseRenewer::repeat_renewal(HttpRequest request, TimePoint sent_at, Duration time_to_live,
                                    std::stop_token stop) {
  for (TimePoint due_time = sent_at + time_to_live / 2;
       due_time < sent_at + max_renewal_duration && !stop.stop_requested();) {
    try {
      co_await loop_.sleep_for(due_time - loop_.now(), stop);
      due_time = loop_.now() + time_to_live / 3;
      // A request in progress is not cancelled, because the next call may describe an earlier renewal.
      co_await http_.send(request, time_to_live);
    } catch (const Error& error) {
      if (!stop.stop_requested()) {
        log_debug("lease_not_renewed", {{"reason", error.what()}});
      }
    }
  }
}

}  // namespace playhead
