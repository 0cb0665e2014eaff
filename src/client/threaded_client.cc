// The public Client, which turns paths into metadata requests.
#include "client/threaded_client.h"

#include <algorithm>

#include "client/threaded_file.h"

namespace fairfs {
namespace {

LayoutPolicy ConvertToPolicy(const Layout& layout) {
  LayoutPolicy policy{layout.stripe_unit, layout.stripe_count};
  for (const uint32_t server : layout.servers) policy.servers.push_back(ServerId{server});
  return policy;
}

std::optional<TimeUpdate> ConvertToTimeUpdate(const std::optional<FileTime>& time) {
  return time ? std::optional(TimeUpdate{.time = *time}) : std::nullopt;
}

template <typename T>
Result<void> DropValue(const Result<T>& result) {
  return result ? Result<void>() : ForwardError(result);
}

class ThreadedClient final : public Client {
 public:
  explicit ThreadedClient(std::shared_ptr<ClientRuntime> runtime,
                          std::optional<FileId> directory = std::nullopt)
      : runtime_(std::move(runtime)), directory_(directory) {}

  ClientRuntime& runtime() { return *runtime_; }
  std::unique_ptr<Client> CreateRelativeClient(FileId directory) const {
    return std::make_unique<ThreadedClient>(runtime_, directory);
  }

  Result<std::unique_ptr<File>> Open(const std::string& path, const OpenOptions& open_options,
                                     const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Open(BuildOpenRequest(path, open_options), open_options.write_behind_bytes, options);
  }

  Result<std::unique_ptr<File>> Open(OpenRequest request, uint64_t write_behind_bytes,
                                     const CallOptions& options) {
    ClientThread& thread = SelectFileThread();
    return thread.Wait<std::unique_ptr<File>>([&](auto done) {
      StartOpen(runtime_, thread, std::move(request), write_behind_bytes, options, std::move(done));
    });
  }

  void OpenAsync(const std::string& path, const OpenOptions& open_options,
                 Completion<std::unique_ptr<File>> done, const CallOptions& options) override {
    ClientThread& thread = SelectFileThread();
    thread.StartAsync<std::unique_ptr<File>>(
        runtime_, std::move(done),
        [=, &thread, runtime = runtime_, checked = CheckPath(path),
         request = BuildOpenRequest(path, open_options)](auto finish) mutable {
          if (!checked) {
            runtime.reset();
            return thread.loop().Post(
                [checked, finish = std::move(finish)]() mutable { finish(ForwardError(checked)); });
          }
          StartOpen(std::move(runtime), thread, std::move(request), open_options.write_behind_bytes, options,
                    std::move(finish));
        });
  }

  Result<FileAttributes> Stat(const std::string& path, bool follow_symlink,
                              const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    ClientThread& thread = runtime_->SelectThread();
    return thread.Wait<FileAttributes>([&](auto done) {
      thread.core().Stat({runtime_->caller(), MakePath(path), follow_symlink}, options, std::move(done));
    });
  }

  Result<std::vector<DirectoryEntry>> List(const std::string& path, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return ListDirectory(*this, MakePath(path), options);
  }

  Result<void> MakeDirectory(const std::string& path, uint32_t mode, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(MakeNodeRequest{{}, MakePath(path), FileType::kDirectory, mode}, options);
  }

  Result<void> MakeSymlink(const std::string& target, const std::string& path,
                           const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(MakeNodeRequest{{}, MakePath(path), FileType::kSymlink, 0777, target}, options);
  }

  Result<std::string> ReadLink(const std::string& path, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    Result<ReadLinkReply> reply = runtime_->CallMetadata(ReadLinkRequest{.path = MakePath(path)}, options);
    if (!reply) return ForwardError(reply);
    return std::move(reply->target);
  }

  Result<void> Link(const std::string& source, const std::string& destination,
                    const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(source));
    FAIRFS_RETURN_IF_ERROR(CheckPath(destination));
    return Send(LinkRequest{{}, MakePath(source), MakePath(destination)}, options);
  }

  Result<void> Rename(const std::string& source, const std::string& destination, RenameMode mode,
                      const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(source));
    FAIRFS_RETURN_IF_ERROR(CheckPath(destination));
    return Send(RenameRequest{{}, MakePath(source), MakePath(destination), mode}, options);
  }

