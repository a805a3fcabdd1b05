playhead_add_library(net playhead_core OpenSSL::SSL PkgConfig::systemd PkgConfig::uriparser)
