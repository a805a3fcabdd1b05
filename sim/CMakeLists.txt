foreach(directory IN ITEMS workload film swarm history fleet viewer check report bench)
  add_subdirectory(${directory})
endforeach()

add_executable(playhead-sim main.cpp)
target_link_libraries(playhead-sim PRIVATE playhead_sim_bench $<TARGET_NAME_IF_EXISTS:PkgConfig::tcmalloc>)

add_library(playhead-sim-slow-disk MODULE slow_disk/slow_disk.cpp)
set_target_properties(playhead-sim-slow-disk PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/playhead)
add_dependencies(playhead-sim playhead-sim-slow-disk)
