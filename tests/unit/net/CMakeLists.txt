playhead_add_test(net)
