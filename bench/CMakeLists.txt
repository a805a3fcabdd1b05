add_executable(swarm-benchmark swarm_benchmark.cpp)
set_target_properties(swarm-benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(swarm-benchmark PRIVATE playhead_swarm playhead_sim_swarm CLI11::CLI11)

set(model_directory ${PROJECT_SOURCE_DIR}/tests/unit/swarm/scheduling)
add_executable(scheduler-model scheduler_model.cpp ${model_directory}/model_peer.cpp ${model_directory}/model_swarm.cpp)
set_target_properties(scheduler-model PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_include_directories(scheduler-model PRIVATE ${model_directory})
target_link_libraries(scheduler-model PRIVATE playhead_sim_swarm playhead_swarm_scheduling)

add_executable(rpc-benchmark rpc_benchmark.cpp)
set_target_properties(rpc-benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(rpc-benchmark PRIVATE playhead_net)

add_executable(placement-benchmark placement_benchmark.cpp)
set_target_properties(placement-benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(placement-benchmark PRIVATE playhead_cluster)

add_executable(etcd-load etcd_load.cpp)
set_target_properties(etcd-load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(etcd-load PRIVATE playhead_cluster CLI11::CLI11)
