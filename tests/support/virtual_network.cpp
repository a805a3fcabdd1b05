#include "support/virtual_network.hpp"

#include "core/future.hpp"
#include "core/scope_exit.hpp"
#include "net/rpc/rpc_dispatcher.hpp"

namespace playhead {

class VirtualNetwork::Endpoint : public RpcDispatcher {
 public:
  Endpoint(VirtualNetwork& network, EventLoop& loop, const HostId& host)
      : RpcDispatcher(loop, host), network_(network) {
    network_.endpoints_[host] = this;
  }

  ~Endpoint() override {
    std::erase_if(network_.endpoints_, [this](const auto& entry) { return entry.second == this; });
  }

  TimePoint get_last_receive_time(const HostId& host, TrafficClass traffic) const override {
    const auto found = receive_times_.find({host, traffic});
    return found == receive_times_.end() ? TimePoint::min() : found->second;
  }

 protected:
  Task<RpcMessage> call_remote(HostId host, std::string method, RpcMessage request, RpcCallOptions options) override {
    if (!network_.endpoints_.contains(host) && !network_.blocked_links_.contains({get_local_host(), host})) {
      co_await get_loop().sleep_for(draw_delay(), options.stop);
      throw Error(ErrorCode::host_unreachable, fmt::format("host {} refused the connection", host));
    }
    const Call call{get_local_host(), std::move(method), std::move(request), Future<RpcMessage>(get_loop())};
    if (!network_.are_calls_blocked_[get_local_host()]) {
      send(host, [call](Endpoint& receiver) { receiver.get_loop().spawn(receiver.serve_call(call)); });
    }
    const ScopeExit on_exit([&] {
      if (call.reply.is_ready()) {
        receive_times_[{host, options.traffic}] = get_loop().now();
      } else {
        send(host, [stop = call.handler_stop](Endpoint&) { stop.request_stop(); });
      }
    });
    co_return co_await call.reply.get(get_loop().now() + options.timeout, options.stop);
  }

 private:
  struct Call {
    HostId caller;
    std::string method;
    RpcMessage request;
    Future<RpcMessage> reply;
    std::stop_source handler_stop;
  };
  using Delivery = std::function<void(Endpoint& receiver)>;

  Task<> serve_call(Call call) {
    try {
      const auto result = co_await dispatch(call.method, call.request, {call.caller, call.handler_stop.get_token()});
      send(call.caller, [reply = call.reply, result](Endpoint&) { reply.set_value(result); });
    } catch (const Error& error) {
      send(call.caller, [reply = call.reply, error](Endpoint&) { reply.set_error(error); });
    }
  }

  void send(const HostId& host, const Delivery& delivery) {
    ++network_.message_count_;
    const auto receiver = network_.endpoints_.find(host);
    if (receiver == network_.endpoints_.end() || network_.blocked_links_.contains({get_local_host(), host}) ||
        draw_event(network_.conditions_.loss_probability)) {
      return;
    }
    const Duration added_delay =
        network_.get_added_delay_ ? network_.get_added_delay_(get_local_host(), host) : Duration();
    receiver->second->schedule_delivery(delivery, added_delay);
    if (draw_event(network_.conditions_.duplication_probability)) {
      receiver->second->schedule_delivery(delivery, added_delay);
    }
  }

  void schedule_delivery(const Delivery& delivery, Duration added_delay) {
    const auto timer = delivery_timers_.emplace(delivery_timers_.end());
    *timer = get_loop().schedule(get_loop().now() + draw_delay() + added_delay, [this, timer, delivery] {
      delivery_timers_.erase(timer);
      delivery(*this);
    });
  }

  bool draw_event(double probability) { return std::bernoulli_distribution(probability)(network_.random_); }

  Duration draw_delay() {
    const Conditions& conditions = network_.conditions_;
    std::uniform_int_distribution distribution(conditions.minimum_delay.count(), conditions.maximum_delay.count());
    return Duration(distribution(network_.random_));
  }

  VirtualNetwork& network_;
  std::list<Subscription> delivery_timers_;
  std::map<std::pair<HostId, TrafficClass>, TimePoint> receive_times_;
};

std::unique_ptr<Rpc> VirtualNetwork::add_host(EventLoop& loop, const HostId& host) {
  return std::make_unique<Endpoint>(*this, loop, host);
}

void VirtualNetwork::set_link_blocked(const HostId& sender, const HostId& receiver, bool is_blocked) {
  if (is_blocked) {
    blocked_links_.emplace(sender, receiver);
  } else {
    blocked_links_.erase({sender, receiver});
  }
}

}  // namespace playhead
