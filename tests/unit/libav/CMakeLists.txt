playhead_add_test(libav playhead_libav)
add_dependencies(libav_test playhead-worker)
