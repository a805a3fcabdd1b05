add_subdirectory(roles)
playhead_add_library(cli playhead_edge playhead_migration playhead_roles CLI11::CLI11)

add_executable(playhead main.cpp)
target_compile_definitions(playhead PRIVATE PLAYHEAD_VERSION="${PROJECT_VERSION}")
target_link_libraries(playhead PRIVATE playhead_cli)
