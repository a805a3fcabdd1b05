playhead_add_library(encoder playhead_media)
add_subdirectory(simulated)
add_subdirectory(x264)
add_subdirectory(worker)
