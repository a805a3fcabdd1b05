#include "source/source_options.hpp"

namespace playhead {

void declare_settings(SourceOptions& options, Settings& settings) {
  settings.push_back(
      {"source.keep", &options.keep,
       "Whether the fleet downloads each film's source with spare capacity and keeps it on two hosts, so "
       "that the film plays without its swarm. With owner.prefetch_whole_film off, it keeps only what viewers have "
       "needed."});
  settings.push_back(
      {"source.fetch_without_viewers", &options.fetch_without_viewers,
       "Whether the host downloads films that nobody is watching, for source.keep and during swarm.linger_s."});
  settings.push_back({"source.bytes_per_second", &options.bytes_per_second,
                      "The rate at which a host downloads source that no viewer has asked for, and at which it stores "
                      "replicas of source.",
                      100'000});
}

}  // namespace playhead
