playhead_add_library(edge playhead_jobs playhead_members ZLIB::ZLIB)
