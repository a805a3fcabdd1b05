#pragma once

#include "coordination/fragment_exchange.hpp"
#include "coordination/owner_client.hpp"
#include "coordination/playhead_relay.hpp"
#include "coordination/segment_poller.hpp"
#include "coordination/shared_query.hpp"
#include "replication/segment_service.hpp"

namespace playhead {

/// Reaches films' owners through `rpc`, and serves as a relay for other edges.
class RpcOwnerClient final : public OwnerClient {
 public:
  RpcOwnerClient(EventLoop& loop, Rpc& rpc, Membership& membership, Catalogue& catalogue, SegmentService& segments,
                 FragmentExchange& fragments);

  void set_playhead(const FilmId& film, const ViewerKey& viewer, const Playhead& playhead) override {
    forwarder_.set_playhead(film, viewer, playhead);
  }
  void release_playhead(const FilmId& film, const ViewerKey& viewer) override {
    forwarder_.release_playhead(film, viewer);
  }
  void close_playhead(const FilmId& film, const ViewerKey& viewer) override { forwarder_.close_playhead(film, viewer); }
  Task<Bytes> wait_for_segment(SegmentKey key, TimePoint deadline, std::stop_token stop) override;
  Task<> wait_until_saved(SegmentKey key, TimePoint deadline, std::stop_token stop) override {
    co_await poller_.wait_until_saved(std::move(key), deadline, std::move(stop));
  }
  std::shared_ptr<const PartialSegment> follow_encoder(const SegmentKey& key, const RenditionId& video) override;
  Task<Bytes> read_file(FilmId film, const FileRead& read, TimePoint deadline, std::stop_token stop) override;
  Task<bool> admit_reader(FilmId film, const FileReader& reader) override;
  Task<std::optional<SegmentIndex>> find_seek_point(FilmId film, SeekQuery query) override;
  Task<Json> explain_wait(SegmentKey key) override;
  Task<std::vector<RenditionId>> list_slow_renditions(FilmId film) override;
  Task<Json> describe_film(FilmId film) override;
  Task<Json> prepare_film(FilmId film, std::vector<RenditionId> renditions) override;

 private:
  /// Returns nullopt if the segment has to be waited for again.
  Task<std::optional<Bytes>> fetch_or_recover(SegmentKey key, std::vector<HostId> hosts);

  EventLoop& loop_;
  SegmentService& segments_;
  FragmentExchange& fragments_;
  OwnerRouter router_;
  PlayheadForwarder forwarder_;
  SegmentPoller poller_;
  PlayheadRelay relay_;
  SharedQuery<SeekQuery, std::optional<SegmentIndex>> seek_points_;
  SharedQuery<SegmentKey, Json> wait_reasons_;
  SharedQuery<NoMessage, std::vector<RenditionId>> slow_renditions_;
  SharedQuery<SegmentKey, std::optional<HostId>> encoder_hosts_;
};

}  // namespace playhead
