#include "owner/host_context.hpp"

#include "owner/ownership.hpp"

namespace playhead {

Task<RpcMessage> HostContext::call_host(HostId host, std::string method, Json body, RpcCallOptions call_options) const {
  try {
    co_return co_await rpc.call_untyped(host, std::move(method), {.body = std::move(body)}, std::move(call_options));
  } catch (const Error& error) {
    membership.report_call_error(host, error);
    throw;
  }
}

Task<std::shared_ptr<const FilmRecord>> HostContext::fetch_ready_film(FilmId film) const {
  std::shared_ptr<const FilmRecord> record = co_await catalogue.fetch_film(film);
  if (!record || record->state != FilmState::ready) {
    throw Error(ErrorCode::not_found, fmt::format("film {} is not ready on host {}", film, rpc.get_local_host()));
  }
  co_return record;
}

double HostContext::estimate_segment_cpu_s(const FilmRecord& film, const RenditionId& rendition) const {
  return producer.estimate_cost(*film.info.find_rendition(rendition)) * film.info.timeline.get_segment_duration_s();
}

RunLoad HostContext::estimate_load(const FilmRecord& film, const RenditionId& rendition, const Run& run) const {
  // The margin covers the transmission of a run that has just become due.
  return estimate_run_load(run.demands, estimate_segment_cpu_s(film, rendition), get_encoding_horizon() + 1s);
}

bool HostContext::is_leaving(const HostId& host) const {
  const auto found = membership.get_hosts().find(host);
  if (found == membership.get_hosts().end() || !found->second.is_draining) {
    return false;
  }
  const std::vector<HostId> successors = rank_profile_hosts(membership, found->second.profile, host.value, 1);
  return !successors.empty() && !membership.get_hosts().at(successors.front()).is_draining;
}

std::vector<RenditionId> list_companions(const FilmInfo& info) {
  std::vector<RenditionId> companions;
  for (const Rendition& rendition : info.renditions) {
    if (rendition.kind != RenditionKind::video) {
      companions.push_back(rendition.id);
    }
  }
  return companions;
}

}  // namespace playhead
