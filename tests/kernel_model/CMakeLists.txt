# An object library, so that the definitions in substitutes/ precede those that they replace.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "_(main|test)\\.cpp$")
add_library(epochfs_kernel_model OBJECT ${sources})
# libstdc++ comes first, or mold would load a replaced file for an instantiation of std::string.
target_link_libraries(epochfs_kernel_model PUBLIC stdc++ epochfs_fuse epochfs_simulated_cluster)
epochfs_precompile_headers(epochfs_kernel_model "${sources}")

add_executable(simulate_mounts simulate_mounts_main.cpp)
target_link_libraries(simulate_mounts PRIVATE epochfs_kernel_model)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(kernel_model_test ${test_sources})
target_link_libraries(kernel_model_test PRIVATE epochfs_kernel_model GTest::gmock GTest::gtest_main)
gtest_discover_tests(kernel_model_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
if(EPOCHFS_SANITIZERS)
  target_compile_definitions(kernel_model_test PRIVATE EPOCHFS_HAS_SANITIZERS)
endif()
