playhead_add_library(media playhead_core)
add_subdirectory(container)
add_subdirectory(subtitles)
