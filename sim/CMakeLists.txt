foreach(directory IN ITEMS workload film swarm history fleet viewer check report bench)
  add_subdirectory(${directory})
endforeach()

add_executable(playhead-sim main.cpp)
target_link_libraries(playhead-sim PRIVATE playhead_sim_bench)
