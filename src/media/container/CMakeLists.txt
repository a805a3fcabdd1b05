# Parses film bytes, so only worker processes and tools link it.
playhead_add_library(container playhead_media PkgConfig::ffmpeg)
target_compile_definitions(playhead_container PUBLIC __STDC_CONSTANT_MACROS)
