#pragma once

#include "library/chunk_writer.hpp"

namespace playhead {

/// What the owner of a film expects of an upload.
struct UploadDemand {
  SourceStatus status;
  /// By SourceFile::get_name(), the chunks that a host lacks which has space for the film. Empty while none has.
  CopyChunks missing_chunks;
  /// The film has no space yet only because other films choose theirs first.
  bool is_deferred = false;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UploadDemand, status, missing_chunks, is_deferred)

/// Moves a film's files between any host and the library, for uploads and backups. All of it is background traffic,
/// and none of it passes through a cache. Its only state is the library's, so a transfer resumes at any host.
class FilmTransfer {
 public:
  FilmTransfer(const LibraryContext& context, LibraryKeeper& keeper, ChunkReader& reader, ChunkWriter& writer);

  // Each function throws a retryable Error if the film's owner or its holders do not answer.

  /// Returns the first film for which any host has claimed the FilmRecord::upload_digest `digest` in the last seconds,
  /// which is longer than an addition takes to reach every host.
  Task<FilmId> claim_digest(std::string digest, FilmId film);

  /// The film's record must have its `source`.
  Task<UploadDemand> fetch_demand(std::shared_ptr<const FilmSummary> film);
  /// Returns once the chunk is durable on every host that has space for the film and answers, and on at least one.
  /// `content` must have been verified.
  Task<> write_chunk(std::shared_ptr<const FilmSummary> film, SourceFile file, SegmentIndex chunk,
                     ChecksummedBytes content);

  Task<HostCopies> fetch_copies(std::shared_ptr<const FilmSummary> film);
  Task<Bytes> read_chunk(FilmId film, SourceFile file, SegmentIndex chunk, HostCopies copies);

 private:
  struct UploadedChunk {
    FilmId film;
    SourceId source;
    SourceFile file;
    SegmentIndex chunk;
    std::uint64_t checksum = 0;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(UploadedChunk, film, source, file, chunk, checksum)
  };
  using DigestClaim = std::pair<std::string, FilmId>;
  static constexpr RpcMethod<DigestClaim, FilmId> claim_digest_method{"library.claim_upload_digest"};
  static constexpr RpcMethod<CopyKey, UploadDemand> describe_demand_method{"library.describe_upload_demand"};
  static constexpr RpcMethod<WithPayload<UploadedChunk>, NoMessage> accept_chunk_method{
      "library.accept_uploaded_chunk"};

  /// Throws ErrorCode::not_owner unless this host owns the film and has placed that source.
  std::shared_ptr<LibraryFilm> open_upload(const CopyKey& copy);
  FilmId record_claim(const DigestClaim& claim);
  Task<UploadDemand> describe_demand(CopyKey copy);
  Task<NoMessage> accept_chunk(WithPayload<UploadedChunk> request);

  const LibraryContext& context_;
  LibraryKeeper& keeper_;
  ChunkReader& reader_;
  ChunkWriter& writer_;
  /// For the digests whose first host this is, the film and the time of its claim.
  std::map<std::string, std::pair<FilmId, TimePoint>> claims_;
};

}  // namespace playhead