  Result<void> Unlink(const std::string& path, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(RemoveRequest{.path = MakePath(path)}, options);
  }

  Result<void> RemoveDirectory(const std::string& path, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(RemoveRequest{.path = MakePath(path), .is_directory = true}, options);
  }

  Result<void> Truncate(const std::string& path, uint64_t size, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    ClientThread& thread = runtime_->SelectThread();
    return DropValue(thread.Wait<FileAttributes>([&](auto done) {
      thread.core().Truncate(
          {.context = runtime_->caller(), .path = MakePath(path), .size = size, .checks_execution = true},
          options, std::move(done));
    }));
  }

  Result<void> SetAttributes(const std::string& path, const AttributeChanges& changes,
                             const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(SetAttributesRequest{.path = MakePath(path),
                                     .follow_symlink = true,
                                     .mode = changes.mode,
                                     .uid = changes.uid,
                                     .gid = changes.gid,
                                     .access_time = ConvertToTimeUpdate(changes.access_time),
                                     .modification_time = ConvertToTimeUpdate(changes.modification_time)},
                options);
  }

  Result<std::string> GetExtendedAttribute(const std::string& path, const std::string& name,
                                           const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    auto reply = runtime_->CallMetadata(GetExtendedAttributeRequest{{}, MakePath(path), name}, options);
    if (!reply) return ForwardError(reply);
    return std::move(reply->value);
  }

  Result<void> SetExtendedAttribute(const std::string& path, const std::string& name,
                                    const std::optional<std::string>& value,
                                    const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(SetExtendedAttributeRequest{{}, MakePath(path), name, value}, options);
  }

  Result<std::vector<std::string>> ListExtendedAttributes(const std::string& path,
                                                          const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    auto reply = runtime_->CallMetadata(ListExtendedAttributesRequest{.path = MakePath(path)}, options);
    if (!reply) return ForwardError(reply);
    return std::move(reply->names);
  }

  Result<Layout> GetLayout(const std::string& path, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    const Result<LayoutPolicy> policy =
        runtime_->CallMetadata(GetLayoutPolicyRequest{.path = MakePath(path)}, options);
    if (!policy) return ForwardError(policy);
    Layout layout{policy->stripe_unit, policy->stripe_count};
    for (const ServerId server : policy->servers) layout.servers.push_back(server.value);
    return layout;
  }

  Result<void> SetLayout(const std::string& path, const Layout& layout, const CallOptions& options) override {
    FAIRFS_RETURN_IF_ERROR(CheckPath(path));
    return Send(SetLayoutPolicyRequest{{}, MakePath(path), ConvertToPolicy(layout)}, options);
  }

  Result<FileSystemUsage> GetUsage(const CallOptions& options) override {
    return runtime_->CallMetadata(GetUsageRequest{}, options);
  }

  Result<void> SetJob(const std::string& name, const JobChanges& changes,
                      const CallOptions& options) override {
    return Send(SetJobRequest{{},
                              name,
                              changes.weight,
                              changes.reservation_bytes_per_s,
                              changes.limit_bytes_per_s,
                              changes.account,
                              changes.owner_uid},
                options);
  }

  Result<void> RemoveJob(const std::string& name, const CallOptions& options) override {
    return Send(RemoveJobRequest{.name = name}, options);
  }

  Result<std::vector<JobDescription>> ListJobs(const CallOptions& options) override {
    const Result<ListJobsReply> reply = runtime_->CallMetadata(ListJobsRequest{}, options);
    if (!reply) return ForwardError(reply);
    std::vector<JobDescription> jobs;
    for (const JobInfo& job : reply->jobs) {
      const JobSettings& settings = job.settings;
      jobs.push_back({settings.name, settings.weight, settings.reservation_bytes_per_s,
                      settings.limit_bytes_per_s, settings.account, job.owner_uid, job.is_configured});
    }
    return jobs;
  }

  Result<void> SetAccount(const std::string& name, std::optional<double> weight,
                          const CallOptions& options) override {
    return Send(SetAccountRequest{{}, name, weight}, options);
  }

  Result<void> SetQuota(uint32_t uid, std::optional<uint64_t> byte_limit, std::optional<uint64_t> file_limit,
                        const CallOptions& options) override {
    return Send(SetQuotaRequest{{}, {QuotaKind::kUser, uid}, byte_limit, file_limit}, options);
  }

