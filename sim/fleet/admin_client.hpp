#pragma once

#include "net/http/http_client.hpp"

namespace playhead::sim {

/// Calls the hosts' HTTP API with an admin token. `url` is a host's origin.
class AdminClient {
 public:
  AdminClient(EventLoop& loop, std::string token) : loop_(loop), http_(loop), token_(std::move(token)) {}

  /// Returns the value of a metric without labels, 0 if the host has no such metric, or nullopt if it does not answer.
  Task<std::optional<double>> read_metric(std::string url, std::string name);
  /// Returns the film's id once the film is indexed.
  Task<FilmId> add_film(std::string url, std::string metainfo);
  Task<> wait_until_kept(std::string url, FilmId id);
  /// Returns once `host` can be switched off.
  Task<> retire_host(std::string url, HostId host);

 private:
  /// Returns once the member of the film's description at the JSON pointer `pointer` equals `state`.
  Task<> wait_for_film_state(std::string url, FilmId id, std::string pointer, std::string state);
  /// Retries until `deadline`.
  Task<Json> call_api(HttpRequest request, TimePoint deadline);
  Task<HttpResponse> send_request(HttpRequest request, Duration timeout);

  EventLoop& loop_;
  HttpClient http_;
  std::string token_;
};

}  // namespace playhead::sim
