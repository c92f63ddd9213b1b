#pragma once

// Selects the libfuse API version for every file of the adapter.
#define FUSE_USE_VERSION 314

#include <fuse_lowlevel.h>  // IWYU pragma: export