  Result<std::vector<QuotaDescription>> ListQuotas(const CallOptions& options) override {
    const Result<ListQuotasReply> reply = runtime_->CallMetadata(ListQuotasRequest{}, options);
    if (!reply) return ForwardError(reply);
    std::vector<QuotaDescription> quotas;
    for (const QuotaStatus& quota : reply->quotas) {
      if (quota.id.kind != QuotaKind::kUser) continue;
      quotas.push_back({static_cast<uint32_t>(quota.id.value), quota.byte_limit, quota.file_limit,
                        quota.used_bytes, quota.file_count});
    }
    return quotas;
  }

 private:
  Result<void> CheckPath(const std::string& path) const {
    return directory_ ? Result<void>() : CheckPathIsNotEmpty(path);
  }
  PathReference MakePath(const std::string& path) const {
    return {directory_.value_or(kRootDirectory), path};
  }

  template <typename Request>
  Result<void> Send(Request request, const CallOptions& options) {
    return DropValue(runtime_->CallMetadata(std::move(request), options));
  }

  // Has its own counter, so that other calls between the opens do not skew the assignment.
  ClientThread& SelectFileThread() { return runtime_->GetThread(next_file_thread_++); }

  OpenRequest BuildOpenRequest(const std::string& path, const OpenOptions& open_options) const {
    OpenRequest request{.context = runtime_->caller(),
                        .path = MakePath(path),
                        .is_readable = open_options.read,
                        .is_writable = open_options.write,
                        .create = open_options.create,
                        .exclusive = open_options.exclusive,
                        .truncate = open_options.truncate,
                        .mode = open_options.mode,
                        .checks_execution = open_options.write || open_options.truncate};
    if (!open_options.job.empty()) request.context.job = open_options.job;
    if (open_options.layout) request.policy = ConvertToPolicy(*open_options.layout);
    return request;
  }

  static void StartOpen(std::shared_ptr<ClientRuntime> runtime, ClientThread& thread, OpenRequest request,
                        uint64_t write_behind_bytes, const CallOptions& options,
                        Callback<std::unique_ptr<File>> done) {
    thread.core().Open(std::move(request), write_behind_bytes, options,
                       [runtime = std::move(runtime), &thread,
                        done = std::move(done)](Result<std::shared_ptr<FileHandle>> handle) mutable {
                         if (handle)
                           return done(CreateThreadedFile(std::move(runtime), thread, std::move(*handle)));
                         runtime.reset();
                         done(ForwardError(handle));
                       });
  }

  const std::shared_ptr<ClientRuntime> runtime_;
  const std::optional<FileId> directory_;  // Of a relative client.
  std::atomic<size_t> next_file_thread_ = 0;
};

}  // namespace

Result<void> CheckPathIsNotEmpty(std::string_view path) {
  if (path.empty()) return MakeError(ErrorCode::kNotFound, "the path is empty");
  return {};
}

ClientRuntime& GetRuntime(Client& client) { return static_cast<ThreadedClient&>(client).runtime(); }

std::unique_ptr<Client> CreateRelativeClient(Client& client, FileId directory) {
  return static_cast<ThreadedClient&>(client).CreateRelativeClient(directory);
}

Result<std::unique_ptr<File>> OpenFile(Client& client, OpenRequest request, const CallOptions& options) {
  request.context = GetRuntime(client).caller();
  return static_cast<ThreadedClient&>(client).Open(std::move(request), 0, options);
}

Result<std::vector<DirectoryEntry>> ListDirectory(Client& client, PathReference path,
                                                  const CallOptions& options) {
  std::vector<DirectoryEntry> entries;
  ListRequest request{.path = std::move(path)};
  while (true) {
    Result<ListReply> page = GetRuntime(client).CallMetadata(request, options);
    if (!page) return ForwardError(page);
    std::ranges::move(page->entries, std::back_inserter(entries));
    if (page->is_last_page || page->entries.empty()) break;
    request.path = {page->directory, ""};
    request.cookie = entries.back().cookie;
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

Result<std::unique_ptr<Client>> Client::Connect(const ClientOptions& options) {
  Result<std::shared_ptr<ClientRuntime>> runtime = ClientRuntime::Create(options);
  if (!runtime) return ForwardError(runtime);
  return std::make_unique<ThreadedClient>(std::move(*runtime));
}

}  // namespace fairfs
