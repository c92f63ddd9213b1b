#include "support/file_damage.h"

#include <algorithm>
#include <fstream>
#include <vector>

#include "base/whole_file.h"

namespace epochfs {

void damage_random_file(const std::filesystem::path& directory, SeededRandom& random) {
  std::error_code error;
  std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(directory, error),
                                           std::filesystem::directory_iterator());
  if (paths.empty()) {
    return;
  }
  std::ranges::sort(paths);
  const std::filesystem::path& path = random.draw_element(paths);
  std::string content = read_whole_file(path).value();
  if (content.empty() || random.draw_chance(20)) {
    std::filesystem::remove(path);
    return;
  }
  const uint64_t offset = random.draw_below(content.size());
  if (random.draw_chance(30)) {
    content.resize(offset);
  } else {
    content[offset] = static_cast<char>(~content[offset]);
  }
  std::ofstream(path, std::ios::binary) << content;
}

}  // namespace epochfs
