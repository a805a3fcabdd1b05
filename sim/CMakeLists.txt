add_subdirectory(workload)
add_subdirectory(film)
add_subdirectory(swarm)

add_executable(playhead-sim main.cpp)
target_link_libraries(playhead-sim PRIVATE playhead_sim_swarm)
