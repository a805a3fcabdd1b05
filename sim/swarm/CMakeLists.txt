playhead_add_library(sim_swarm playhead_sim_film playhead_net playhead_store LibtorrentRasterbar::torrent-rasterbar
                     PkgConfig::ffmpeg)
