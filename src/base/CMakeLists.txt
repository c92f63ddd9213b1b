epochfs_add_library(base fmt::fmt spdlog::spdlog tl::expected Threads::Threads)
# Debian's libspdlog exports templates of an older fmt, whose `{:?}` aborts on truncated UTF-8. The
# library that is linked first provides the symbols.
target_link_libraries(epochfs_base PRIVATE PkgConfig::libzstd)
target_link_options(epochfs_base PUBLIC
                    "LINKER:--push-state,--no-as-needed,$<TARGET_FILE:fmt::fmt>,--pop-state")
