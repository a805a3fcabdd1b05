playhead_add_library(sim_bench playhead_sim_report playhead_sim_fleet playhead_sim_swarm playhead_sim_viewer
                     playhead_fleet playhead_swarm)
