// A host whose KernelFile keeps a model of the kernel's page cache coherent.
#pragma once

#include <list>
#include <map>

#include "fuse/kernel_file.h"
#include "simulation/simulated_host.h"

namespace fairfs {

// Models one inode: its size, its pages and their locks. Each call takes effect after a random delay.
class ModelKernel final : public KernelControl {
 public:
  // Gets the page and the kernel's size at one instant, and returns whether it has stored to the page.
  using PageAccess = std::function<bool(std::string& page, uint64_t size)>;

  // `waits_for_write_backs` is false for a kernel whose invalidation skips those that have already begun.
  ModelKernel(Executor& executor, bool waits_for_write_backs)
      : executor_(executor), waits_for_write_backs_(waits_for_write_backs) {}

  void Attach(std::shared_ptr<KernelFile> file, uint64_t size);
  uint64_t size() const { return size_; }

  // Acts as a load, a store or a splice. `access` gets an empty page past the size, and after a failed read.
  void AccessPage(uint64_t index, PageAccess access);
  // Acts as write().
  void Write(uint64_t offset, std::string data, Task done);
  // Acts as write() with O_APPEND. `done` receives the offset at which the data ends.
  void Append(std::string data, std::function<void(uint64_t)> done);
  // Acts as a getattr that is answered now. The result applies the size, unless the kernel discards the
  // reply.
  Task BeginStat(const FileAttributes& attributes);
  void WriteBackDirtyPages();
  bool HasUnwrittenStores() const;
  uint64_t failed_write_back_count() const { return failed_write_back_count_; }
  // The agent hides all pages and makes the size unbounded once the leases have ended.
  void SetExpiryTime(TimePoint time) { expiry_time_ = time; }
  void Expire();

  void InvalidatePages(FileId file, ByteRange range, Task done) override;
  void RaiseSize(FileId file, uint64_t size, Task done) override;
  void ProbeSize(FileId file, std::vector<uint32_t> thread_ids,
                 absl::AnyInvocable<void(int64_t)> done) override;
  void SetUnboundedSize(FileId file) override;
  void DiscardAttributeReplies(FileId) override { ++attribute_version_; }
  void WatchFile(FileId, std::optional<uint64_t>) override {}
  void WaitForQueuedWriteBacks(Task done) override;

 private:
  struct Page {
    std::string data;  // Empty until it has been read.
    bool is_locked = false;
    bool is_dirty = false;
  };

  void RunLater(Task task);
  // Runs `task` in a later task, once `condition` holds.
  void RunWhen(std::function<bool()> condition, Task task);
  void WakeWaiters();
  void WaitForUnlock(uint64_t index, Task task);
  void ReadPage(uint64_t index, PageAccess access, uint32_t attempt_count);
  void AccessPage(uint64_t index, PageAccess access, uint32_t attempt_count);
  void ApplyWriteReply(uint64_t end);
  void WriteBack(uint64_t index);
  // Locks and removes the pages from `index` to `end_index` in turn.
  void RemovePages(uint64_t index, uint64_t end_index, bool writes_back, Task done);

  Executor& executor_;
  const bool waits_for_write_backs_;
  std::shared_ptr<KernelFile> file_;
  uint64_t size_ = 0;
  uint64_t attribute_version_ = 0;
  TimePoint expiry_time_ = TimePoint::max();
  std::map<uint64_t, Page> pages_;
  std::set<uint64_t> write_backs_;  // By page index.
  size_t queued_write_back_count_ = 0;
  uint64_t failed_write_back_count_ = 0;
  std::list<std::pair<std::function<bool()>, Task>> waiters_;
};

class SimulatedMount final : public SimulatedHost, private LeaseCache {
 public:
  // Opens `path` when it starts.
  SimulatedMount(SimulationContext& context, std::string name, std::string path, bool is_writable)
      : SimulatedHost(context, std::move(name)), path_(std::move(path)), is_writable_(is_writable) {}
  ~SimulatedMount() override { Kill(); }

  // Call before Start. The first descriptor then has O_WRONLY and O_APPEND.
  void SetAppendOnly() { is_append_only_ = true; }
  // Opens a further descriptor with O_RDONLY, and runs `done` when open() returns. With `is_create`, the
  // kernel sends a create request, whose reply cannot wait.
  void OpenReader(bool is_create, Task done);

  bool IsOpen() const { return file_ != nullptr; }
  bool is_writable() const { return is_writable_; }
  ModelKernel& kernel() { return *kernel_; }
  LeaseClient& leases() { return core_->GetLeaseClient(); }
  KernelFile& file() { return *file_; }
  FileHandle& handle() { return *file_->handles().front()->file; }
  using SimulatedHost::executor;

 private:
  void StartComponents() override;
  void DestroyComponents() override;
  void OpenHandle(bool is_writable, bool is_appending, bool is_create, Task done);

  void HandleNotice(const LeaseNotice& notice, NoticeCallback done) override;
  void HandleRenewal(TimePoint expiry_time) override { kernel_->SetExpiryTime(expiry_time); }
  void HandleExpiry(Task done) override;

  const std::string path_;
  const bool is_writable_;
  bool is_append_only_ = false;
  std::optional<ClientCore> core_;
  std::optional<MountReadCache> read_cache_;
  std::optional<ModelKernel> kernel_;
  std::optional<KernelFileContext> file_context_;
  std::shared_ptr<KernelFile> file_;
};

}  // namespace fairfs
