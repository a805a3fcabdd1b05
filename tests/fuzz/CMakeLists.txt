# Builds <name>_fuzzer.cpp with libFuzzer, on request only. SOURCES are compiled again with coverage instrumentation.
function(playhead_add_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 fuzzer "" "" "SOURCES;LIBRARIES")
  list(TRANSFORM fuzzer_SOURCES PREPEND ${PROJECT_SOURCE_DIR}/src/)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp ${fuzzer_SOURCES})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer,address,undefined)
  target_link_libraries(${name}_fuzzer PRIVATE -fsanitize=fuzzer,address,undefined ${fuzzer_LIBRARIES})
endfunction()

playhead_add_fuzzer(swarm_wire SOURCES swarm/wire.cpp LIBRARIES playhead_swarm_verification)
