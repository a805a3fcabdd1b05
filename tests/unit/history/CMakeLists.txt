playhead_add_test(history playhead_source playhead_indexing playhead_migration playhead_fleet)
# A seed must determine the catalogue's ids and timestamps too; see seeded_system.cpp.
target_link_options(history_test PRIVATE LINKER:--wrap=_ZN8playhead21generate_random_bytesB5cxx11Em
                    LINKER:--wrap=_ZNSt6chrono3_V212system_clock3nowEv)
# The data directories that earlier releases have written.
file(GLOB release_archives CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/system/data/release-*.tar.xz)
foreach(archive ${release_archives})
  cmake_path(GET archive FILENAME name)
  string(REPLACE .tar.xz "" name ${name})
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/${name})
endforeach()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${release_archives})
set_source_files_properties(release_data_test.cpp PROPERTIES COMPILE_DEFINITIONS
                            RELEASE_DATA_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}")
