#include "sim/swarm/swarm_command.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>

extern "C" {
#include <libavformat/avformat.h>
}

#include "core/log.hpp"
#include "core/scope_exit.hpp"
#include "media/file_source_reader.hpp"
#include "sim/film/film_command.hpp"
#include "sim/swarm/swarm_network.hpp"
#include "store/disk.hpp"

namespace playhead::sim {
namespace {

struct SwarmArguments {
  std::filesystem::path source_file;
  std::filesystem::path torrent_file;
  Json content;
  Json torrent = Json::object();
  Json swarm;
  SwarmNetworkOptions network{.thread_count = 1};
};

double probe_duration_s(const std::filesystem::path& path) {
  av_log_set_level(AV_LOG_QUIET);
  AVFormatContext* context = nullptr;
  const ScopeExit cleanup([&context] { avformat_close_input(&context); });
  if (avformat_open_input(&context, ("file:" + path.string()).c_str(), nullptr, nullptr) < 0 ||
      avformat_find_stream_info(context, nullptr) < 0 || context->duration <= 0) {
    throw Error(ErrorCode::unsupported_media, fmt::format("{} has no duration; pass --duration-s", path.string()));
  }
  return static_cast<double>(context->duration) / AV_TIME_BASE;
}

std::shared_ptr<const Torrent> make_file_torrent(const std::filesystem::path& path, const TorrentSpec& spec) {
  const auto content = std::make_shared<FileSourceReader>(path);
  if (content->get_size() == 0) {
    throw Error(ErrorCode::bad_request, fmt::format("{} is empty", path.string()));
  }
  return std::make_shared<Torrent>(path.filename(), content, spec, compute_content_hashes(*content, spec));
}

void log_counters_until_stopped(const SwarmNetwork& network, boost::asio::io_context& io_context) {
  for (Json previous; !io_context.stopped();) {
    io_context.run_for(1s);
    const SwarmCounters counters = network.get_total_counters();
    const Json fields = {{"sent_bytes", counters.sent_bytes},
                         {"wasted_bytes", counters.wasted_bytes},
                         {"connection_count", counters.connection_count}};
    if (std::exchange(previous, fields) != fields) {
      log_info("swarm_counters", fields);
    }
  }
}

void run_swarm(const SwarmArguments& arguments) {
  FilmSpec film{.id = "synthetic",
                .content = parse_content(arguments.content),
                .torrent = parse_torrent(arguments.torrent),
                .swarm = parse_swarm(arguments.swarm)};
  const bool is_synthetic = arguments.source_file.empty();
  const auto torrent = is_synthetic ? make_film_torrent(film, std::make_shared<SyntheticFilm>(film.content))
                                    : make_file_torrent(arguments.source_file, film.torrent);
  if (!is_synthetic && !arguments.content.contains("duration_s")) {
    film.content.duration_s = probe_duration_s(arguments.source_file);
  }

  boost::asio::io_context io_context;
  boost::asio::signal_set signals(io_context, SIGINT, SIGTERM);
  signals.async_wait([&io_context](const boost::system::error_code&, int) { io_context.stop(); });

  SwarmNetwork network(arguments.network);
  const SwarmIndex index = network.add_swarm(torrent, film.content.duration_s, film.swarm, film.content.seed);
  const std::filesystem::path torrent_file = std::filesystem::absolute(arguments.torrent_file);
  write_file_durably(get_system_disk(), torrent_file.parent_path(), torrent_file, {network.make_metainfo(index)});
  log_info("swarm_ready", {{"torrent", torrent_file.string()}, {"duration_s", film.content.duration_s}});
  log_counters_until_stopped(network, io_context);
}

void add_peer_options(CLI::App& command, Json& swarm) {
  add_json_option<int>(command, "--peers", swarm, "peer_count", "Number of peers")->required();
  add_json_option<double>(command, "--throughput-ratio", swarm, "throughput_ratio",
                          "Summed upload rate over the film's mean bitrate")
      ->required();
  add_json_option<double>(command, "--upload-sigma", swarm, "upload_sigma", "Sigma of the lognormal upload rates");
  add_json_option<double>(command, "--mean-session-s", swarm, "mean_session_s", "Mean time until a peer is replaced");
  add_json_option<std::array<double, 2>>(command, "--rtt-ms", swarm, "rtt_ms", "Minimum and maximum round-trip time");
  add_json_option<double>(command, "--seeder-fraction", swarm, "seeder_fraction", "Peers that hold every piece");
  add_json_option<double>(command, "--corrupt-fraction", swarm, "corrupt_fraction", "Peers that send wrong bytes");
  add_json_option<double>(command, "--stalling-fraction", swarm, "stalling_fraction", "Extra peers that never answer");
  add_json_option<double>(command, "--delayed-fraction", swarm, "delayed_fraction",
                          "Peers that unchoke after 5 s, add 0.5 s of latency and ignore cancel");
  add_json_option<double>(command, "--bursty-fraction", swarm, "bursty_fraction",
                          "Peers that send about 1 s of their rate at once");
  add_json_option<double>(command, "--skipping-fraction", swarm, "skipping_fraction",
                          "Peers that ignore one request in 20");
  add_json_option<double>(command, "--whole-block-fraction", swarm, "whole_block_fraction",
                          "Peers that disconnect on a request for part of a block");
  add_json_option<double>(command, "--super-seeding-fraction", swarm, "super_seeding_fraction",
                          "Seeders that offer two pieces at a time");
  add_json_option<int>(command, "--upload-slots", swarm, "upload_slots", "Downloaders that each peer unchokes");
  add_json_option<int>(command, "--leecher-count", swarm, "leecher_count",
                       "Other downloaders, which compete for slots and upload");
  add_json_option<double>(command, "--tracker-min-interval-s", swarm, "tracker_min_interval_s",
                          "An earlier announce gets no peers; above 5, new peers connect to the clients");
}

}  // namespace

void add_swarm_command(CLI::App& app) {
  const auto arguments = std::make_shared<SwarmArguments>();
  CLI::App& command =
      *app.add_subcommand("swarm", "Serve a file from a tracker and peers; the defaults are a workload's");
  CLI::App& source = *command.add_option_group("Source")->require_option(1);
  source.add_option("SOURCE_FILE", arguments->source_file, "The file to serve")->check(CLI::ExistingFile);
  source.add_flag("--synthetic")->description("Serve a synthetic film, with the bytes that the film command writes");
  command
      .add_option("--torrent-out", arguments->torrent_file, "The .torrent file, which appears once the swarm is ready")
      ->required();
  add_json_option<std::string>(command, "--torrent-version", arguments->torrent, "version", "v1, v2 or hybrid");
  add_json_option<std::int64_t>(command, "--piece-bytes", arguments->torrent, "piece_bytes", "Piece size");
  add_peer_options(command, arguments->swarm);
  add_content_options(command, arguments->content);
  command.add_option("--bind", arguments->network.bind_address, "The address to listen on")
      ->check(CLI::ValidIPV4)
      ->capture_default_str();
  command.add_option("--advertise", arguments->network.advertise_address, "The address at which clients reach --bind")
      ->check(CLI::ValidIPV4);
  command.add_flag("--clients-share-addresses", arguments->network.clients_share_addresses,
                   "Accept several connections from one address");
  command.callback([arguments] { run_swarm(*arguments); });
}

}  // namespace playhead::sim
