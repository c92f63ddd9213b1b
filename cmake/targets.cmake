# Adds every subdirectory of `parent` that has a CMakeLists.txt.
function(epochfs_add_subdirectories parent)
  file(GLOB list_files CONFIGURE_DEPENDS ${parent}/*/CMakeLists.txt)
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Precompiles the headers that take most of the time to parse, if `target` has enough `sources` to
# repay that. The remaining arguments are further headers. With them g++ 12 reports false positives
# inside std::string, so only clang uses them.
function(epochfs_precompile_headers target sources)
  list(LENGTH sources source_count)
  if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang" AND source_count GREATER_EQUAL 5
     AND NOT target STREQUAL epochfs_base)
    target_precompile_headers(
      ${target} PRIVATE <algorithm> <chrono> <filesystem> <functional> <map> <memory> <fmt/format.h>
      <google/protobuf/message.h> <google/protobuf/generated_message_reflection.h> <spdlog/spdlog.h>
      ${ARGN})
  endif()
endfunction()

# Builds the sources of the current directory as library epochfs_<name>. The remaining arguments
# are its dependencies.
function(epochfs_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(epochfs_${name} STATIC ${sources})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_root)
  target_include_directories(epochfs_${name} PUBLIC ${include_root})
  target_link_libraries(epochfs_${name} PUBLIC ${ARGN})
  epochfs_precompile_headers(epochfs_${name} "${sources}")
endfunction()

# Builds the sources of the current directory as GoogleTest program <name>_test. The remaining
# arguments are its dependencies.
function(epochfs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE epochfs_test_startup ${ARGN} GTest::gmock GTest::gtest_main)
  epochfs_precompile_headers(${name}_test "${sources}" <gmock/gmock.h>)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES LABELS ${name})
endfunction()
