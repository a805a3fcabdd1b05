# Builds <name>_fuzzer.cpp with libFuzzer, on request only. SOURCES are compiled again with coverage instrumentation.
function(playhead_add_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 fuzzer "" "" "SOURCES;LIBRARIES")
  list(TRANSFORM fuzzer_SOURCES PREPEND ${PROJECT_SOURCE_DIR}/src/)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cpp ${fuzzer_SOURCES})
  set_target_properties(${name}_fuzzer PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer,address,undefined -fno-sanitize-recover=all)
  target_link_libraries(${name}_fuzzer PRIVATE -fsanitize=fuzzer,address,undefined ${fuzzer_LIBRARIES})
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
playhead_add_fuzzer(credential SOURCES core/base64.cpp edge/tokens.cpp edge/viewing_id.cpp LIBRARIES playhead_net)
playhead_add_fuzzer(media_index SOURCES media/media_index.cpp LIBRARIES playhead_media)
playhead_add_fuzzer(rpc_frame SOURCES net/rpc/rpc_frame.cpp LIBRARIES playhead_net)
playhead_add_fuzzer(url SOURCES net/url.cpp LIBRARIES playhead_net)
playhead_add_fuzzer(worker_message SOURCES encoder/worker_protocol.cpp LIBRARIES playhead_encoder)
playhead_add_fuzzer(media_parser SOURCES media/container/block_cache.cpp media/container/box_reader.cpp
                    media/container/ebml_reader.cpp media/container/matroska_scan.cpp
                    media/container/video_bitstream.cpp media/subtitles/ass_header.cpp media/subtitles/cue_text.cpp
                    media/subtitles/matroska_cue_index.cpp LIBRARIES playhead_subtitles playhead_test_support)
playhead_add_fuzzer(film SOURCES encoder/libav/downmix.cpp encoder/libav/mp4_writer.cpp
                    encoder/libav/subtitle_encoder.cpp encoder/libav/video_remuxer.cpp media/container/audio_file.cpp
                    media/container/backward_seek.cpp media/container/matroska_scan.cpp
                    media/container/seekers/mp4_seeker.cpp media/container/source_rendition.cpp LIBRARIES playhead_libav)
