#include "protocol/load_messages.h"

#include <algorithm>

namespace fairfs {

void KeepLargestSources(std::vector<SourceLoad>& sources, size_t count) {
  count = std::min(count, sources.size());
  const auto get_rank = [](const SourceLoad& source) {
    return std::tuple(source.request_count, source.id, source.job);
  };
  std::vector<SourceLoad> most_requested(count);
  std::ranges::partial_sort_copy(sources, most_requested, std::greater(), get_rank, get_rank);
  const auto end = sources.begin() + static_cast<ptrdiff_t>(count);
  std::ranges::partial_sort(sources, end, std::greater(), [&](const SourceLoad& source) {
    return std::pair(source.bytes, get_rank(source));
  });
  sources.resize(count);
  for (const SourceLoad& source : most_requested) {
    if (std::ranges::count(sources, get_rank(source), get_rank) == 0) sources.push_back(source);
  }
}

}  // namespace fairfs
