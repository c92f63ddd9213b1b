cmake_minimum_required(VERSION 3.25)
project(epochfs VERSION 0.4.1 LANGUAGES C CXX)

option(EPOCHFS_BUILD_TESTS "Build the tests and benchmarks" ON)
set(EPOCHFS_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")

include(cmake/compiler_options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

epochfs_add_subdirectories(src)
add_subdirectory(packaging)
if(EPOCHFS_BUILD_TESTS)
  enable_testing()
  epochfs_add_subdirectories(tests)
  epochfs_add_subdirectories(bench)
endif()
