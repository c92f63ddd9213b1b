if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  return()
endif()

# Builds <name>_fuzzer.cpp and runs it briefly as a test. The remaining arguments are sources,
# relative to the project, that are compiled again with coverage instrumentation.
function(epochfs_add_fuzzer name library)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/)
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp ${ARGN})
  target_include_directories(${name}_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE ${library})
  add_test(NAME ${name}_fuzzer COMMAND ${name}_fuzzer -seed=1 -runs=200000 -max_total_time=10)
endfunction()

epochfs_add_fuzzer(frame_decoder "epochfs_runtime;PkgConfig::xxhash" src/net/frame.cpp)
epochfs_add_fuzzer(log_segment epochfs_storage src/storage/log_format.cpp)
epochfs_add_fuzzer(record_page epochfs_storage src/storage/record_page.cpp)
epochfs_add_fuzzer(change_set "epochfs_server;epochfs_test_support;GTest::gtest"
  src/model/fold.cpp
  src/server/participant/change_form.cpp
  src/server/participant/part_applier.cpp
  src/server/participant/part_validator.cpp
  tests/participant/change_recorder.cpp
  tests/participant/fake_shard.cpp)
