# A fuzzer's sources come from several libraries, whose file-local names can collide.
set(CMAKE_UNITY_BUILD OFF)
set(fuzzer_options -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all -D_GLIBCXX_ASSERTIONS)

# Builds <name>_fuzzer.cpp with libFuzzer, on request only. SOURCES are compiled again with coverage instrumentation.
function(playhead_add_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 fuzzer "" "" "SOURCES;LIBRARIES")
  list(TRANSFORM fuzzer_SOURCES PREPEND ${PROJECT_SOURCE_DIR}/src/)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp ${fuzzer_SOURCES})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_compile_options(${name}_fuzzer PRIVATE ${fuzzer_options})
  # A library's unity object can define SOURCES again. The linker takes the first definition, which is instrumented.
  target_link_libraries(${name}_fuzzer PRIVATE -fsanitize=fuzzer,address,undefined -Wl,--allow-multiple-definition
                        ${fuzzer_LIBRARIES})
endfunction()

playhead_add_fuzzer(swarm_wire SOURCES swarm/peer/connection_base.cpp swarm/peer/handshake.cpp
                    swarm/peer/metadata_exchange.cpp swarm/peer/peer_stream.cpp swarm/peer/stream_encryption.cpp
                    swarm/peer/uploader.cpp swarm/peer/wire.cpp swarm/peer/wire_connection.cpp
                    swarm/peer_link.cpp swarm/scheduling/request_queue.cpp
                    LIBRARIES playhead_swarm playhead_test_support)
playhead_add_fuzzer(swarm_datagram SOURCES swarm/discovery/dht_message.cpp swarm/discovery/peer_finder.cpp
                    swarm/discovery/tracker_protocol.cpp
                    swarm/transport/endpoint.cpp swarm/transport/ledbat.cpp swarm/transport/utp_packet.cpp
                    swarm/transport/utp_stream.cpp LIBRARIES playhead_swarm playhead_test_support)
playhead_add_fuzzer(credential SOURCES core/base64.cpp edge/access/tokens.cpp edge/viewing/viewing_id.cpp
                    LIBRARIES playhead_net)
playhead_add_fuzzer(media_index SOURCES media/media_index.cpp LIBRARIES playhead_media)
playhead_add_fuzzer(rpc_frame SOURCES net/rpc/rpc_frame.cpp LIBRARIES playhead_net)
playhead_add_fuzzer(url SOURCES net/url.cpp LIBRARIES playhead_net)
playhead_add_fuzzer(worker_message SOURCES encoder/worker_protocol.cpp LIBRARIES playhead_encoder)
playhead_add_fuzzer(byte_range SOURCES edge/links/byte_ranges.cpp LIBRARIES playhead_edge)
playhead_add_fuzzer(release SOURCES media/release/film_files.cpp media/release/release_file.cpp
                    media/release/release_name.cpp media/release/sidecar_files.cpp LIBRARIES playhead_media)
playhead_add_fuzzer(state_file SOURCES cluster/sharded_map.cpp store/checksummed_file.cpp
                    LIBRARIES playhead_fleet playhead_test_support)

# All code that reads a film's bytes, instrumented once for the fuzzers below.
file(GLOB_RECURSE worker_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/media/container/*.cpp
     ${PROJECT_SOURCE_DIR}/src/media/subtitles/*.cpp ${PROJECT_SOURCE_DIR}/src/encoder/libav/*.cpp)
add_library(fuzzed_worker STATIC EXCLUDE_FROM_ALL ${worker_sources})
target_compile_options(fuzzed_worker PRIVATE ${fuzzer_options})
target_link_libraries(fuzzed_worker PUBLIC playhead_libav)
foreach(name audio_file film media_parser subtitle_file)
  playhead_add_fuzzer(${name} LIBRARIES fuzzed_worker playhead_test_support)
endforeach()
