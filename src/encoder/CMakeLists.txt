playhead_add_library(encoder playhead_media)
add_subdirectory(simulated)
add_subdirectory(libav)
add_subdirectory(worker)
