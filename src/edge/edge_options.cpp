#include "edge/edge_options.hpp"

namespace playhead {

void declare_settings(EdgeOptions& options, Settings& settings) {
  settings.insert(
      settings.end(),
      {{"web_dir", &options.web_directory,
        "The directory of the web pages. If empty, ../share/playhead/web relative to the executable's directory."},
       {"edge.hold_timeout_s", &options.hold_timeout,
        "How long a request is held for its segment before a retryable refusal. Players give up after 8 to 10 s.", 0.1,
        12},
       {"edge.viewing_expiry_s", &options.viewing_expiry, "A viewing expires after this time without a statement.", 1,
        3600},
       {"edge.viewing_lifetime_s", &options.viewing_lifetime,
        "A viewing or link ends this long after it was opened, plus the film's duration.", 1, 366 * 24 * 3600},
       {"edge.device_grace_s", &options.device_grace_period,
        "A member's devices stop working this long after the expiry of the token that the member has used last, and "
        "resume with the next valid token. Set it alike on every host.",
        0, 10 * 366 * 24 * 3600},
       {"edge.drain_timeout_s", &options.drain_timeout,
        "The longest time for which a stopping host waits for its viewers to move to other hosts.", 0, 3600},
       {"edge.target_viewing_count", &options.target_viewing_count,
        "With this many viewers, a host gets a new one only if no other candidate has fewer.", 1},
       {"edge.prefetch_segment_count", &options.prefetch_segment_count,
        "How many saved segments after a requested one are copied into this host's cache.", 0, 16},
       {"edge.max_torrent_bytes", &options.max_torrent_bytes, "The size limit of a .torrent file.", 1},
       {"edge.transfer_bytes_per_second", &options.transfer_bytes_per_second,
        "The rate of the uploads, backups and copies between hosts that a host sends while it has viewers. Keep it "
        "below "
        "the rate of the link.",
        10'000'000},
       {"edge.max_viewings_per_token", &options.max_viewings_per_token,
        "How many open viewings of one member (a token's sub claim, or else the token) a host accepts.", 1},
       {"edge.max_streams_per_member", &options.max_streams_per_member,
        "How many viewings and links of one member may play at once in the whole fleet; a further one ends the oldest. "
        "0 is no limit. Set it alike on every host.",
        0},
       {"edge.max_statements_per_second", &options.max_statements_per_second,
        "How many statements of one viewing a host accepts per second.", 1},
       {"edge.max_held_requests", &options.max_held_requests,
        "How many requests of one viewing a host holds at the same time.", 1},
       {"edge.cors_origins", &options.cors_origins,
        "The origins whose pages may call the API, such as \"https://club.example\", besides the hosts' own public "
        "URLs. \"*\" allows any: credentials are never cookies, so a page can use only those that it has."}});
}

}  // namespace playhead
