cmake_minimum_required(VERSION 3.25)
project(playhead VERSION 0.4.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

foreach(directory IN ITEMS src/core src/planner src/media src/store src/swarm src/encoder src/net src/cluster
                           src/catalogue src/replication src/fleet src/members src/coordination src/library src/migration src/source src/indexing
                           src/import src/jobs src/encoder_host src/film_owner src/edge src/cli
                           sim web bench packaging)
  add_subdirectory(${directory})
endforeach()

add_custom_target(programs DEPENDS playhead playhead-sim playhead-worker web default_config)

if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
