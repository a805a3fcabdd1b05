playhead_add_library(libav playhead_container playhead_subtitles ZLIB::ZLIB)
