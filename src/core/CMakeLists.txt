playhead_add_library(core Boost::headers OpenSSL::Crypto PkgConfig::icu PkgConfig::prometheus PkgConfig::xxhash
                     Threads::Threads fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus)
target_include_directories(playhead_core PUBLIC ${PROJECT_SOURCE_DIR}/src)

# Asio 1.74 does not detect clang's coroutines and omits <utility>. libtorrent's definitions change the layout of Asio
# types, so every translation unit needs them.
target_compile_definitions(playhead_core PUBLIC BOOST_ASIO_HAS_CO_AWAIT=1 BOOST_ASIO_HAS_STD_COROUTINE=1
                           $<TARGET_PROPERTY:LibtorrentRasterbar::torrent-rasterbar,INTERFACE_COMPILE_DEFINITIONS>)
target_compile_options(playhead_core PUBLIC "SHELL:-include utility")
