#include "simulation/client_host.h"

#include <spdlog/spdlog.h>

namespace fairfs {

PathReference MakeFilePath(uint32_t file) { return {.path = fmt::format("file{}", file)}; }

ClientHost::ClientHost(SimulationContext& context, uint32_t index, History& history)
    : SimulatedHost(context, fmt::format("client{}", index)), index_(index), history_(history) {}

ClientHost::~ClientHost() { Kill(); }

void ClientHost::StartComponents() {
  core_.emplace(executor(), transport(), ClientCoreOptions{context().metadata_addresses, kLongTimeout});
  if (generator_ != nullptr) StartLoad(*generator_, load_);
}

void ClientHost::DestroyComponents() {
  lost_files_.merge(std::exchange(opened_files_, {}));
  handles_.clear();
  core_.reset();
  pending_operations_.clear();
}

RequestContext ClientHost::MakeRequestContext() const { return {.job = fmt::format("job{}", index_ % 2)}; }

OperationId ClientHost::Submit(Operation operation, Duration timeout, Task done) {
  operation.client = index_;
  operation.is_timeout_long = timeout == kLongTimeout;
  const OperationId id = history_.Begin(std::move(operation), context().scheduler.GetTime());
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("begin {}", DescribeOperation(history_.GetOperation(id)));
  }
  pending_operations_.insert(id);
  RunOperation(history_.GetOperation(id), {.timeout = timeout},
               [this, id, done = std::move(done)](Result<Outcome> outcome) mutable {
                 const TimePoint now = context().scheduler.GetTime();
                 if (!outcome) {
                   history_.Fail(id, now, outcome.error());
                 } else if (history_.GetOperation(id).kind == OperationKind::kRead) {
                   history_.CompleteRead(id, now, outcome->data);
                 } else {
                   history_.Complete(id, now, outcome->size);
                 }
                 if (spdlog::should_log(spdlog::level::debug)) {
                   spdlog::debug("end {}", DescribeOperation(history_.GetOperation(id)));
                 }
                 pending_operations_.erase(id);
                 done();
               });
  return id;
}

void ClientHost::CreateFile(uint32_t file, const std::optional<LayoutPolicy>& policy, Callback<void> done) {
  OpenFile({.create = true, .exclusive = true, .policy = policy}, file, {},
           [done = std::move(done)](const Result<std::shared_ptr<FileHandle>>& handle) mutable {
             done(handle ? Result<void>() : ForwardError(handle));
           });
}

void ClientHost::OpenFile(OpenRequest request, uint32_t file, const CallOptions& options,
                          Callback<std::shared_ptr<FileHandle>> done) {
  request.context = MakeRequestContext();
  request.path = MakeFilePath(file);
  request.is_writable = true;
  opened_files_.insert(file);
  core_->Open(std::move(request), /*write_behind_bytes=*/0, options,
              [this, file, done = std::move(done)](Result<std::shared_ptr<FileHandle>> handle) mutable {
                CloseFile(file);
                if (handle) handles_[file] = *handle;
                done(std::move(handle));
              });
}

void ClientHost::CloseFile(uint32_t file) {
  if (const auto node = handles_.extract(file)) node.mapped()->Close({}, [](const Result<void>&) {});
}

void ClientHost::RunOperation(const Operation& operation, const CallOptions& options,
                              Callback<Outcome> done) {
  if (operation.kind == OperationKind::kUnlink) {
    return core_->CallMetadata(RemoveRequest{MakeRequestContext(), MakeFilePath(operation.file)}, options,
                               [done = std::move(done)](const Result<RemoveReply>& reply) mutable {
                                 done(reply ? Result<Outcome>() : ForwardError(reply));
                               });
  }
  if (operation.kind == OperationKind::kOpen) CloseFile(operation.file);
  if (const auto handle = handles_.find(operation.file); handle != handles_.end()) {
    return RunOnHandle(operation, *handle->second, options, std::move(done));
  }
  if (operation.kind == OperationKind::kGetSize) {
    return core_->Stat(
        {MakeRequestContext(), MakeFilePath(operation.file)}, options,
        [done = std::move(done)](const Result<FileAttributes>& attributes) mutable {
          done(attributes ? Result<Outcome>(Outcome{attributes->size}) : ForwardError(attributes));
        });
  }
  OpenFile({}, operation.file, options,
           [operation, options, done = std::move(done)](Result<std::shared_ptr<FileHandle>> handle) mutable {
             if (handle) return RunOnHandle(operation, **handle, options, std::move(done));
             // An open with an unknown outcome has no effect on the file's data.
             if (handle.error().code == ErrorCode::kOutcomeUnknown)
               handle.error().code = ErrorCode::kUnavailable;
             done(ForwardError(handle));
           });
}

void ClientHost::RunOnHandle(const Operation& operation, FileHandle& handle, const CallOptions& options,
                             Callback<Outcome> done) {
  if (operation.kind == OperationKind::kOpen) return done(Outcome{});
  if (operation.length == 0) {
    auto finish = [done = std::move(done)](const Result<FileAttributes>& attributes) mutable {
      done(attributes ? Result<Outcome>(Outcome{attributes->size}) : ForwardError(attributes));
    };
    if (operation.kind == OperationKind::kGetSize) return handle.Stat(options, std::move(finish));
    return handle.Truncate(operation.offset, /*grow_only=*/false, options, std::move(finish));
  }
  // Not zeros, which would hide a read that leaves part of its buffer unchanged.
  std::vector<char> buffer(operation.length, '\x55');
  const std::span<char> data(buffer);
  if (operation.kind == OperationKind::kRead) {
    return handle.Read(operation.offset, data, options,
                       [buffer = std::move(buffer), done = std::move(done)](Result<size_t> length) mutable {
                         if (!length) return done(ForwardError(length));
                         FAIRFS_CHECK(*length <= buffer.size());
                         done(Outcome{.data = {buffer.data(), *length}});
                       });
  }
  FillWriteData(operation.id, operation.offset, data);
  handle.Write(operation.offset, data, options,
               [buffer = std::move(buffer), done = std::move(done)](const Result<void>& written) mutable {
                 done(written ? Result<Outcome>() : ForwardError(written));
               });
}

void ClientHost::StartLoad(OperationGenerator& generator, const ClientLoad& load) {
  generator_ = &generator;
  load_ = load;
  for (uint32_t slot = 0; slot < load.concurrency; ++slot) ScheduleLoadOperation();
}

void ClientHost::ScheduleLoadOperation() {
  Random& random = context().scheduler.random();
  // Most operations follow their predecessor at once, so that they come in bursts and conflict.
  const Duration think_time =
      random.DrawChance(0.7) ? 1us : Duration(random.DrawBelow(load_.max_think_time.count()));
  executor().ScheduleAfter(think_time, [this, &random] {
    if (generator_ == nullptr) return;
    const bool is_short = random.DrawChance(load_.short_timeout_probability);
    Submit(generator_->DrawOperation(index_),
           is_short ? random.DrawDuration(1ms, load_.max_short_timeout) : kLongTimeout,
           [this] { ScheduleLoadOperation(); });
  });
}

}  // namespace fairfs
