#include "library/source_options.hpp"

#include <algorithm>

namespace playhead {

void declare_settings(SourceOptions& options, Settings& settings) {
  const Settings own_settings{
      {"source.keep", &options.keep,
       "Whether each added film goes into the library, so that it plays without its swarm. If false, only the films "
       "that `playhead keep` names do, and those that are in the library stay."},
      {"source.fetch_without_viewers", &options.fetch_without_viewers,
       "Whether the host downloads films that nobody is watching, for the library and during swarm.linger_s."},
      {"source.bytes_per_second", &options.bytes_per_second,
       "The highest rate at which a host downloads films into the library.", 100'000},
      {"source.check_interval_s", &options.check_interval,
       "How often a host compares the copies of its films if nothing has changed, and the shortest time between two "
       "scrubs of its disk.",
       1},
      {"source.scrub_bytes_per_second", &options.scrub_bytes_per_second,
       "The rate at which a host verifies the files of its library, and again that of its cache.", 10'000},
      {"owner.prefetch_whole_film", &options.prefetch_whole_film,
       "Whether spare swarm throughput downloads all of a film, after the likely seek targets. If false, the library "
       "gets only what viewers have needed."},
      {"swarm.linger_s", &options.linger_time,
       "How long the host keeps a film's peers and upload slots after the film was last used."},
  };
  std::ranges::copy(own_settings, std::back_inserter(settings));
}

}  // namespace playhead
