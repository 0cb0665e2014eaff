// Passes the open files of a mount through a restart.
#include <unistd.h>

#include "fuse/open_file_table.h"

namespace fairfs {

void OpenFileTable::Save(SavedMount& saved) const {
  saved.probe_directory = control_.probe_directory();
  saved.last_handle_number = last_handle_number_;
  for (const auto& [id, error] : unreported_errors_) saved.unreported_errors.push_back(error);
  absl::flat_hash_set<HandleId> saved_ids;
  for (const auto& [id, file] : files_) {
    SavedFile& saved_file = saved.files.emplace_back(file.kernel->Save());
    saved_file.follows_capability_removal = file.follows_capability_removal;
    for (const std::shared_ptr<MountHandle>& handle : file.kernel->handles()) {
      SavedHandle saved_handle = handle->file->Save();
      SavedDescriptor descriptor{
          .number = handle->number,
          .handle = saved_handle.id,
          .is_readable = handle->is_readable,
          .is_writable = handle->is_writable,
          .is_appending = handle->is_appending,
          .has_read_pages = handle->has_read_pages,
          .sync_error = handle->sync_error ? handle->sync_error : handle->file->GetBufferedWriteError(),
          .is_executing = handle->is_executing,
          .may_lock_untraced = handle->may_lock_untraced,
          .opener_process_id = handle->opener_process_id,
          .has_saved_locks = true,
          .may_share_pages = handle->may_share_pages,
          .copy_limits = handle->copy_limits,
          .uses_generic_io = handle->uses_generic_io,
          .opener_thread_id = handle->opener.first,
          .has_hidden_write_flags = handle->has_hidden_write_flags,
          .append_end = handle->append_end,
          .is_write_behind_adopted = handle->is_write_behind_adopted};
      std::ranges::copy(handle->file->GetDependentUids(), std::back_inserter(descriptor.dependent_uids));
      for (const auto& [owner, setter] : file.lock_owners) {
        if (setter == handle.get()) descriptor.lock_owners.push_back({owner.first, owner.second});
      }
      saved_file.descriptors.push_back(std::move(descriptor));
      if (saved_ids.insert(saved_handle.id).second) saved.handles.push_back(std::move(saved_handle));
    }
    const OriginalPages& pages = file.kernel->pages().originals();
    pages.VisitPages([&, id = id](uint64_t offset, const std::string& bytes) {
      saved.pages.push_back({id, offset, bytes});
      if (const std::optional<VersionLimit> limit = pages.FindVersionLimit(offset))
        saved.version_limits.push_back({id,
                                        {offset, offset + getpagesize()},
                                        limit->generation,
                                        limit->group,
                                        limit->version,
                                        limit->zero_truncation_count});
    });
  }
}

void OpenFileTable::Restore(const SavedMount& saved) {
  timeouts_.InheritTimeouts();
  sizes_.InheritInodes();
  UnregisterAllMappers(agent_.device());
  control_.set_probe_directory(saved.probe_directory);
  last_handle_number_ = saved.last_handle_number;
  for (const UnreportedError& error : saved.unreported_errors) unreported_errors_.emplace(error.file, error);
  absl::flat_hash_map<HandleId, std::pair<std::shared_ptr<FileHandle>, const SavedHandle*>> restored;
  for (const SavedHandle& handle : saved.handles) {
    restored[handle.id] = {context_.read_cache.CloseWithLastOwner(context_.client.RestoreHandle(handle)),
                           &handle};
  }
  for (const SavedFile& saved_file : saved.files) {
    const FileId id{saved_file.attributes.inode};
    MountFile& file = files_[id];
    file.follows_capability_removal = saved_file.follows_capability_removal;
    std::vector<std::shared_ptr<MountHandle>> handles;
    for (const SavedDescriptor& descriptor : saved_file.descriptors) {
      const auto handle = handles.emplace_back(std::make_shared<MountHandle>());
      handles_[handle->number = descriptor.number] = handle;
      handle->id = id;
      const auto& [restored_file, saved_handle] = restored.at(descriptor.handle);
      handle->file = restored_file;
      handle->has_write_behind = saved_handle->write_behind_bytes != 0;
      handle->is_write_behind_adopted = descriptor.is_write_behind_adopted;
      handle->opener = {descriptor.opener_thread_id, saved_handle->caller.credentials.uid};
      handle->has_hidden_write_flags = descriptor.has_hidden_write_flags;
      handle->append_end = descriptor.append_end;
      handle->is_readable = descriptor.is_readable;
      handle->is_writable = descriptor.is_writable;
      handle->is_appending = descriptor.is_appending;
      handle->is_executing = descriptor.is_executing;
      handle->may_lock_untraced = descriptor.may_lock_untraced;
      handle->has_read_pages = descriptor.has_read_pages;
      handle->may_share_pages = descriptor.may_share_pages;
      handle->uses_generic_io = descriptor.uses_generic_io;
      handle->copy_limits = descriptor.copy_limits;
      handle->sync_error = descriptor.sync_error;
      handle->opener_process_id = descriptor.opener_process_id;
      for (const uint32_t uid : descriptor.dependent_uids) handle->file->AddDependentUid(uid);
      for (const SavedLockOwner& owner : descriptor.lock_owners) {
        file.lock_owners[{owner.kind, owner.owner}] = handle.get();
        if (!descriptor.has_saved_locks) handle->file->RecoverLocks(owner.kind, owner.owner);
      }
    }
    file.kernel = std::make_shared<KernelFile>(context_, saved_file.attributes, ReportedSize());
    file.kernel->Restore(saved_file, std::move(handles));
    if (saved_file.page_end != 0) RegisterMappers(id, /*thread_id=*/0);
  }
  // A held read may have a buffer whose pages were dropped before the restart.
  if (!saved.held_requests.empty()) context_.mapped_invalidation_time = context_.executor.GetTime();
  for (const SavedPage& page : saved.pages)
    files_.at(page.file).kernel->pages().originals().RecordRead(page.offset, page.bytes, getpagesize());
  for (const SavedVersionLimit& limit : saved.version_limits) {
    OriginalPages& pages = files_.at(limit.file).kernel->pages().originals();
    pages.TakeUnversionedRanges();
    pages.RecordVersionLimit(
        {limit.range, limit.generation, limit.group, limit.version, limit.zero_truncation_count});
  }
}

}  // namespace fairfs
