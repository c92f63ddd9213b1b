set(manual ${CMAKE_CURRENT_BINARY_DIR}/epochfs.1.gz)
add_custom_command(
  OUTPUT ${manual}
  COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/generate_manual.sh $<TARGET_FILE:epochfs> ${manual}
  DEPENDS epochfs generate_manual.sh epochfs.1.in
  VERBATIM)
add_custom_target(manual ALL DEPENDS ${manual})

install(TARGETS epochfs)
install(PROGRAMS mount.epochfs DESTINATION sbin)
# umount(8) and `mount -o remount` look for their helpers under the type that the kernel reports.
foreach(type fuse.epochfs fuseblk.epochfs)
  install(PROGRAMS mount.epochfs DESTINATION sbin RENAME mount.${type})
  install(PROGRAMS umount.epochfs DESTINATION sbin RENAME umount.${type})
endforeach()
install(PROGRAMS stop-mounts DESTINATION libexec/epochfs)
install(PROGRAMS sleep-hook DESTINATION lib/systemd/system-sleep RENAME epochfs)
install(PROGRAMS network-hook DESTINATION lib/NetworkManager/dispatcher.d/pre-down.d RENAME epochfs)
install(FILES epochfs-edge.service epochfs-mounts.service epochfs-server.service
        DESTINATION lib/systemd/system)
set(unit_link ${CMAKE_CURRENT_BINARY_DIR}/epochfs-mounts.service)
file(CREATE_LINK ../epochfs-mounts.service ${unit_link} SYMBOLIC)
install(FILES ${unit_link} DESTINATION lib/systemd/system/multi-user.target.wants)
install(FILES plocate-updatedb.conf DESTINATION lib/systemd/system/plocate-updatedb.service.d
        RENAME epochfs.conf)
install(FILES completion.bash DESTINATION share/bash-completion/completions RENAME epochfs)
install(FILES alerts.yml DESTINATION share/epochfs)
install(FILES ${manual} DESTINATION share/man/man1)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs/ DESTINATION share/doc/epochfs)
install(FILES ${PROJECT_SOURCE_DIR}/CHANGELOG.md ${PROJECT_SOURCE_DIR}/README.md
        DESTINATION share/doc/epochfs)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "epochfs maintainers <maintainers@epochfs.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "write-back network file system for remote builds")
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The server, the edge, the mount and their tools.")
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "fuse3, mount, passwd")
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
include(CPack)
