#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/result.h"

namespace epochfs {

// Runs one seed. The error describes a violation.
using SeedFunction = std::function<Result<void>(uint64_t seed)>;

// The main function of a simulation program. It runs the range of seeds that the command line
// names, each in its own process so that an abort fails only its seed, and prints the violations
// and the probe counts. Returns the exit status.
int run_seeds_from_command_line(int argument_count, char** arguments,
                                const std::string& description, const SeedFunction& simulate);

}  // namespace epochfs
