playhead_add_test(coordination playhead_roles)
target_sources(coordination_test PRIVATE ../cluster/test_fleet.cpp)
