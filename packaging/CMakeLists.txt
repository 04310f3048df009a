# The installed files and the Debian package. scripts/package builds it.
set(documentation share/doc/twinblk)
install(TARGETS twinblk DESTINATION bin)
install(FILES twinblk@.service twinblk-backup@.service twinblk-map@.service twinblk-mappings.service
  DESTINATION /lib/systemd/system)
install(FILES 60-twinblk.rules DESTINATION /lib/udev/rules.d)
install(PROGRAMS release-mappings DESTINATION lib/twinblk)
install(FILES etcd-restart.conf DESTINATION /lib/systemd/system/twinblk@etcd.service.d)
install(FILES host-holder.conf host-mappings.conf
  DESTINATION /lib/systemd/system/twinblk@host.service.d)
install(FILES twinblk.sysusers DESTINATION lib/sysusers.d RENAME twinblk.conf)
install(FILES twinblk.bash DESTINATION share/bash-completion/completions RENAME twinblk)
install(FILES monitoring/alerts.yml monitoring/dashboard.json DESTINATION share/twinblk/monitoring)
install(DIRECTORY DESTINATION /etc/twinblk)
install(DIRECTORY examples ../docs DESTINATION ${documentation})
install(FILES ../README.md ../CHANGELOG.md DESTINATION ${documentation})
install(FILES ../LICENSE DESTINATION ${documentation} RENAME copyright)
install(CODE "execute_process(COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate_manual.py
  $<TARGET_FILE:twinblk> \$ENV{DESTDIR}\${CMAKE_INSTALL_PREFIX}/share/man/man1/twinblk.1.gz
  COMMAND_ERROR_IS_FATAL ANY)")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "twinblk maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "network block storage with a replicated write-back cache")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The host, storage node and manager daemons, and the command \
line.\nQEMU attaches volumes over vhost-user-blk or NBD.")
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-standalone-sysusers")
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, qemu-utils")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst)
include(CPack)
