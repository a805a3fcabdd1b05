playhead_add_library(worker playhead_encoder playhead_simulated playhead_libav PkgConfig::seccomp)

add_executable(playhead-worker main.cpp)
target_link_libraries(playhead-worker PRIVATE playhead_worker CLI11::CLI11)
