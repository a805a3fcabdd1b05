#include "coordination/fragment_exchange.hpp"

#include "core/log.hpp"

namespace playhead {
namespace {

/// After this time without a fragment, a reader asks the owner again, because the run may have moved.
constexpr Duration read_hold_duration = 1s;
constexpr Duration read_timeout = read_hold_duration + 2s;
/// It exceeds the depth of any tree, and ends a cycle of redirects.
constexpr int maximum_redirect_count = 12;

}  // namespace

FragmentExchange::FragmentExchange(Rpc& rpc) : rpc_(rpc), loop_(rpc.get_loop()) {
  rpc.register_method(read_method, std::bind_front(&FragmentExchange::serve_read, this));
}

FragmentExchange::FragmentWriter FragmentExchange::make_writer(const SegmentKey& key) {
  struct Output {
    std::shared_ptr<Entry> entry;
    std::size_t offset = 0;
  };
  return [this, key, outputs = std::make_shared<std::map<RenditionId, Output>>()](const RenditionId& rendition,
                                                                                  const Bytes& fragment) {
    auto& [entry, offset] = (*outputs)[rendition];
    if (!entry) {
      entry = open_entry({{key.track.film, key.track.profile, rendition}, key.index});
    }
    entry->segment.append_bytes(std::exchange(offset, offset + fragment.size()), fragment);
  };
}

std::shared_ptr<const PartialSegment> FragmentExchange::follow_segment(const SegmentKey& key,
                                                                       EncoderFinder find_encoder) {
  const std::shared_ptr<Entry> entry = open_entry(key);
  std::shared_ptr<Subscription> fetch = entry->fetch.lock();
  if (!fetch) {
    const std::stop_source stop;
    entry->fetch = fetch = std::make_shared<Subscription>([entry, stop] { stop.request_stop(); });
    loop_.spawn(fetch_fragments(key, std::move(find_encoder), stop.get_token()));
  }
  return {std::move(fetch), &entry->segment};
}

std::shared_ptr<FragmentExchange::Entry> FragmentExchange::open_entry(const SegmentKey& key) {
  std::shared_ptr<Entry> entry = entries_[key].lock();
  if (!entry) {
    entries_[key] = entry = std::make_shared<Entry>(loop_);
    std::erase_if(entries_, [](const auto& other) { return other.second.expired(); });
  }
  return entry;
}

Task<> FragmentExchange::fetch_fragments(SegmentKey key, EncoderFinder find_encoder, std::stop_token stop) {
  const std::shared_ptr<Entry> entry = open_entry(key);
  ReadRequest request{std::move(key)};
  for (ExponentialBackoff backoff = make_coordination_backoff(); !stop.stop_requested(); co_await backoff.wait(loop_)) {
    try {
      if (std::optional<HostId> host = co_await find_encoder(); host && !stop.stop_requested()) {
        co_await read_from_tree(*std::move(host), request, entry->segment, stop);
      }
    } catch (const Error& error) {
      if (!stop.stop_requested()) {
        log_debug("fragment_read_failed", error.to_json());
      }
    }
  }
}

Task<> FragmentExchange::read_from_tree(HostId host, ReadRequest& request, PartialSegment& segment,
                                        std::stop_token stop) {
  int redirect_count = 0;
  // Only a failure or a timeout ends the reading, and the caller then begins at the encoder host again.
  const ScopeExit on_exit([&] {
    if (redirect_count > 0) {
      request.failed_hosts.insert(host);
    }
  });
  while (redirect_count < maximum_redirect_count) {
    request.offset = segment.get_size();
    const ReadReply reply = co_await rpc_.call(host, read_method, request, {read_timeout, stop, TrafficClass::bulk});
    if (reply.body) {
      host = *reply.body;
      ++redirect_count;
    } else if (reply.payload.empty()) {
      break;
    } else {
      segment.append_bytes(request.offset, reply.payload);
    }
  }
}

Task<FragmentExchange::ReadReply> FragmentExchange::serve_read(ReadRequest request, RpcContext context) {
  const std::shared_ptr<Entry> entry = open_entry(request.key);
  std::vector<HostId>& recipients = entry->recipients;
  if (context.caller != rpc_.get_local_host() && std::ranges::count(recipients, context.caller) == 0) {
    std::erase_if(recipients, [&](const HostId& host) { return request.failed_hosts.contains(host); });
    if (recipients.size() == maximum_recipient_count) {
      co_return ReadReply{recipients[entry->redirect_count++ % recipients.size()]};
    }
    recipients.push_back(context.caller);
  }
  co_return ReadReply{
      .payload = co_await entry->segment.read_bytes(request.offset, loop_.now() + read_hold_duration, context.stop)};
}

}  // namespace playhead
