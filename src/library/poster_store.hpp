#pragma once

#include "cluster/membership/handover_tracker.hpp"
#include "cluster/state_files.hpp"
#include "core/semaphore.hpp"
#include "library/library_context.hpp"

namespace playhead {

/// Returns the media type of a JPEG, PNG or WebP file, and otherwise an empty string.
std::string_view find_image_type(std::string_view image);
/// Returns the FilmRecord::poster_digest of `image`.
std::string compute_poster_digest(std::string_view image);

/// The images with which operators have replaced posters. Nothing could make one again, so it is no part of the cache:
/// like a torrent, it is on the disks of its film's likely owners. Each host that has one offers it to them
/// periodically.
class PosterStore {
 public:
  PosterStore(const LibraryContext& context, StateFiles files);

  /// Call it once the catalogue and the membership are current.
  void start();
  /// Returns once two hosts have `image`, or the only one. Throws ErrorCode::no_quorum.
  Task<> save_poster(FilmId film, Bytes image);
  /// Returns an empty image if no reachable host has it.
  Task<Bytes> load_poster(FilmId film, std::string digest);
  /// For a retiring host. Returns the number of its posters that too few other hosts have.
  Task<std::int64_t> hand_over_files();

 private:
  // A poster's name is "<film>+<digest>".
  Task<Bytes> read_file(const std::string& name);
  Task<NoMessage> write_file(WithPayload<std::string> request);
  Task<bool> has_file(std::string name);
  Task<bool> send_file(HostId host, std::string name, Bytes image);
  Task<std::vector<std::string>> list_files();
  /// See HandoverTracker::FileSender.
  Task<std::optional<bool>> offer_file(std::string name, HostId host);
  Task<> maintain_files();
  /// Deletes the file if it is obsolete, and otherwise offers it.
  Task<> maintain_file(std::string name);

  const LibraryContext& context_;
  StateFiles files_;
  HandoverTracker tracker_{context_.loop, context_.hosts};
  Semaphore write_mutex_{context_.loop, 1};
  /// Since when the catalogue has not named each file.
  std::map<std::string, TimePoint> obsolescence_times_;
};

}  // namespace playhead
