add_subdirectory(scheduling)
add_subdirectory(verification)
playhead_add_library(swarm playhead_store playhead_swarm_scheduling playhead_swarm_verification)
# This file uses private members of classes whose type information libtorrent does not export.
set_source_files_properties(libtorrent/libtorrent_internals.cpp PROPERTIES COMPILE_OPTIONS "-fno-access-control;-fno-sanitize=vptr")
