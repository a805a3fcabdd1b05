playhead_add_test(members playhead_members playhead_migration)
target_sources(members_test PRIVATE ../cluster/test_fleet.cpp)
