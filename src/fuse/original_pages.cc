#include "fuse/original_pages.h"

#include <algorithm>

namespace fairfs {
namespace {

constexpr uint64_t kPageOverheadBytes = 96;

void AppendExtent(const WriteExtent& extent, size_t max_gap, std::vector<WriteExtent>& extents) {
  if (extents.empty() || extent.offset - extents.back().offset - extents.back().data.size() >= max_gap)
    return extents.push_back(extent);
  WriteExtent& last = extents.back();
  last.data = {last.data.data(), extent.offset + extent.data.size() - last.offset};
}

}  // namespace

void OriginalPages::StoreBytes(Page& page, std::string_view bytes) {
  byte_count_ -= page.bytes.size();
  page.bytes = std::string(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
  byte_count_ += page.bytes.size();
}

void OriginalPages::RecordRead(uint64_t offset, std::string_view data, size_t length) {
  ++version_;
  for (size_t position = 0; position < length; position += page_size_) {
    const auto [entry, is_new] = pages_.try_emplace((offset + position) / page_size_);
    if (is_new) byte_count_ += kPageOverheadBytes;
    entry->second.version = version_;
    entry->second.kernel_end = SIZE_MAX;
    StoreBytes(entry->second, data.substr(std::min(position, data.size()), page_size_));
  }
}

std::vector<WriteExtent> OriginalPages::FindChanges(uint64_t offset, std::string_view data) const {
  std::vector<WriteExtent> changes;
  for (size_t position = 0; position < data.size();) {
    const auto page = pages_.find((offset + position) / page_size_);
    for (size_t index = (offset + position) % page_size_; index < page_size_ && position < data.size();
         ++index, ++position) {
      if (page != pages_.end() && index >= page->second.kernel_end && data[position] == '\0') continue;
      if (page == pages_.end() ||
          data[position] != (index < page->second.bytes.size() ? page->second.bytes[index] : '\0')) {
        AppendExtent({offset + position, {&data[position], 1}}, 1, changes);
      }
    }
  }
  return changes;
}

bool OriginalPages::RecordKernelEnd(uint64_t end) {
  const auto page = pages_.find(end / page_size_);
  if (end % page_size_ == 0 || page == pages_.end() || page->second.bytes.size() <= end % page_size_)
    return false;
  page->second.kernel_end = std::min<size_t>(page->second.kernel_end, end % page_size_);
  return true;
}

void OriginalPages::RecordWriteBack(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const std::string_view part = data.substr(0, page_size_ - offset % page_size_);
    if (const auto page = pages_.find(offset / page_size_); page != pages_.end()) {
      std::string bytes = page->second.bytes;
      bytes.resize(page_size_);
      StoreBytes(page->second, bytes.replace(offset % page_size_, part.size(), part));
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

bool OriginalPages::HasPagesOfVersion(ByteRange range, uint64_t version) const {
  for (uint64_t index = range.begin / page_size_; index * page_size_ < range.end; ++index) {
    const auto page = pages_.find(index);
    if (page == pages_.end() || page->second.version > version) return false;
  }
  return true;
}

void OriginalPages::VisitPages(absl::FunctionRef<void(uint64_t, const std::string&)> visit) const {
  for (const auto& [index, page] : pages_) visit(index * page_size_, page.bytes);
}

void OriginalPages::Forget(ByteRange range) {
  auto page = pages_.lower_bound(range.begin / page_size_);
  while (page != pages_.end() && page->first * page_size_ < range.end) {
    byte_count_ -= page->second.bytes.size() + kPageOverheadBytes;
    page = pages_.erase(page);
  }
}

std::vector<WriteExtent> JoinExtents(std::span<const WriteExtent> extents, size_t max_gap) {
  std::vector<WriteExtent> joined;
  for (const WriteExtent& extent : extents) AppendExtent(extent, max_gap, joined);
  return joined;
}

}  // namespace fairfs
