#pragma once

#include "edge/links/file_link_adapter.hpp"
#include "edge/links/stock_players.hpp"
#include "edge/progress/link_observer.hpp"
#include "edge/viewing/viewing_api.hpp"

namespace playhead {

/// Serves the links to a film's own file and to the subtitle files beside it. They outlive a change of the film's
/// encoder profile, because their bytes are the torrent's.
class FileApi {
 public:
  FileApi(EventLoop& loop, Catalogue& catalogue, FilmIndexes& indexes, Duration hold_timeout, ViewingApi& viewing_api,
          FileLinkAdapter& file_links, LinkObserver& observer)
      : loop_(loop),
        catalogue_(catalogue),
        indexes_(indexes),
        hold_timeout_(hold_timeout),
        viewing_api_(viewing_api),
        file_links_(file_links),
        observer_(observer) {}

  /// Calls ViewingApi::open_viewing(), and adds the URLs of the files if the request has "original".
  Task<HttpResponse> open_viewing(const ApiRequest& request);
  Task<HttpResponse> get_file(const ApiRequest& request);
  /// Continues a response of get_file() that the previous process has stored; see HttpHandlers::resume_response.
  Task<HttpResponse> resume_file(const ApiRequest& request);
  Task<HttpResponse> get_link_file(const ApiRequest& request);
  /// Returns the URL of the film's own file in the link `id`.
  Task<std::string> find_file_url(ViewingId id, std::shared_ptr<const FilmRecord> film, std::stop_token stop);

 private:
  struct LinkedFile {
    /// Unique among the film's files.
    std::string name;
    std::int64_t size = 0;
    /// nullopt for the film's own file.
    std::optional<int> file_index;
    /// False for the film, and for the data file of VobSub subtitles, which players find by its name.
    bool is_subtitle_track = false;
  };

  struct LinkedTrack {
    RenditionId id;
    RenditionKind kind{};
    /// nullopt for a track of the film's own file.
    std::optional<int> file_index;
  };

  struct FilmFiles {
    /// The film's own file is the first.
    std::vector<LinkedFile> files;
    std::shared_ptr<const FilePartition> partition;
    /// The audio and subtitle tracks, in the order in which a player that opens `files` numbers them.
    std::vector<LinkedTrack> tracks;
  };

  Task<HttpResponse> make_file_response(const ApiRequest& request, PlayerTraits player, bool is_resumed);
  /// Throws ErrorCode::hold_timeout if the film's index takes too long.
  Task<std::shared_ptr<const FilmFiles>> load_files(std::shared_ptr<const FilmRecord> film, TimePoint deadline,
                                                    std::stop_token stop);
  /// Returns {"file_url", "size_bytes", "subtitle_urls", "file_tracks"}.
  Json describe_files(const ViewingId& id, const FilmFiles& film) const;
  std::string make_file_url(const ViewingId& id, const LinkedFile& file) const;
  /// Returns the lines of an .m3u file with which VLC selects `track`, or none if the link lacks that track.
  static std::string format_vlc_selection(const FilmFiles& film, const std::string& track);

  EventLoop& loop_;
  Catalogue& catalogue_;
  FilmIndexes& indexes_;
  Duration hold_timeout_;
  ViewingApi& viewing_api_;
  FileLinkAdapter& file_links_;
  LinkObserver& observer_;
  /// Parsing a torrent would delay each seek.
  LruCache<std::pair<FilmId, ProfileId>, std::shared_ptr<const FilmFiles>> films_{64};
};

}  // namespace playhead
