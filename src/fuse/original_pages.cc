#include "fuse/original_pages.h"

#include <algorithm>
#include <utility>

namespace fairfs {
namespace {

constexpr uint64_t kPageOverheadBytes = 112;
constexpr size_t kMaxDroppedRangeCount = 1024;

void AppendExtent(const WriteExtent& extent, size_t max_gap, std::vector<WriteExtent>& extents) {
  if (extents.empty() || extent.offset - extents.back().offset - extents.back().data.size() >= max_gap)
    return extents.push_back(extent);
  WriteExtent& last = extents.back();
  last.data = {last.data.data(), extent.offset + extent.data.size() - last.offset};
}

}  // namespace

void OriginalPages::StoreBytes(uint64_t page_index, Page& page, std::string_view bytes) {
  page.version_limit = nullptr;
  unversioned_.Insert({page_index * page_size_, (page_index + 1) * page_size_});
  byte_count_ -= page.bytes.size();
  page.bytes = std::string(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
  byte_count_ += page.bytes.size();
}

void OriginalPages::RecordRead(uint64_t offset, std::string_view data, size_t length) {
  for (size_t position = 0; position < length; position += page_size_) {
    const auto [entry, is_new] = pages_.try_emplace((offset + position) / page_size_);
    if (is_new) byte_count_ += kPageOverheadBytes;
    RecordDrop(entry->first, std::exchange(entry->second.write_back_time, std::nullopt));
    entry->second.kernel_end = SIZE_MAX;
    StoreBytes(entry->first, entry->second, data.substr(std::min(position, data.size()), page_size_));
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
      StoreBytes(page->first, page->second, bytes.replace(offset % page_size_, part.size(), part));
    }
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

std::optional<std::string> OriginalPages::FindBytes(ByteRange range) const {
  const auto page = pages_.find(range.begin / page_size_);
  if (page == pages_.end()) return std::nullopt;
  std::string bytes = page->second.bytes;
  bytes.resize(page_size_);
  return bytes.substr(range.begin % page_size_, range.end - range.begin);
}

std::vector<ByteRange> OriginalPages::TakeUnversionedRanges() {
  std::vector<ByteRange> ranges;
  for (const auto& [begin, end] : unversioned_.ranges()) ranges.push_back({begin, end});
  unversioned_ = {};
  return ranges;
}

void OriginalPages::RecordVersionLimit(const VersionLimit& limit) {
  const auto shared_limit = std::make_shared<const VersionLimit>(limit);
  for (auto page = pages_.lower_bound(limit.range.begin / page_size_);
       page != pages_.end() && page->first * page_size_ < limit.range.end; ++page) {
    if (!unversioned_.Overlaps({page->first * page_size_, (page->first + 1) * page_size_}))
      page->second.version_limit = shared_limit;
  }
}

std::optional<VersionLimit> OriginalPages::FindVersionLimit(uint64_t offset) const {
  const auto page = pages_.find(offset / page_size_);
  if (page == pages_.end() || !page->second.version_limit) return std::nullopt;
  return *page->second.version_limit;
}

void OriginalPages::RecordWriteBackTime(ByteRange range, TimePoint time) {
  for (uint64_t index = range.begin / page_size_; index * page_size_ < range.end; ++index) {
    const auto page = pages_.find(index);
    page == pages_.end() ? RecordDrop(index, time) : void(page->second.write_back_time = time);
  }
}

void OriginalPages::RecordDrop(uint64_t page_index, std::optional<TimePoint> write_back_time) {
  if (!write_back_time) return;
  const ByteRange range{page_index * page_size_, (page_index + 1) * page_size_};
  if (!dropped_ranges_.empty() && dropped_ranges_.back().range.end == range.begin &&
      dropped_ranges_.back().write_back_time == *write_back_time) {
    dropped_ranges_.back().range.end = range.end;
    return;
  }
  dropped_ranges_.push_back({range, *write_back_time});
  if (dropped_ranges_.size() <= kMaxDroppedRangeCount) return;
  dropped_ranges_[1] = {{0, UINT64_MAX},
                        std::max(dropped_ranges_[0].write_back_time, dropped_ranges_[1].write_back_time)};
  dropped_ranges_.pop_front();
}

std::vector<ByteRange> OriginalPages::ListWriteBacksSince(TimePoint time, ByteRange range) const {
  std::vector<ByteRange> parts;
  for (auto page = pages_.lower_bound(range.begin / page_size_);
       page != pages_.end() && page->first * page_size_ < range.end; ++page) {
    if (page->second.write_back_time < time) continue;
    const ByteRange part = Intersect(range, {page->first * page_size_, (page->first + 1) * page_size_});
    if (parts.empty() || parts.back().end != part.begin) parts.push_back(part);
    parts.back().end = part.end;
  }
  return parts;
}

bool OriginalPages::MayHaveDroppedPages(TimePoint time, ByteRange range) const {
  return std::ranges::any_of(dropped_ranges_, [&](const DroppedRange& dropped) {
    return dropped.write_back_time >= time && DoOverlap(range, dropped.range);
  });
}

void OriginalPages::VisitPages(absl::FunctionRef<void(uint64_t, const std::string&)> visit) const {
  for (const auto& [index, page] : pages_) visit(index * page_size_, page.bytes);
}

void OriginalPages::Forget(ByteRange range) {
  unversioned_.Erase(range);
  auto page = pages_.lower_bound(range.begin / page_size_);
  while (page != pages_.end() && page->first * page_size_ < range.end) {
    byte_count_ -= page->second.bytes.size() + kPageOverheadBytes;
    RecordDrop(page->first, page->second.write_back_time);
    page = pages_.erase(page);
  }
}

std::vector<WriteExtent> JoinExtents(std::span<const WriteExtent> extents, size_t max_gap) {
  std::vector<WriteExtent> joined;
  for (const WriteExtent& extent : extents) AppendExtent(extent, max_gap, joined);
  return joined;
}

}  // namespace fairfs
