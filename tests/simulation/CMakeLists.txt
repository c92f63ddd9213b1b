file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "_(main|test)\\.cpp$")
add_library(epochfs_simulation STATIC ${sources})
target_link_libraries(epochfs_simulation PUBLIC epochfs_simulated_cluster)

add_executable(simulate simulate_main.cpp)
target_link_libraries(simulate PRIVATE epochfs_simulation)

file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(simulation_test ${test_sources})
target_link_libraries(simulation_test PRIVATE epochfs_simulation GTest::gmock GTest::gtest_main)
gtest_discover_tests(simulation_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
# Sanitizers make each seed much slower.
if(EPOCHFS_SANITIZERS)
  set(seeds_per_group 5)
  target_compile_definitions(epochfs_simulation PUBLIC EPOCHFS_HAS_SANITIZERS)
else()
  set(seeds_per_group 50)
endif()
target_compile_definitions(
  simulation_test PRIVATE EPOCHFS_SEEDS_PER_GROUP=${seeds_per_group})
