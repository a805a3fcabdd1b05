#pragma once

#include "library/film_copies.hpp"
#include "library/library.hpp"
#include "library/manifest.hpp"
#include "replication/segment_messages.hpp"

// The calls between a film's owner and the hosts that hold its copies. Chunks are read with `read_chunk_method`.
// The previous release names no source, which leaves the choice to the holder.
namespace playhead {

struct CopyQuery {
  FilmId film;
  std::int64_t size_bytes = 0;
  /// Empty until the film's files are final.
  SourceId source;
  /// The caller's entry, if the callee has lacked one of its pins.
  std::optional<FilmEntry> entry;
  /// `size_bytes` is only the part that a stalled download has. Its reservation counts in no other query.
  bool is_part = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CopyQuery, film, size_bytes, source, entry, is_part)

struct DeleteCopyRequest {
  FilmId film;
  /// The callee deletes nothing unless it has exactly these chunks.
  CopyChunks expected_chunks;
  SourceId source;
  /// The pins that all remaining holders have. The callee deletes nothing if it has another. Absent if one of them, or
  /// the caller, runs the previous release.
  std::optional<std::set<PinId>> transferred_pins;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeleteCopyRequest, film, expected_chunks, source, transferred_pins)

struct VerifyCopyRequest {
  FilmId film;
  /// An older verification does not count.
  Duration maximum_age{};
  SourceId source;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VerifyCopyRequest, film, maximum_age, source)

struct AdoptionRequest {
  CopyKey copy;
  CopyChunks chunks;
  Manifest manifest;
  /// As in VerifyCopyRequest.
  Duration maximum_age{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AdoptionRequest, copy, chunks, manifest, maximum_age)

enum class AdoptionState {
  /// The callee drains, or has no room or no working disk.
  refused,
  /// It is copying or verifying, or will begin to at a later offer.
  pending,
  /// It has every chunk and pin, and has read the chunks.
  held,
};

struct ChunkHeader {
  /// It names no source.
  SegmentKey key;
  std::uint64_t checksum = 0;
  SourceId source;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ChunkHeader, key, checksum, source)

/// The films of which the caller holds chunks or a reservation, and for each whether its copy or record has changed.
using CopyReport = std::map<FilmId, bool>;

/// Where a film's file can be read.
struct FilmLocation {
  std::optional<SourceFile> file;
  HostCopies copies;
  std::vector<SourceFile> sidecar_files;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FilmLocation, file, copies, sidecar_files)

// From an owner to a holder. Those that change a copy reply with its new state.
inline constexpr RpcMethod<CopyQuery, HostCopy> describe_copy_method{"library.describe_copy"};
inline constexpr RpcMethod<CopyQuery, HostCopy> reserve_copy_method{"library.reserve_copy"};
inline constexpr RpcMethod<FilmId, HostCopy> cancel_reservation_method{"library.cancel_reservation"};
inline constexpr RpcMethod<FilmId, HostCopy> release_copy_method{"library.release_copy"};
inline constexpr RpcMethod<DeleteCopyRequest, HostCopy> delete_copy_method{"library.delete_copy"};
/// See CopyVerifier. The callee reports the film when a verification has succeeded.
inline constexpr RpcMethod<VerifyCopyRequest, HostCopy> verify_copy_method{"library.verify_copy"};
/// See RoomClaims.
inline constexpr RpcMethod<CopyQuery, NoMessage> claim_room_method{"library.claim_room"};
/// Counts one chunk against the callee's rate of repair, and replies how long the caller must wait to read it.
inline constexpr RpcMethod<NoMessage, Duration> schedule_transfer_method{"library.schedule_transfer"};
/// Replies once the chunk is durable. The film must have a reservation on the callee.
inline constexpr RpcMethod<WithPayload<ChunkHeader>, NoMessage> store_chunk_method{"library.store_chunk"};

/// From any host: returns the films of which the callee has at least `size_bytes`, also in its trash.
inline constexpr RpcMethod<std::vector<CopyQuery>, std::set<FilmId>> find_whole_copies_method{
    "library.find_whole_copies"};
/// From any host: returns the films of which the callee has chunks in its trash, or although they are not listed. Each
/// comes with the time until its last copy expires, unless one never does.
inline constexpr RpcMethod<NoMessage, std::map<FilmId, std::optional<Duration>>> list_trash_method{
    "library.list_trash"};
/// From any host: the payload is the copy's torrent, or empty.
inline constexpr RpcMethod<CopyKey, WithPayload<NoMessage>> read_torrent_method{"library.read_torrent"};

/// From a retiring host, which repeats it until the reply is not `pending`. See CopyAdopter.
inline constexpr RpcMethod<AdoptionRequest, AdoptionState> adopt_copy_method{"library.adopt_copy"};

// To an owner.
inline constexpr RpcMethod<CopyReport, NoMessage> report_copies_method{"library.report_copies"};
inline constexpr RpcMethod<FilmId, FilmLocation> locate_film_method{"library.locate_film", Forwarding::allowed};
inline constexpr RpcMethod<std::vector<FilmId>, std::map<FilmId, SourceStatus>> get_statuses_method{
    "library.get_statuses"};

/// A film's copies are among this many hosts. It does not fit if too few of them have room for it.
inline constexpr std::size_t candidate_host_count = 16;
/// The timeout of the calls that carry no chunk and delete nothing.
inline constexpr Duration library_call_timeout = 2s;

}  // namespace playhead
