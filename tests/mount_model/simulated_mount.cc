#include "mount_model/simulated_mount.h"

#include <unistd.h>

#include "fuse/page_write_back.h"

namespace fairfs {
namespace {

constexpr uint32_t kThreadId = INT32_MAX;  // No real thread has it.
constexpr Duration kMaxKernelDelay = 600us;

uint64_t GetPageSize() { return getpagesize(); }

CallOptions MakeOptions() { return {kNoTimeout, std::make_shared<CancellationToken>()}; }

}  // namespace

void ModelKernel::Attach(std::shared_ptr<KernelFile> file, uint64_t size) {
  file_ = std::move(file);
  size_ = size;
}

void ModelKernel::RunLater(Task task) {
  executor_.ScheduleAfter(Duration(executor_.GenerateRandom() % kMaxKernelDelay.count()),
                          [this, task = std::move(task)]() mutable {
                            task();
                            WakeWaiters();
                          });
}

void ModelKernel::RunWhen(std::function<bool()> condition, Task task) {
  RunLater([this, condition = std::move(condition), task = std::move(task)]() mutable {
    condition() ? task() : void(waiters_.emplace_back(std::move(condition), std::move(task)));
  });
}

void ModelKernel::WakeWaiters() {
  std::erase_if(waiters_, [this](auto& waiter) {
    if (!waiter.first()) return false;
    RunWhen(std::move(waiter.first), std::move(waiter.second));
    return true;
  });
}

void ModelKernel::WaitForUnlock(uint64_t index, Task task) {
  RunWhen([this, index] { return !pages_.contains(index) || !pages_[index].is_locked; }, std::move(task));
}

void ModelKernel::AccessPage(uint64_t index, PageAccess access) { AccessPage(index, std::move(access), 0); }

void ModelKernel::AccessPage(uint64_t index, PageAccess access, uint32_t attempt_count) {
  const auto is_accessible = [this, index] {
    return executor_.GetTime() < expiry_time_ && !write_backs_.contains(index) &&
           (!pages_.contains(index) || !pages_[index].is_locked);
  };
  RunWhen(is_accessible, [=, this] {
    // The kernel repeats a failed read-ahead once.
    if (std::string no_page; index * GetPageSize() >= size_ || attempt_count == 2)
      return void(access(no_page, size_));
    if (!pages_.contains(index)) return ReadPage(index, access, attempt_count);
    pages_[index].is_dirty |= access(pages_[index].data, size_);
  });
}

void ModelKernel::ReadPage(uint64_t index, PageAccess access, uint32_t attempt_count) {
  pages_[index].is_locked = true;
  const uint64_t offset = index * GetPageSize();
  auto finish = [=, this, version = attribute_version_](const Result<Buffer>& data) {
    if (data) {
      pages_[index] = {std::string(data->view()).append(GetPageSize() - data->size(), '\0')};
      if (data->size() < GetPageSize() && version == attribute_version_)
        size_ = std::min(size_, offset + data->size());
    } else {
      pages_.erase(index);
    }
    AccessPage(index, access, data ? 0 : attempt_count + 1);
  };
  RunLater([=, this] {
    file_->ReadPages(*file_->handles().back(), kThreadId, offset, GetPageSize(), MakeOptions(), finish);
  });
}

void ModelKernel::Write(uint64_t offset, std::string data, Task done) {
  const auto bytes = std::make_shared<std::string>(std::move(data));
  Task reply = [this, end = offset + bytes->size(), done = std::move(done)]() mutable {
    ApplyWriteReply(end);
    done();
  };
  file_->BeginWrite(
      kThreadId, offset, bytes->size(), /*is_append=*/false,
      [this, bytes, reply = std::move(reply)](const KernelFile::Write& write) mutable {
        file_->handles().front()->file->Write(
            write.offset, *bytes, MakeOptions(),
            [this, bytes, write, reply = std::move(reply)](const Result<void>& written) mutable {
              FAIRFS_CHECK(written.has_value());
              file_->EndWrite(write, ByteRange{write.offset, write.end}, std::move(reply));
            });
      });
}

void ModelKernel::Append(std::string data, std::function<void(uint64_t)> done) {
  const auto bytes = std::make_shared<std::string>(std::move(data));
  file_->BeginWrite(
      kThreadId, size_, bytes->size(), /*is_append=*/true, [=, this](const KernelFile::Write& write) {
        file_->handles().front()->file->Append(*bytes, MakeOptions(), [=, this](Result<uint64_t> offset) {
          const ByteRange written{offset.value(), offset.value() + bytes->size()};
          file_->EndWrite(write, written, [=, this] {
            ApplyWriteReply(write.end);
            done(written.end);
          });
        });
      });
}

Task ModelKernel::BeginStat(const FileAttributes& attributes) {
  const uint64_t version = attribute_version_;
  return [this, version, size = file_->AdjustAttributes(kThreadId, attributes).size] {
    if (version != attribute_version_) return;
    ++attribute_version_;
    size_ = size;
  };
}

void ModelKernel::ApplyWriteReply(uint64_t end) {
  ++attribute_version_;
  size_ = std::max(size_, end);
}

void ModelKernel::WriteBack(uint64_t index) {
  Page& page = pages_[index];
  const uint64_t offset = index * GetPageSize();
  if (!std::exchange(page.is_dirty, false) || offset >= size_) return;
  const auto data = std::make_shared<std::string>(page.data.substr(0, size_ - offset));
  std::fill(page.data.begin() + std::ssize(*data), page.data.end(), '\0');
  write_backs_.insert(index);
  ++queued_write_back_count_;
  RunLater([=, this] {
    --queued_write_back_count_;
    const auto write_back = std::make_shared<PageWriteBack>(file_, offset, Buffer::CopyFrom(*data));
    write_back->Send(file_->handles().front()->file, /*is_fencing_lock=*/nullptr, MakeOptions(),
                     [=, this](const Result<void>& written) {
                       if (!written) ++failed_write_back_count_;
                       write_backs_.erase(index);
                       WakeWaiters();
                       write_back->End(written.has_value());
                     });
  });
}

void ModelKernel::WriteBackDirtyPages() {
  for (auto& [index, page] : pages_) {
    if (!page.is_locked) WriteBack(index);
  }
}

bool ModelKernel::HasUnwrittenStores() const {
  return !write_backs_.empty() ||
         std::ranges::any_of(pages_, [](auto& entry) { return entry.second.is_dirty; });
}

void ModelKernel::RemovePages(uint64_t index, uint64_t end_index, bool writes_back, Task done) {
  const auto next = pages_.lower_bound(index);
  if (next == pages_.end() || next->first >= end_index) return RunLater(std::move(done));
  index = next->first;
  WaitForUnlock(index, [=, this, done = std::move(done)]() mutable {
    if (!pages_.contains(index)) return RemovePages(index + 1, end_index, writes_back, std::move(done));
    const bool must_wait = waits_for_write_backs_ || pages_[index].is_dirty;
    pages_[index].is_locked = true;
    if (writes_back) WriteBack(index);
    RunWhen([=, this] { return !must_wait || !write_backs_.contains(index); },
            [=, this, done = std::move(done)]() mutable {
              pages_.erase(index);
              RemovePages(index + 1, end_index, writes_back, std::move(done));
            });
  });
}

void ModelKernel::InvalidatePages(FileId, ByteRange range, Task done) {
  RunLater([this, range, done = std::move(done)]() mutable {
    ++attribute_version_;
    RemovePages(range.begin / GetPageSize(), range.end / GetPageSize(), /*writes_back=*/true,
                std::move(done));
  });
}

void ModelKernel::RaiseSize(FileId, uint64_t size, Task done) {
  RunLater([this, size, done = std::move(done)]() mutable {
    if (size > size_) ++attribute_version_;
    size_ = std::max(size_, size);
    WaitForUnlock((size - 1) / GetPageSize(), std::move(done));
  });
}

void ModelKernel::ProbeSize(FileId, std::vector<uint32_t>, absl::AnyInvocable<void(int64_t)> done) {
  Task finish = [this, done = std::move(done)]() mutable {
    RunLater([size = static_cast<int64_t>(size_), done = std::move(done)]() mutable { done(size); });
  };
  RunLater([this, finish = std::move(finish)]() mutable {
    const uint64_t version = attribute_version_;
    const uint64_t size = file_->AdjustAttributes(kThreadId, file_->attributes()).size;
    RunLater([=, this, finish = std::move(finish)]() mutable {
      if (version != attribute_version_ || size == size_) return finish();
      ++attribute_version_;
      const uint64_t end = std::min(size, std::exchange(size_, size));
      const uint64_t last_index = end / GetPageSize();
      Task remove = [=, this, finish = std::move(finish)]() mutable {
        RemovePages(DivideRoundingUp(end, GetPageSize()), UINT64_MAX, /*writes_back=*/false,
                    std::move(finish));
      };
      WaitForUnlock(last_index, [=, this, remove = std::move(remove)]() mutable {
        if (const auto page = pages_.find(last_index); page != pages_.end())
          page->second.data.replace(end % GetPageSize(), GetPageSize(), GetPageSize() - end % GetPageSize(),
                                    '\0');
        remove();
      });
    });
  });
}

void ModelKernel::SetUnboundedSize(FileId) {
  ++attribute_version_;
  size_ = kUnboundedSize;
}

void ModelKernel::WaitForQueuedWriteBacks(Task done) {
  RunWhen([this] { return queued_write_back_count_ == 0; }, std::move(done));
}

void ModelKernel::Expire() {
  expiry_time_ = TimePoint::max();
  for (auto entry = pages_.begin(); entry != pages_.end();) {
    const uint64_t index = (entry++)->first;
    if (pages_[index].is_locked) continue;
    pages_[index].is_locked = true;
    WriteBack(index);
    RunWhen([=, this] { return !write_backs_.contains(index); }, [=, this] { pages_.erase(index); });
  }
  SetUnboundedSize({});
  WakeWaiters();
}

void SimulatedMount::StartComponents() {
  core_.emplace(executor(), transport(), ClientCoreOptions{context().metadata_addresses, kNoTimeout});
  read_cache_.emplace(executor(), core_->GetLeaseClient());
  read_cache_->SetOpenPredicate([](FileId) { return true; });
  kernel_.emplace(executor(), /*waits_for_write_backs=*/executor().GenerateRandom() % 2 == 0);
  file_context_.emplace(KernelFileContext{executor(), *core_, *kernel_, *read_cache_});
  core_->GetLeaseClient().StartCaching(*this);
  core_->GetLeaseClient().WaitForRegistration(
      [this] { OpenHandle(is_writable_, is_append_only_, /*is_create=*/false, [] {}); });
}

void SimulatedMount::OpenReader(bool is_create, Task done) {
  OpenHandle(/*is_writable=*/false, /*is_appending=*/false, is_create, std::move(done));
}

void SimulatedMount::OpenHandle(bool is_writable, bool is_appending, bool is_create, Task done) {
  core_->Open({.path = {.path = path_}, .is_writable = is_writable}, /*write_behind_bytes=*/0, {},
              [=, this, done = std::move(done)](Result<std::shared_ptr<FileHandle>> file) mutable {
                const FileAttributes& attributes = file.value()->GetAttributes();
                const auto handle = std::make_shared<MountHandle>();
                handle->id = FileId{attributes.inode};
                handle->file = *file;
                handle->is_readable = !is_appending;
                handle->is_writable = is_writable;
                handle->is_appending = is_appending;
                if (!file_) {
                  file_ =
                      std::make_shared<KernelFile>(*file_context_, attributes, ReportedSize{attributes.size});
                  kernel_->Attach(file_, attributes.size);
                }
                const uint64_t grant_number = handle->file->GetContentsGrantNumber();
                if (!is_create) return file_->AddHandle(handle, grant_number, std::move(done));
                file_->AddHandle(handle, grant_number, /*done=*/nullptr);
                kernel_->BeginStat(attributes)();
                done();
              });
}

void SimulatedMount::DestroyComponents() {
  file_.reset();
  kernel_.reset();
  core_.reset();
  read_cache_.reset();
}

void SimulatedMount::HandleNotice(const LeaseNotice& notice, NoticeCallback done) {
  file_ ? file_->HandleNotice(notice, std::move(done)) : done(false);
}

void SimulatedMount::HandleExpiry(Task done) {
  if (!file_) return done();
  file_->HandleExpiry([this, done = std::move(done)]() mutable {
    kernel_->Expire();
    file_->FinishExpiry(std::move(done));
  });
}

}  // namespace fairfs
