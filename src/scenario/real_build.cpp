#include "scenario/real_build.h"

#include <fstream>

#include "base/whole_file.h"
#include "local_cluster/process.h"

namespace epochfs::scenario {
namespace {

constexpr uint64_t kUnitCount = 8;
constexpr Duration kBuildTimeout = std::chrono::minutes(10);
constexpr std::string_view kMakefile = R"(check: program
	./program $(EXPECTED_SUM)
program: $(patsubst %.c,%.o,$(wildcard *.c))
	$(CC) -o $@ $^
%.o: %.c version.h
	$(CC) -O1 -c -o $@ $<
)";

Result<void> write_text(const std::filesystem::path& path, std::string_view text) {
  std::ofstream file(path);
  file << text;
  file.close();
  return file ? Result<void>() : make_system_error(fmt::format("cannot write {:?}", path.string()));
}

}  // namespace

Result<void> RealBuild::create_project() const {
  const std::filesystem::path path = mount_point_ / directory_;
  if (std::error_code error; !create_directory(path, error)) {
    return make_error(std::errc::io_error, "cannot create {:?}: {}", path.string(),
                      error.message());
  }
  std::string calls;
  for (uint64_t index = 0; index < kUnitCount; ++index) {
    RETURN_IF_ERROR(write_text(
        path / fmt::format("unit{}.c", index),
        fmt::format("#include \"version.h\"\nlong unit{}(void) {{ return VERSION; }}\n", index)));
    calls += fmt::format("  long unit{0}(void);\n  sum += unit{0}();\n", index);
  }
  RETURN_IF_ERROR(write_text(path / "main.c",
                             "#include <stdlib.h>\nint main(int count, char** arguments) {\n"
                             "  long sum = 0;\n" +
                                 calls + "  return sum != atol(arguments[1]);\n}\n"));
  return write_text(path / "Makefile", kMakefile);
}

Result<void> RealBuild::rebuild_project() {
  const std::filesystem::path path = mount_point_ / directory_;
  RETURN_IF_ERROR(
      write_text(path / "version.h", fmt::format("#define VERSION {}\n", ++build_count_)));
  ASSIGN_OR_RETURN(
      const local_cluster::Process make,
      local_cluster::Process::spawn(
          {"make", "-s", "-C", path, fmt::format("EXPECTED_SUM={}", build_count_ * kUnitCount)},
          path / "make.log"));
  if (!make.wait_for_exit(kBuildTimeout) || make.get_failure()) {
    return make_error(std::errc::io_error, "build {} in {:?} failed: {:?}", build_count_,
                      path.string(), read_whole_file(path / "make.log").value_or(""));
  }
  return {};
}

Result<void> RealBuild::verify_program(LoadClient& client) const {
  const std::filesystem::path path = directory_ / "program";
  InodeId inode_id = kRootInodeId;
  for (const std::filesystem::path& name : path) {
    ASSIGN_OR_RETURN(inode_id, client.look_up_entry(inode_id, name.string()));
  }
  ASSIGN_OR_RETURN(const std::string program, read_whole_file(mount_point_ / path));
  return client.verify_content(inode_id, program);
}

}  // namespace epochfs::scenario
