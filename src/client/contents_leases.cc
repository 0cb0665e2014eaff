#include "client/contents_leases.h"

namespace fairfs {

ContentsLeases::Lease::Lease(ContentsLeases& owner, std::shared_ptr<FileHandle> file, Task on_end)
    : owner_(owner),
      owner_token_(owner.lifetime_.GetToken()),
      file_(std::move(file)),
      on_end_(std::move(on_end)) {
  FAIRFS_CHECK(owner_.leases_.emplace(FileId{file_->GetAttributes().inode}, this).second);
}

ContentsLeases::Lease::~Lease() {
  if (owner_token_.expired()) return;
  if (on_end_) owner_.leases_.erase(FileId{file_->GetAttributes().inode});
  owner_.CloseFile(*file_);
}

ContentsLeases::ContentsLeases(Executor& executor, Transport& transport, ClientCoreOptions options,
                               ClusterMapCache& map_cache)
    : executor_(executor), transport_(transport), options_(std::move(options)) {
  options_.saved_session.reset();  // `core_` has a session of its own.
  options_.parent_map_cache = &map_cache;
}

void ContentsLeases::Acquire(const RequestContext& caller, FileId file, Task on_end,
                             Callback<std::unique_ptr<Lease>> done) {
  if (leases_.contains(file) || !requested_files_.insert(file).second) {
    return executor_.Post([file, done = std::move(done)]() mutable {
      done(MakeError(ErrorCode::kWouldBlock, "the lease of file {} is in use", file));
    });
  }
  if (core_) {
    core_->GetLeaseClient().AddUser();
  } else {
    core_ = std::make_unique<ClientCore>(executor_, transport_, options_);
    core_->GetLeaseClient().StartCaching(*this);
  }
  auto handle_open = [this, file, on_end = std::move(on_end),
                      done = std::move(done)](Result<std::shared_ptr<FileHandle>> opened) mutable {
    requested_files_.erase(file);
    if (!opened) {
      core_->GetLeaseClient().RemoveUser();
      return done(ForwardError(opened));
    }
    if ((*opened)->GetContentsGrantNumber() != 0 && (*opened)->GetAttributes().is_size_exact)
      return done(std::make_unique<Lease>(*this, std::move(*opened), std::move(on_end)));
    CloseFile(**opened);
    done(MakeError(ErrorCode::kWouldBlock, "file {} has a writer", file));
  };
  core_->GetLeaseClient().WaitForRegistration(
      [this, request = OpenRequest{caller, {.base = file}}, handle_open = std::move(handle_open)]() mutable {
        core_->Open(request, /*write_behind_bytes=*/0, {kLeaderUnreachableTime}, std::move(handle_open));
      });
}

void ContentsLeases::CloseFile(FileHandle& file) {
  LeaseClient& client = core_->GetLeaseClient();
  client.Release({FileId{file.GetAttributes().inode}, LeaseKind::kContents, file.GetContentsGrantNumber()});
  client.RemoveUser();
  file.Close({kNoTimeout}, [](const Result<void>&) {});
}

void ContentsLeases::Close(const CallOptions& options, Task done) {
  if (!core_) return done();
  HandleExpiry([] {});
  core_->CloseSession(options, [done = std::move(done)](const Result<void>&) mutable { done(); });
}

void ContentsLeases::EndLease(FileId file) {
  const auto node = leases_.extract(file);
  if (!node.empty()) std::exchange(node.mapped()->on_end_, nullptr)();
}

void ContentsLeases::HandleNotice(const LeaseNotice& notice, NoticeCallback done) {
  EndLease(notice.file);
  done(/*is_retained=*/false);
}

void ContentsLeases::HandleExpiry(Task done) {
  while (!leases_.empty()) EndLease(leases_.begin()->first);
  done();
}

}  // namespace fairfs
