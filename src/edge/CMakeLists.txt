playhead_add_library(edge playhead_import playhead_jobs playhead_members ZLIB::ZLIB)
