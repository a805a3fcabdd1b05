playhead_add_library(edge playhead_jobs ZLIB::ZLIB)
