playhead_add_library(cluster playhead_net playhead_store ZLIB::ZLIB)
