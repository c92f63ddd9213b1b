#include "config/text_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>

namespace epochfs {
namespace {
using File = std::unique_ptr<FILE, int (*)(FILE*)>;
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const File file(fopen(path.c_str(), "re"), fclose);
  if (!file) {
    return make_system_error(fmt::format("cannot open {:?}", path.string()));
  }
  std::string text;
  std::array<char, 4096> buffer{};
  while (const size_t size = fread(buffer.data(), 1, buffer.size(), file.get())) {
    text.append(buffer.data(), size);
  }
  if (ferror(file.get()) != 0) {
    return make_system_error(fmt::format("cannot read {:?}", path.string()));
  }
  return text;
}

Result<void> write_text_file(const std::filesystem::path& path, std::string_view text) {
  const std::string temporary_path = path.string() + ".tmp";
  const File file(fopen(temporary_path.c_str(), "we"), fclose);
  const File directory(fopen(path.parent_path().c_str(), "re"), fclose);
  if (!file || !directory || fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
      fflush(file.get()) != 0 || fsync(fileno(file.get())) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0 || fsync(fileno(directory.get())) != 0) {
    return make_system_error(fmt::format("cannot write {:?}", path.string()));
  }
  return {};
}

}  // namespace epochfs
