# The host finds the worker beside itself and the pages in ../share, so these directories are not configurable.
install(TARGETS playhead playhead-sim playhead-worker DESTINATION bin)
install(TARGETS playhead-sim-slow-disk DESTINATION lib/playhead)
install(DIRECTORY ${PROJECT_BINARY_DIR}/share/playhead DESTINATION share)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs DESTINATION share/doc/playhead)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md DESTINATION share/doc/playhead)
install(FILES alerts.yml nginx.conf prometheus.yml DESTINATION share/doc/playhead/packaging)
install(PROGRAMS arr-hook DESTINATION share/doc/playhead/packaging)

set(config_file ${CMAKE_CURRENT_BINARY_DIR}/playhead.toml)
add_custom_command(OUTPUT ${config_file} COMMAND playhead config --data-dir /var/lib/playhead > ${config_file}
                   DEPENDS playhead)
add_custom_target(default_config ALL DEPENDS ${config_file})

# Only the Debian package, whose scripts create the user, has the service.
install(FILES ${config_file} DESTINATION /etc/playhead COMPONENT service EXCLUDE_FROM_ALL)
install(FILES playhead.service DESTINATION /lib/systemd/system COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Playhead maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "HLS proxy that plays films from BitTorrent swarms")
set(CPACK_PACKAGE_DESCRIPTION "Viewers start, seek and switch quality while a fleet downloads and encodes on demand.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION video)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# HTTPS trackers, web seeds and torrent URLs need the system's certificate authorities, which libcurl only recommends.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, ca-certificates")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
