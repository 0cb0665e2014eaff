#include "fuse/directory_read_ahead.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

namespace fairfs {
namespace {

constexpr size_t kMaxStride = 8;
constexpr size_t kMinRunLength = 3;
constexpr size_t kMaxFileCount = 16;  // Ahead of one thread.
constexpr Duration kReaderPeriod = 5s;
constexpr Duration kOpenTimeout = 5s;

const std::vector<uint32_t>& GetNameOrder(CachedInode& directory) {
  std::vector<uint32_t>& order = directory.name_order;
  if (order.size() == directory.listing.size()) return order;
  order.resize(directory.listing.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {},
                    [&](uint32_t index) -> std::string_view { return directory.listing[index].name; });
  return order;
}

}  // namespace

DirectoryReadAhead::DirectoryReadAhead(Executor& executor, ClientCore& client, MetadataCache& metadata,
                                       MountReadCache& data)
    : client_(client), metadata_(metadata), data_(data) {
  executor.SchedulePeriodically(kReaderPeriod, [this] { readers_[1] = std::exchange(readers_[0], {}); });
}

std::pair<size_t, size_t> DirectoryReadAhead::Run::Advance(size_t new_index) {
  const size_t new_stride = new_index - std::exchange(index, new_index);
  if (std::exchange(stride, new_stride) != new_stride) length = end_index = 0;
  if (stride == 0 || stride > kMaxStride || ++length < kMinRunLength) return {};
  const size_t file_count = std::min(length, kMaxFileCount);
  const size_t begin_index = std::max(end_index, index + stride);
  // Half of the window is fetched at once, so that those opens share one commit.
  if (begin_index > index + (file_count / 2 + 1) * stride) return {};
  end_index = index + (file_count + 1) * stride;
  return {begin_index, end_index};
}

void DirectoryReadAhead::RecordOpen(uint32_t thread_id, const PathReference& name, const OpenRequest& open) {
  const std::shared_ptr<CachedInode> directory = metadata_.Find(name.base);
  if (!directory || !directory->is_listing_complete) return;
  if (auto node = readers_[1].extract(thread_id)) readers_[0].insert(std::move(node));
  Reader& reader = readers_[0][thread_id];
  const FileId previous_file = std::exchange(reader.file, open.path.base);
  if (previous_file == reader.file) return;
  if (reader.directory != name.base || data_.IsUnread(previous_file)) reader = {name.base, reader.file};

  const std::vector<ListedName>& listing = directory->listing;
  const std::vector<uint32_t>& order = GetNameOrder(*directory);
  const auto position =
      std::ranges::lower_bound(order, std::string_view(name.path), {},
                               [&](uint32_t index) -> std::string_view { return listing[index].name; });
  if (position == order.end()) return;
  absl::flat_hash_set<FileId> files;
  const auto advance = [&](Run& run, size_t new_index, auto get_listing_index) {
    const auto [begin, end] = run.Advance(new_index);
    for (size_t index = begin; index < std::min(end, listing.size()); index += run.stride) {
      const FileId file = listing[get_listing_index(index)].file;
      if (files.insert(file).second) FetchFile(file, open);
    }
  };
  advance(reader.name_run, position - order.begin(), [&](size_t index) { return order[index]; });
  advance(reader.listing_run, *position, std::identity());
}

void DirectoryReadAhead::FetchFile(FileId file, OpenRequest open) {
  const std::shared_ptr<CachedInode> inode = metadata_.Find(file);
  if (!inode || inode->attributes.type != FileType::kRegular || !inode->attributes.is_size_exact ||
      !data_.MayPrefetch(file, inode->attributes.size)) {
    return;
  }
  open.path = {file};
  client_.Open(open, /*write_behind_bytes=*/0, {kOpenTimeout},
               [this, file, open,
                erasure_count = data_.GetErasureCount(file)](Result<std::shared_ptr<FileHandle>> opened) {
                 if (!opened) return;
                 const std::shared_ptr<FileHandle> handle = data_.CloseWithLastOwner(std::move(*opened));
                 // Without the inode's lease, no notice would tell of a removal.
                 if (!metadata_.Find(file) || !data_.MayPrefetch(file, handle->GetAttributes().size)) return;
                 data_.Insert(open, erasure_count, handle);
                 data_.Prefetch(*handle);
               });
}

}  // namespace fairfs
