playhead_add_library(import playhead_indexing LibXml2::LibXml2)
