add_subdirectory(scheduling)
add_subdirectory(verification)
playhead_add_library(swarm playhead_store playhead_swarm_scheduling playhead_swarm_verification PkgConfig::cares
                     PkgConfig::curl PkgConfig::miniupnpc ${natpmp_LIBRARY})
# It defines a macro that must precede every OpenSSL header.
set_source_files_properties(peer/rc4.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
