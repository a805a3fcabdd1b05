playhead_add_test(edge playhead_edge)
target_sources(edge_test PRIVATE ../cluster/test_fleet.cpp)
