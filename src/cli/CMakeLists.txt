add_subdirectory(roles)
playhead_add_library(cli playhead_edge playhead_migration playhead_roles CLI11::CLI11)

# A sanitizer brings its own allocator. journal/warm-path.md compares the others.
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  pkg_check_modules(tcmalloc REQUIRED IMPORTED_TARGET GLOBAL libtcmalloc_minimal)
  target_link_libraries(playhead_cli PUBLIC PkgConfig::tcmalloc)
  set_source_files_properties(free_memory.cpp PROPERTIES COMPILE_DEFINITIONS PLAYHEAD_USES_TCMALLOC)
endif()

add_executable(playhead main.cpp)
target_compile_definitions(playhead PRIVATE PLAYHEAD_VERSION="${PROJECT_VERSION}")
target_link_libraries(playhead PRIVATE playhead_cli)
