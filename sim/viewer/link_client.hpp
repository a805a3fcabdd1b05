#pragma once

#include <random>

#include "sim/viewer/player_client.hpp"
#include "sim/viewer/throughput_selector.hpp"

namespace playhead::sim {

/// A stock HLS player on an adaptive link. It sends no statements, switches by throughput, and leaves without a word.
///
/// The rendition that fetch_segment() is given is the highest that the viewer's connection sustains. Each request for
/// playback is recorded as a `statement` with "is_inferred", because it is all that a host can know of the playhead.
class LinkClient final : public PlayerClient {
 public:
  /// `on_selection` gets the rendition of each request for playback.
  LinkClient(ViewerContext& context, const ViewerSpec& spec, std::mt19937_64& random,
             std::function<Statement()> describe_playhead, std::function<void(const RenditionId&)> on_selection);

  void open(double tolerance_s) override;
  Task<double> wait_for_opened_position(std::stop_token /*stop*/) override {
    co_return describe_playhead_().position_s;
  }
  Task<double> query_seek_point(RenditionId /*rendition*/, double position_s, double /*tolerance_s*/,
                                std::stop_token /*stop*/) override {
    co_return position_s;
  }
  void stop(bool tells_host) override;
  void state_playhead(bool /*raises_generation*/) override {}
  int get_host_index() const override { return link_ ? find_host_index(link_->get_base_url()) : -1; }
  Task<> fetch_segment(RenditionId rendition, SegmentIndex index, OfferHandler on_offer, ProgressHandler on_progress,
                       std::stop_token stop) override;
  void probe_rendition(const RenditionId& rendition, ProbeDepth depth, SegmentIndex index) override;
  void send_stray_request(const RenditionId& rendition, SegmentIndex index) override;
  void send_stale_requests(const RenditionId& /*rendition*/, SegmentIndex /*index*/) override {}
  void replay_statement() override {}

 private:
  struct Link {
    std::string key;
    /// One for each pathway of the master playlist.
    std::vector<std::string> base_urls;
    ThroughputSelector selector;
    std::size_t current_host = 0;
    /// That of the latest request for playback.
    RenditionId rendition;
    std::set<RenditionId> loaded_renditions;
    bool has_played = false;

    const std::string& get_base_url() const { return base_urls[current_host]; }
  };

  std::string get_viewer_key() const override { return link_ ? link_->key : ""; }
  Task<> open_link(std::stop_token stop);
  Task<std::optional<Link>> request_link(std::stop_token stop);
  /// The error is "abandoned" if the player expects a lower rendition to arrive sooner.
  Task<Reply> request_for_playback(RenditionId rendition, SegmentIndex index, std::stop_token stop);
  Task<Reply> request_segment(const RenditionId& rendition, SegmentIndex index, std::string_view purpose,
                              std::stop_token stop = {});
  void record_request_as_statement(const RenditionId& rendition, SegmentIndex index) const;

  std::mt19937_64& random_;
  std::function<Statement()> describe_playhead_;
  std::function<void(const RenditionId&)> on_selection_;
  std::optional<Link> link_;
  Condition opened_{context_.loop};
  std::stop_source stopped_;
};

}  // namespace playhead::sim
