#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <chrono>
#include <string>

#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {

// NOLINTNEXTLINE(google-build-using-namespace)
using namespace std::chrono_literals;

MATCHER(Succeeds, "") {
  if (!arg) {
    *result_listener << "error: " << arg.error().message;
  }
  return arg.has_value();
}

MATCHER_P(FailsWith, code, "") { return !arg && arg.error().code == code; }

#define ASSERT_OK(result) ASSERT_THAT(result, Succeeds())

// Returns bytes that differ between offsets and between seeds.
inline std::string make_content(size_t size_bytes, uint64_t seed = 1) {
  std::string content(size_bytes, '\0');
  for (char& byte : content) {
    seed = (seed * 6364136223846793005ULL) + 1442695040888963407ULL;
    byte = static_cast<char>(seed >> 56U);
  }
  return content;
}

// Returns a client that has created `directory` and is ready to save on its edges, if it has any.
inline TestClient& add_writer(SimulatedCluster& cluster, const std::string& directory,
                              TestClientOptions options = {}) {
  TestClient& writer = cluster.add_client(std::move(options));
  EXPECT_THAT(writer.create_directory(directory), Succeeds());
  EXPECT_THAT(writer.flush_mutations(), Succeeds());
  cluster.run_for(200ms);
  return writer;
}

}  // namespace epochfs
