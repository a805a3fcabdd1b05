#include "library/copy_adopter.hpp"

#include <numeric>
#include <ranges>

namespace playhead {
namespace {

/// Unlike `read_chunk_method`, it reads only the copy that the key names, also an unidentified one.
constexpr RpcMethod<SegmentKey, SegmentReply> read_offered_chunk_method{"library.read_offered_chunk"};
constexpr Duration transfer_timeout = 30s;

}  // namespace

CopyAdopter::CopyAdopter(const LibraryContext& context, SourceStore& store, LibrarySpace& space,
                         ManifestKeeper& manifests, const RoomClaims& claims, CopyVerifier& verifier)
    : context_(context), store_(store), space_(space), manifests_(manifests), claims_(claims), verifier_(verifier) {
  context.rpc.register_method(adopt_copy_method, [this](AdoptionRequest request, const RpcContext& call) {
    return answer_offer(std::move(request), call.caller);
  });
  context.rpc.register_method(read_offered_chunk_method,
                              [this](SegmentKey key, const RpcContext&) { return read_chunk(std::move(key)); });
}

Task<AdoptionState> CopyAdopter::answer_offer(AdoptionRequest request, HostId provider) {
  const CopyKey& copy = request.copy;
  if (context_.hosts.get_local_host().is_draining || store_.get_disk_monitor().get_state() != DiskState::writable) {
    co_return AdoptionState::refused;
  }
  co_await space_.refresh();
  if (unwritten_bytes_.contains(copy) || store_.is_purging(copy)) {
    co_return AdoptionState::pending;
  }
  const std::int64_t missing_bytes = sum_chunk_sizes(list_missing_chunks(request));
  if (missing_bytes == 0) {
    const bool is_held = co_await copy_documents(request, provider) &&
                         co_await verifier_.verify_copy(copy, request.maximum_age) &&
                         list_missing_chunks(request).empty();
    co_return is_held ? AdoptionState::held : AdoptionState::pending;
  }
  const auto promised_bytes = std::views::values(unwritten_bytes_);
  const std::int64_t free_bytes = space_.get_free_bytes() - std::reduce(promised_bytes.begin(), promised_bytes.end());
  if (missing_bytes > free_bytes) {
    co_return AdoptionState::refused;
  }
  if (missing_bytes <= free_bytes - claims_.sum_claimed_bytes(free_bytes)) {
    unwritten_bytes_[copy] = missing_bytes;
    context_.loop.spawn(transfer_copy(std::move(request), std::move(provider)));
  }
  co_return AdoptionState::pending;
}

CopyChunks CopyAdopter::list_missing_chunks(const AdoptionRequest& request) const {
  CopyChunks missing = request.chunks;
  if (const SourceStore::Copy* const stored = store_.find_copy(request.copy)) {
    for (const auto& [name, chunks] : stored->chunks) {
      std::ranges::for_each(chunks, [&](SegmentRange range) { missing[name].erase(range); });
    }
  }
  std::erase_if(missing, [](const auto& entry) { return entry.second.empty(); });
  return missing;
}

Task<bool> CopyAdopter::copy_documents(AdoptionRequest request, HostId provider) {
  const CopyKey& copy = request.copy;
  if (!co_await manifests_.adopt_copy(copy, request.manifest) ||
      !std::ranges::includes(manifests_.get_synced_pins(copy), list_copy_pins(copy, request.manifest.entry).pins)) {
    co_return false;
  }
  if (co_await store_.read_document(copy, SourceStore::Document::torrent)) {
    co_return true;
  }
  const auto torrent =
      co_await context_.hosts.try_call(provider, read_torrent_method, copy, {transfer_timeout, {}, TrafficClass::bulk});
  if (torrent && !torrent->payload.empty()) {
    co_await store_.write_document(copy, SourceStore::Document::torrent, torrent->payload);
  }
  co_return torrent.has_value();
}

Task<> CopyAdopter::transfer_copy(AdoptionRequest request, HostId provider) {
  const CopyKey& copy = request.copy;
  const ScopeExit on_exit([&] { unwritten_bytes_.erase(copy); });
  const Subscription lock = co_await transfer_mutex_.acquire();
  try {
    // The manifest precedes the first chunk.
    if (!co_await copy_documents(request, provider)) {
      co_return;
    }
    for (const SegmentKey& key : list_chunk_keys(copy, list_missing_chunks(request))) {
      const auto delay =
          co_await context_.hosts.try_call(provider, schedule_transfer_method, {}, {library_call_timeout});
      co_await context_.loop.sleep_for(delay.value_or(Duration()));
      const auto reply = co_await context_.hosts.try_call(provider, read_offered_chunk_method, key,
                                                          {transfer_timeout, {}, TrafficClass::background});
      const OptionalSegment chunk = co_await receive_segment(context_.loop, key, reply.value_or(SegmentReply()));
      // A film may have reserved the space, or the copy may have been purged. The provider's next offer decides.
      if (!chunk || space_.get_free_bytes() < unwritten_bytes_.at(copy) || store_.find_copy(copy) == nullptr) {
        co_return;
      }
      co_await store_.save_chunk(key, *chunk);
      unwritten_bytes_.at(copy) -= std::ssize(chunk->bytes);
    }
    log_info("source_adopted", {{"film", copy.film}, {"source", copy.source}, {"host", provider}});
  } catch (const std::runtime_error& error) {
    log_warning("store_operation_failed", {{"film", copy.film}, {"message", error.what()}});
  }
}

Task<SegmentReply> CopyAdopter::read_chunk(SegmentKey key) {
  const OptionalSegment chunk = co_await store_.read_chunk(key);
  co_return chunk ? send_segment(key, *chunk) : SegmentReply();
}

}  // namespace playhead
