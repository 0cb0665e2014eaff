#include "fuse/open_file_table.h"

#include <algorithm>

namespace fairfs {

MountFile* OpenFileTable::Find(FileId file) {
  const auto entry = files_.find(file);
  return entry == files_.end() ? nullptr : &entry->second;
}

NodeId OpenFileTable::GetNodeId(FileId file, uint32_t process_id) {
  const MountFile* state = Find(file);
  if (state == nullptr) return file.value;
  if (!state->IsGrowingInParallel() && !state->aliased_processes.contains(process_id)) {
    return state->mapped_node.value_or(file.value);
  }
  // Two processes that get the same alias only share a lock.
  return file.value | uint64_t{1 + process_id % UINT16_MAX} << kAliasShift;
}

bool OpenFileTable::IsContended(FileId file, uint32_t process_id) {
  const MountFile* state = Find(file);
  if (!has_aliases_ || state == nullptr || process_id == 0 || state->mapped_node ||
      state->aliased_processes.contains(process_id)) {
    return false;
  }
  return std::ranges::any_of(state->handles, [&](const auto& handle) {
    return handle->is_writable && handle->process_id != process_id;
  });
}

std::shared_ptr<MountHandle> OpenFileTable::AddHandle(MountHandle handle) {
  MountFile& state = files_[GetFileId(handle.node)];
  return state.handles.emplace_back(std::make_shared<MountHandle>(std::move(handle)));
}

std::shared_ptr<MountHandle> OpenFileTable::ShareHandle(const MountHandle& handle) {
  return *std::ranges::find(files_.at(GetFileId(handle.node)).handles, &handle,
                            &std::shared_ptr<MountHandle>::get);
}

void OpenFileTable::RemoveHandle(const MountHandle& handle) {
  const auto entry = files_.find(GetFileId(handle.node));
  std::erase_if(entry->second.handles, [&](const auto& other) { return other.get() == &handle; });
  if (entry->second.handles.empty()) files_.erase(entry);
}

void OpenFileTable::RecordSize(const FileAttributes& attributes) {
  if (MountFile* state = Find(FileId{attributes.inode})) state->reported_size = attributes.size;
}

void OpenFileTable::RecordWrite(MountHandle& handle, uint64_t end) {
  handle.is_dirty = true;
  MountFile& state = files_.at(GetFileId(handle.node));
  if (state.reported_size) state.reported_size = std::max(*state.reported_size, end);
  if (end <= std::max(state.write_end, handle.file->GetAttributes().size)) return;
  state.write_end = end;
  ++state.extending_write_count;
}

bool OpenFileTable::RecordMapping(const MountHandle& handle) {
  if (!handle.is_writable) return true;
  MountFile& state = files_.at(GetFileId(handle.node));
  if (!state.mapped_node) state.mapped_node = handle.node;
  return state.mapped_node == handle.node;
}

}  // namespace fairfs
