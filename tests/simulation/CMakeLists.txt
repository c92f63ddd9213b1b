file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "_main\\.cpp$")
add_library(epochfs_simulation STATIC ${sources})
target_link_libraries(epochfs_simulation PUBLIC epochfs_simulated_cluster)

add_executable(simulate simulate_main.cpp)
target_link_libraries(simulate PRIVATE epochfs_simulation CLI11::CLI11)
