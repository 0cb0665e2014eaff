#include "cli/attribute_text.h"

#include <fmt/chrono.h>

#include "client/file_mode.h"

namespace fairfs {
namespace {

std::string FormatMode(const FileAttributes& attributes) {
  std::string text(1, "?pc?d?b?-?l?s???"[(GetPosixMode(attributes) & S_IFMT) >> 12]);
  for (int bit = 8; bit >= 0; --bit) text += (attributes.mode >> bit & 1) != 0 ? "xwr"[bit % 3] : '-';
  if ((attributes.mode & S_ISUID) != 0) text[3] = text[3] == 'x' ? 's' : 'S';
  if ((attributes.mode & S_ISGID) != 0) text[6] = text[6] == 'x' ? 's' : 'S';
  if ((attributes.mode & S_ISVTX) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  return text;
}

}  // namespace

std::string FormatTime(FileTime time) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(std::chrono::system_clock::to_time_t(time)));
}

std::string FormatLongAttributes(const FileAttributes& attributes) {
  return fmt::format("{} {:>5} {:>5} {:>14} {}", FormatMode(attributes), attributes.uid, attributes.gid,
                     attributes.size, FormatTime(attributes.modification_time));
}

}  // namespace fairfs
