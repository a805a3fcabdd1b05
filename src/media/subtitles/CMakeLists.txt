# Parses film bytes, so only worker processes and tools link it.
playhead_add_library(subtitles playhead_container PkgConfig::uchardet)
target_compile_definitions(playhead_subtitles PUBLIC UCHARDET_VERSION="${uchardet_VERSION}")
