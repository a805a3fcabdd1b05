#pragma once

#include "library/film_copies.hpp"
#include "library/library.hpp"
#include "replication/segment_messages.hpp"

// The calls between a film's owner and the hosts that hold its copies. Chunks are read with `copy_method`.
namespace playhead {

struct FilmSize {
  FilmId film;
  std::int64_t size_bytes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FilmSize, film, size_bytes)

struct DeleteCopyRequest {
  FilmId film;
  /// The callee deletes nothing unless it has exactly these chunks.
  std::map<RenditionId, SegmentSet> expected_chunks;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeleteCopyRequest, film, expected_chunks)

struct VerifyCopyRequest {
  FilmId film;
  /// An older verification does not count.
  Duration maximum_age{};
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VerifyCopyRequest, film, maximum_age)

struct ChunkHeader {
  SegmentKey key;
  std::uint64_t checksum = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChunkHeader, key, checksum)

/// The films of which the caller holds chunks or a reservation, and for each whether its copy or record has changed.
using CopyReport = std::map<FilmId, bool>;

/// Where a film's file can be read.
struct FilmLocation {
  std::optional<SourceFile> file;
  HostCopies copies;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FilmLocation, file, copies)

// From an owner to a holder. Those that change a copy reply with its new state.
inline constexpr RpcMethod<FilmSize, HostCopy> describe_copy_method{"library.describe_copy"};
inline constexpr RpcMethod<FilmSize, HostCopy> reserve_copy_method{"library.reserve_copy"};
inline constexpr RpcMethod<FilmId, HostCopy> cancel_reservation_method{"library.cancel_reservation"};
inline constexpr RpcMethod<FilmId, HostCopy> release_copy_method{"library.release_copy"};
inline constexpr RpcMethod<DeleteCopyRequest, HostCopy> delete_copy_method{"library.delete_copy"};
/// See CopyVerifier. The callee reports the film when a verification has succeeded.
inline constexpr RpcMethod<VerifyCopyRequest, HostCopy> verify_copy_method{"library.verify_copy"};
/// See RoomClaims.
inline constexpr RpcMethod<FilmSize, NoMessage> claim_room_method{"library.claim_room"};
/// Counts one chunk against the callee's rate of repair, and replies how long the caller must wait to read it.
inline constexpr RpcMethod<NoMessage, Duration> schedule_transfer_method{"library.schedule_transfer"};
/// Replies once the chunk is durable. The film must have a reservation on the callee.
inline constexpr RpcMethod<WithPayload<ChunkHeader>, NoMessage> store_chunk_method{"library.store_chunk"};

// To an owner.
inline constexpr RpcMethod<CopyReport, NoMessage> report_copies_method{"library.report_copies"};
inline constexpr RpcMethod<FilmId, FilmLocation> locate_film_method{"library.locate_film"};
inline constexpr RpcMethod<std::vector<FilmId>, std::map<FilmId, SourceStatus>> get_statuses_method{
    "library.get_statuses"};

/// The timeout of the calls that carry no chunk and delete nothing.
inline constexpr Duration library_call_timeout = 2s;

}  // namespace playhead
