#include "cli/local_io.h"

#include <dirent.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>

namespace fairfs {
namespace {

constexpr int kInterruptionCheckIntervalMs = 100;

// SEEK_DATA also finds no data in a file that has just been truncated, and that may grow again.
bool EndsWithHole(int descriptor, DataRange range) {
  const auto last_offset = static_cast<off_t>(range.end - 1);
  return lseek(descriptor, last_offset, SEEK_HOLE) == last_offset &&
         lseek(descriptor, static_cast<off_t>(range.begin), SEEK_DATA) < 0 && errno == ENXIO;
}

}  // namespace

Result<void> CheckSystemCall(int status, std::string_view action, const std::string& path) {
  if (status == 0) return {};
  const int error_number = errno;
  return MakeSystemError(error_number, fmt::format("cannot {} {}", action, path));
}

Result<size_t> ReadLocal(const CopySession& session, int descriptor, const std::string& path, off_t offset,
                         std::span<char> data) {
  size_t position = 0;
  while (position < data.size()) {
    FAIRFS_RETURN_IF_ERROR(session.CheckInterruption());
    pollfd input{.fd = descriptor, .events = POLLIN};
    if (offset < 0 && poll(&input, 1, kInterruptionCheckIntervalMs) <= 0) continue;
    const size_t length = data.size() - position;
    const ssize_t count = offset < 0 ? read(descriptor, &data[position], length)
                                     : pread(descriptor, &data[position], length, offset + position);
    if (count < 0) return MakeSystemError(errno, "cannot read " + path);
    if (count == 0) break;
    position += count;
  }
  return position;
}

Result<void> WriteLocal(int descriptor, const std::string& path, off_t offset, std::span<const char> data) {
  for (size_t position = 0; position < data.size();) {
    const size_t length = data.size() - position;
    const ssize_t count = offset < 0 ? write(descriptor, &data[position], length)
                                     : pwrite(descriptor, &data[position], length, offset + position);
    pollfd output{.fd = descriptor, .events = POLLOUT};
    if (count < 0 && errno == EAGAIN && poll(&output, 1, -1) >= 0) continue;  // An inherited O_NONBLOCK.
    if (count < 0) return MakeSystemError(errno, "cannot write " + path);
    position += count;
  }
  return {};
}

Result<void> FlushOutput(int descriptor, const std::string& path) {
  return CheckSystemCall(close(dup(descriptor)), "write", path);
}

std::vector<DataRange> ListLocalDataRanges(int descriptor, DataRange range, uint64_t min_hole_size) {
  std::vector<DataRange> ranges;
  for (uint64_t offset = range.begin; offset < range.end;) {
    const off_t begin = lseek(descriptor, static_cast<off_t>(offset), SEEK_DATA);
    if (begin < 0 && errno == ENXIO) {
      if (!EndsWithHole(descriptor, {offset, range.end})) ranges.push_back({offset, range.end});
      break;
    }
    if (std::cmp_greater_equal(begin, range.end)) break;
    const off_t end = begin < 0 ? -1 : lseek(descriptor, begin, SEEK_HOLE);
    if (end < 0) return {range};
    const bool follows_small_hole = !ranges.empty() && begin - offset < min_hole_size;
    if (!follows_small_hole) ranges.push_back({.begin = static_cast<uint64_t>(begin)});
    offset = std::min(range.end, AlignUp(std::max<uint64_t>(end, begin + 1), min_hole_size));
    ranges.back().end = offset;
  }
  return ranges;
}

Result<std::vector<std::string>> ListLocalNames(int directory, const std::string& path) {
  dirent** entries = nullptr;
  const int count = scandirat(directory, ".", &entries, nullptr, nullptr);
  if (count < 0) return MakeSystemError(errno, "cannot list " + path);
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, count)) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
    std::free(entry);
  }
  std::free(entries);
  return names;
}

}  // namespace fairfs
