playhead_add_test(x264 playhead_x264)
add_dependencies(x264_test playhead-worker)
