set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
# Line tables and frame pointers keep profiles and stack traces readable.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -fno-omit-frame-pointer -DNDEBUG")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 reports false positives inside std::string (GCC bug 105329).
  add_compile_options(-Wno-restrict)
else()
  # The Abseil headers of Debian 12 use builtins that clang 19 deprecates.
  add_compile_options(-Wno-deprecated-builtins)
  # It also reports the std::stable_sort of libstdc++ 12. The g++ build keeps this warning.
  add_compile_options(-Wno-deprecated-declarations)
endif()
if(EPOCHFS_SANITIZERS)
  add_compile_options(-fsanitize=${EPOCHFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${EPOCHFS_SANITIZERS})
endif()
