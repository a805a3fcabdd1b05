#pragma once

#include <map>
#include <memory>

#include "media/media_index.hpp"
#include "media/source_reader.hpp"

namespace playhead {

inline const std::vector<std::string> backend_names{"x264", "simulated"};
inline const std::vector<std::string> simulated_cost_modes{"burn", "sleep", "skip"};

struct BackendOptions {
  std::string name = "x264";
  /// The simulated back end divides its output sizes by this.
  std::int64_t simulated_byte_divisor = 1;
  /// How the simulated back end spends its modelled CPU time: "burn", "sleep" or "skip". Output is the same for all.
  std::string simulated_cost = "burn";
  /// Multiplies the modelled CPU time, for a processor other than the one of encoder/cost_model.hpp.
  double simulated_cost_factor = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BackendOptions, name, simulated_byte_divisor, simulated_cost, simulated_cost_factor)

using RenditionBytes = std::map<RenditionId, Bytes>;

/// The name under which a film's poster is stored.
inline const RenditionId poster_rendition("poster");
/// The name under which the fonts of a film's styled subtitles are stored.
inline const RenditionId fonts_rendition("fonts");

/// Whether `id` names one resource for the whole film, which is stored with `init_segment_index`.
inline bool is_film_resource(const RenditionId& id) { return id == poster_rendition || id == fonts_rendition; }

/// Connects a running encode to its worker. It is thread-safe.
class EncodeMonitor {
 public:
  virtual ~EncodeMonitor() = default;

  /// Called at least once per decoded frame, with the fraction of the job that is done. Throws ErrorCode::cancelled
  /// if the job has been cancelled.
  virtual void report_progress(double /*fraction*/) {}
  /// Whether a viewer may be waiting for the first fragment of a transcode whose whole source is available. The default
  /// audio is then made first, and is reported as one fragment.
  virtual bool needs_fragments() const { return false; }
  /// Called with each fragment of a transcode as soon as it is encoded. A rendition's fragments come in order, and are
  /// final: if the job succeeds, its segment is their concatenation.
  virtual void report_fragment(const RenditionId& /*rendition*/, const Bytes& /*fragment*/) {}
  /// Charges the job for `cpu_time` on `thread_count` threads that is modelled and not spent. Returns the wall-clock
  /// time that it would take on the job's share of the host's cores.
  virtual Duration charge_modelled_cpu(Duration cpu_time, int thread_count) { return cpu_time / thread_count; }
};

/// Encodes the segments of one film. It keeps decoder state, so the successor of the previous segment needs no
/// pre-roll, but its output never depends on what it encoded before. It stays usable after an exception.
class FilmEncoder {
 public:
  virtual ~FilmEncoder() = default;

  /// Returns segment `index` of the last of `renditions`, and of its companions, which are audio or subtitles. Throws
  /// ErrorCode::source_damaged if the last cannot be made, or the exception that the SourceReader or `monitor` threw.
  ///
  /// If the last is a transcode, the others may include further transcodes. They share its decoding, and its failure.
  ///
  /// A companion is omitted if it fails. An optional track, unless it is a copy, also is if it would delay a video: if
  /// it needs bytes that the other renditions have not read, or has very many cues.
  virtual RenditionBytes encode_segment(SegmentIndex index, const std::vector<RenditionId>& renditions,
                                        EncodeMonitor& monitor) = 0;
  /// Declares that a scan of the whole film has confirmed the index, so nothing is decoded to verify the video headers,
  /// or the frames of a copied audio track in which the scan has found no damage.
  virtual void trust_scan() {}
  /// Frees the source bytes that are kept for the next segment.
  virtual void release_source_bytes() {}
  /// Returns a JPEG file, from an image beside the film or from a frame.
  virtual Bytes make_poster(EncodeMonitor& /*monitor*/) {
    throw Error(ErrorCode::unsupported_media, "this back end makes no posters");
  }
  /// Returns a JPEG file; see ThumbnailLayout.
  virtual Bytes make_thumbnail_sheet(std::int64_t /*sheet_index*/, EncodeMonitor& /*monitor*/) {
    throw Error(ErrorCode::unsupported_media, "this back end makes no thumbnails");
  }
  /// Returns the fonts of the styled subtitles, each after its size as a big-endian integer of 32 bits.
  virtual Bytes collect_fonts() { throw Error(ErrorCode::unsupported_media, "this back end reads no fonts"); }
};

/// An encoder implementation. It runs only in worker processes and tools.
class Backend {
 public:
  virtual ~Backend() = default;

  virtual ProfileId get_profile() const = 0;
  /// Returns the init segment of every video and audio rendition.
  virtual RenditionBytes make_init_segments(const MediaIndex& index) = 0;
  /// `index` and `source` must outlive the result.
  virtual std::unique_ptr<FilmEncoder> open_film(const MediaIndex& index, SourceReader& source) = 0;
};

std::unique_ptr<Backend> make_simulated_backend(const BackendOptions& options);
std::unique_ptr<Backend> make_x264_backend();

}  // namespace playhead
