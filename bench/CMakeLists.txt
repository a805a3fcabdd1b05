add_executable(swarm-benchmark swarm_benchmark.cpp)
set_target_properties(swarm-benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(swarm-benchmark PRIVATE playhead_swarm playhead_sim_swarm CLI11::CLI11)
