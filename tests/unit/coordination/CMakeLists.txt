playhead_add_test(coordination playhead_owner)
target_sources(coordination_test PRIVATE ../cluster/test_fleet.cpp)
