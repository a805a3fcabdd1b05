playhead_add_test(core)
