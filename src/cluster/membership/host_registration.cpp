#include "cluster/membership/host_registration.hpp"

#include "cluster/membership/change_follower.hpp"
#include "core/log.hpp"
#include "core/metrics.hpp"

namespace playhead {
namespace {

constexpr Duration min_key_check_interval = 8s;
/// Limits a fleet to 100 checks a second. The relays also tell a host that its key is missing.
constexpr Duration key_check_interval_per_host = 10ms;
/// With shorter delays, the retries of a large fleet queue at a slow etcd until all of them time out.
constexpr Duration retry_delay_per_host = 1ms;

prometheus::Gauge& get_connection_gauge() {
  return get_gauge("playhead_cluster_etcd_connected", "1 while etcd renews this host's lease and is not full.");
}

}  // namespace

HostRegistration::HostRegistration(EventLoop& loop, Etcd& etcd, const HostDirectory& hosts, Duration time_to_live,
                                   std::function<Task<>()> write_roster_entry)
    : loop_(loop),
      etcd_(etcd),
      hosts_(hosts),
      time_to_live_(time_to_live),
      write_roster_entry_(std::move(write_roster_entry)),
      mutex_(loop, 1) {}

Task<> HostRegistration::start() {
  co_await write_state();
  loop_.supervise("cluster.renew_registration", [this] { return renew_periodically(); });
}

Task<> HostRegistration::write_state() {
  const Subscription lock = co_await mutex_.acquire();
  is_written_ = is_roster_entry_written_ = false;
  co_await renew_registration();
}

Task<> HostRegistration::write_health() {
  const Subscription lock = co_await mutex_.acquire();
  is_written_ = false;
  co_await renew_registration();
}

Task<> HostRegistration::revoke() {
  const Subscription lock = co_await mutex_.acquire();
  is_revoked_ = true;
  try {
    if (is_connected()) {
      co_await etcd_.revoke_lease(*lease_);
    }
  } catch (const Error& error) {
    record_failure(error.what());
  }
}

bool HostRegistration::is_stable() const {
  return connected_since_ && loop_.now() - *connected_since_ >= time_to_live_ && !has_missed_renewal();
}

Task<> HostRegistration::renew_periodically() {
  while (!is_revoked_) {
    const Duration retry_delay =
        std::clamp(retry_delay_per_host * get_host_count(), time_to_live_ / 9, time_to_live_ / 3);
    // The jitter keeps hosts that have failed together from retrying together.
    co_await loop_.sleep_for(is_connected() ? time_to_live_ / 3
                                            : from_seconds(to_seconds(retry_delay) * (1 - loop_.draw_uniform() / 2)));
    const Subscription lock = co_await mutex_.acquire();
    co_await renew_registration();
  }
}

Task<> HostRegistration::renew_registration() {
  if (is_revoked_) {
    co_return;
  }
  try {
    if (!lease_ || !co_await etcd_.renew_lease(*lease_)) {
      lease_loss_time_ = lease_ ? loop_.now() : lease_loss_time_;
      connected_since_.reset();
      is_written_ = is_roster_entry_written_ = false;
      lease_ = co_await etcd_.grant_lease(time_to_live_);
    }
    const HostInfo& host = hosts_.get_local_host();
    const Duration key_check_interval =
        std::max(min_key_check_interval, key_check_interval_per_host * get_host_count());
    // etcd renews a lease even for a client that may no longer use any key.
    if (is_written_ && (!is_connected() || loop_.now() >= last_key_check_time_ + key_check_interval)) {
      is_written_ = (co_await etcd_.read_key(get_host_key(host.id))).revision != 0;
      is_roster_entry_written_ = is_written_;
      write_alarm_ = co_await etcd_.fetch_write_alarm();
      last_key_check_time_ = loop_.now();
    }
    if (!is_written_) {
      Json registration = host;
      // Without it, the previous release takes this host for one of release 0.3.0, and moves no film to it.
      registration["supports_source_tags"] = true;
      co_await etcd_.write_key({get_host_key(host.id), dump_json(registration), *lease_});
      if (!is_roster_entry_written_) {
        co_await write_roster_entry_();
      }
      is_written_ = is_roster_entry_written_ = true;
    }
  } catch (const std::exception& exception) {
    record_failure(exception.what());
    co_return;
  }
  if (!connected_since_ || has_missed_renewal()) {
    log_info("etcd_connected");
    connected_since_ = loop_.now();
    failure_.clear();
  }
  // A full etcd still renews leases and answers reads, so the host stays connected.
  get_connection_gauge().Set(write_alarm_.empty() ? 1 : 0);
  last_renewal_time_ = loop_.now();
}

void HostRegistration::record_failure(std::string_view reason) {
  connected_since_.reset();
  get_connection_gauge().Set(0);
  if (std::exchange(failure_, reason).empty()) {
    log_warning("etcd_unavailable", {{"reason", reason}});
  }
}

}  // namespace playhead
