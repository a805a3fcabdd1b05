#pragma once

#include "coordination/coordination_options.hpp"
#include "edge/edge.hpp"
#include "encoder/encoder_options.hpp"
#include "fleet/cluster.hpp"
#include "library/source_options.hpp"
#include "net/http/http_server.hpp"
#include "store/storage.hpp"
#include "swarm/swarm_options.hpp"

namespace playhead {

/// Everything that the configuration file and the flags of `playhead serve` can set.
struct Config {
  std::string listen = "127.0.0.1:8080";
  std::string advertise;
  std::string public_url;
  std::filesystem::path data_directory = "playhead-data";
  std::filesystem::path secret_file;
  std::string log_level = "info";

  HttpServerOptions http;
  StoreOptions store;
  ClusterOptions cluster;
  SwarmOptions swarm;
  SourceOptions source;
  EncoderOptions encoder;
  CoordinationOptions coordination;
  EdgeOptions edge;

  /// The result points into this object.
  Settings get_settings();
  /// Throws ErrorCode::bad_request if viewers or other hosts would be given a wildcard address.
  void check_reachability() const;
  std::filesystem::path get_secret_path() const {
    return secret_file.empty() ? data_directory / "secret" : secret_file;
  }
};

}  // namespace playhead
