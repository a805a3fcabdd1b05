playhead_add_library(sim_swarm playhead_sim_film playhead_container playhead_net playhead_store
                     LibtorrentRasterbar::torrent-rasterbar)
