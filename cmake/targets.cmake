# Adds every subdirectory of `parent` that has a CMakeLists.txt.
function(epochfs_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the sources of the current directory as library epochfs_<name>. The remaining arguments
# are its dependencies.
function(epochfs_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(epochfs_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  target_include_directories(epochfs_${name} PUBLIC ${include_root})
  target_link_libraries(epochfs_${name} PUBLIC ${ARGN})
endfunction()

# Builds the sources of the current directory as GoogleTest program <name>_test. The remaining
# arguments are its dependencies.
function(epochfs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()
