playhead_add_library(x264 playhead_container playhead_subtitles ZLIB::ZLIB)
