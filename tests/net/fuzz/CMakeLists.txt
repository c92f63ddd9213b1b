# The decoder is compiled again here, with coverage instrumentation.
add_executable(frame_decoder_fuzzer frame_decoder_fuzzer.cpp ${PROJECT_SOURCE_DIR}/src/net/frame.cpp)
target_include_directories(frame_decoder_fuzzer PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(frame_decoder_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_options(frame_decoder_fuzzer PRIVATE -fsanitize=fuzzer)
target_link_libraries(frame_decoder_fuzzer PRIVATE epochfs_runtime PkgConfig::xxhash PkgConfig::zstd)
add_test(NAME frame_decoder_fuzzer
         COMMAND frame_decoder_fuzzer -seed=1 -runs=200000 -max_total_time=10)
