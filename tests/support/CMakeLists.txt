playhead_add_library(test_support playhead_net GTest::gmock rapidcheck)
target_include_directories(playhead_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
set_source_files_properties(worker_program.cpp PROPERTIES COMPILE_DEFINITIONS
                            PLAYHEAD_BINARY_DIRECTORY="${CMAKE_RUNTIME_OUTPUT_DIRECTORY}")
