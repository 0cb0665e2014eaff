#include "cli/path_text.h"

#include <absl/strings/escaping.h>

namespace fairfs {

std::string EscapeText(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    escaped += byte < ' ' || byte == 0x7f || byte == '\\' ? absl::CHexEscape({&character, 1})
                                                          : std::string(1, character);
  }
  return escaped;
}

std::string JoinPath(const std::string& directory, const std::string& name) {
  return directory.empty() || directory.ends_with('/') ? directory + name : directory + '/' + name;
}

std::string GetBaseName(std::string_view path) {
  while (path.ends_with('/')) path.remove_suffix(1);
  return std::string(path.substr(path.rfind('/') + 1));
}

}  // namespace fairfs
