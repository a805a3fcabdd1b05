# Sets `output` to the .cpp files in and below the current directory, except main.cpp and those in directories that have
# a CMakeLists.txt of their own.
function(playhead_list_sources output)
  file(GLOB_RECURSE sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cpp)
  file(GLOB_RECURSE build_files RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS CMakeLists.txt)
  list(FILTER build_files INCLUDE REGEX "/")
  list(TRANSFORM build_files REPLACE "CMakeLists.txt" "")
  foreach(prefix IN LISTS build_files ITEMS "main\\.cpp$")
    list(FILTER sources EXCLUDE REGEX "^${prefix}")
  endforeach()
  set(${output} ${sources} PARENT_SCOPE)
endfunction()

# Builds the current directory's sources as the static library playhead_<name>, linked to the other arguments.
function(playhead_add_library name)
  playhead_list_sources(sources)
  add_library(playhead_${name} STATIC ${sources})
  target_link_libraries(playhead_${name} PUBLIC ${ARGN})
endfunction()

# Builds the current directory's sources as the GoogleTest program <name>_test, linked to the other arguments.
function(playhead_add_test name)
  playhead_list_sources(sources)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_link_libraries(${name}_test PRIVATE playhead_test_support GTest::gtest_main ${ARGN}
                        $<TARGET_NAME_IF_EXISTS:PkgConfig::tcmalloc>)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX ${name}.
                       PROPERTIES ENVIRONMENT RC_PARAMS=seed=1 TIMEOUT 600)
endfunction()
