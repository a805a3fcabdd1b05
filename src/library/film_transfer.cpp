#include "library/film_transfer.hpp"

namespace playhead {
namespace {

constexpr Duration demand_timeout = 8s;
constexpr Duration claim_lifetime = 10s;
/// It exceeds the owner's timeout for a holder.
constexpr Duration write_timeout = 40s;

Error make_silent_owner_error(const FilmId& film, const HostId& owner) {
  return {ErrorCode::host_unreachable, fmt::format("host {}, the owner of film {}, is not ready", owner, film)};
}

}  // namespace

FilmTransfer::FilmTransfer(const LibraryContext& context, LibraryKeeper& keeper, ChunkReader& reader,
                           ChunkWriter& writer)
    : context_(context), keeper_(keeper), reader_(reader), writer_(writer) {
  context.rpc.register_method(claim_digest_method,
                              [this](const DigestClaim& claim, const RpcContext&) { return record_claim(claim); });
  context.rpc.register_method(describe_demand_method,
                              [this](CopyKey copy, const RpcContext&) { return describe_demand(std::move(copy)); });
  context.rpc.register_method(accept_chunk_method, [this](WithPayload<UploadedChunk> request, const RpcContext&) {
    return accept_chunk(std::move(request));
  });
}

Task<FilmId> FilmTransfer::claim_digest(std::string digest, FilmId film) {
  const HostId host = context_.hosts.rank_hosts(digest, 1).front();
  const DigestClaim claim{digest, film};
  // A second film is better than no upload, and an earlier release does not have the method.
  co_return (co_await context_.hosts.try_call(host, claim_digest_method, claim, {demand_timeout})).value_or(film);
}

FilmId FilmTransfer::record_claim(const DigestClaim& claim) {
  const TimePoint now = context_.loop.now();
  std::erase_if(claims_, [now](const auto& entry) { return entry.second.second + claim_lifetime < now; });
  return claims_.try_emplace(claim.first, claim.second, now).first->second.first;
}

Task<UploadDemand> FilmTransfer::fetch_demand(std::shared_ptr<const FilmSummary> film) {
  const HostId owner = find_film_owner(context_.hosts, *film);
  const CopyKey copy{film->id, find_source_id(*film).value_or(SourceId())};
  if (auto demand = co_await context_.hosts.try_call(owner, describe_demand_method, copy, {demand_timeout})) {
    co_return *std::move(demand);
  }
  throw make_silent_owner_error(film->id, owner);
}

Task<> FilmTransfer::write_chunk(std::shared_ptr<const FilmSummary> film, SourceFile file, SegmentIndex chunk,
                                 ChecksummedBytes content) {
  const HostId owner = find_film_owner(context_.hosts, *film);
  const WithPayload<UploadedChunk> request{
      {film->id, find_source_id(*film).value_or(SourceId()), std::move(file), chunk, content.checksum}, content.bytes};
  if (!co_await context_.hosts.try_call(owner, accept_chunk_method, request,
                                        {write_timeout, {}, TrafficClass::background})) {
    throw Error(ErrorCode::host_unreachable, fmt::format("no host has stored chunk {} of film {}", chunk, film->id));
  }
}

Task<HostCopies> FilmTransfer::fetch_copies(std::shared_ptr<const FilmSummary> film) {
  const HostId owner = find_film_owner(context_.hosts, *film);
  if (auto location = co_await context_.hosts.try_call(owner, locate_film_method, film->id, {demand_timeout});
      location && location->file) {
    co_return std::move(location->copies);
  }
  throw make_silent_owner_error(film->id, owner);
}

Task<Bytes> FilmTransfer::read_chunk(FilmId film, SourceFile file, SegmentIndex chunk, HostCopies copies) {
  for (const ChunkReader::Holder& holder : reader_.list_holders(file, copies, chunk)) {
    if (const OptionalSegment content = co_await reader_.read_chunk({file.make_track({film}), chunk}, holder);
        content && std::ssize(content->bytes) == file.get_range(chunk).size()) {
      co_return content->bytes;
    }
  }
  throw Error(ErrorCode::host_unreachable, fmt::format("no reachable host supplies chunk {} of film {}", chunk, film));
}

std::shared_ptr<LibraryFilm> FilmTransfer::open_upload(const CopyKey& copy) {
  std::shared_ptr<LibraryFilm> film = keeper_.open_film(copy.film);
  if (!film->status || film->source != copy.source) {
    throw Error(ErrorCode::not_owner, fmt::format("this host has not placed film {}", copy.film));
  }
  keeper_.record_upload(*film);
  return film;
}

Task<UploadDemand> FilmTransfer::describe_demand(CopyKey copy) {
  co_await context_.catalogue.fetch_film(copy.film);
  // This waits for the checks that are due.
  co_await keeper_.get_statuses({copy.film});
  const std::shared_ptr<LibraryFilm> film = open_upload(copy);
  UploadDemand demand{film->status.value_or(SourceStatus()), {}, film->is_deferred()};
  for (const HostId& target : film->targets) {
    for (const SourceFile& file : film->list_download_files()) {
      const SegmentSet stored =
          list_readable_chunks(film->copies, file, [&target](const HostId& host) { return host == target; });
      for (const SegmentRange gap : stored.find_gaps(file.get_chunks())) {
        demand.missing_chunks[file.get_name()].insert(gap);
      }
    }
  }
  co_return demand;
}

Task<NoMessage> FilmTransfer::accept_chunk(WithPayload<UploadedChunk> request) {
  const UploadedChunk& header = request.body;
  const std::shared_ptr<LibraryFilm> film = open_upload({header.film, header.source});
  // Each holder verifies the checksum.
  co_await writer_.send_to_targets(*film, header.file, header.chunk, {request.payload, header.checksum});
  if (!film->list_readable(header.file, context_.make_reachability_filter()).contains(header.chunk)) {
    throw Error(ErrorCode::host_unreachable, "no host that has space for the film has stored the chunk");
  }
  co_return NoMessage();
}

}  // namespace playhead
