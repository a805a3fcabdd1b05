playhead_add_test(history playhead_source playhead_indexing playhead_migration playhead_fleet)
# A seed must determine the catalogue's ids and timestamps too; see seeded_system.cpp.
target_link_options(history_test PRIVATE LINKER:--wrap=_ZN8playhead21generate_random_bytesB5cxx11Em
                    LINKER:--wrap=_ZNSt6chrono3_V212system_clock3nowEv)
