#include "migration/migration_worker.h"

#include "migration/backlog.h"
#include "migration/live_read_service.h"

namespace fairfs {
namespace {

constexpr Duration kMaxReplyDelay = 1s;
// A result is kept for this long, in case its reply is lost.
constexpr Duration kResultLifetime = 10s;

class Worker final : public MigrationWorker {
 public:
  Worker(Executor& executor, Transport& transport, MigrationOptions options)
      : context_(executor, transport, std::move(options)) {}

  void MigrateSegment(const MigrateSegmentRequest& request, Callback<MigrateSegmentReply> done) override {
    const CommandKey key{request.segment, request.command_id};
    if (request.is_for_truncation && !context_.options().config.is_automatic)
      return done(MakeError(ErrorCode::kUnsupported, "migration is not automatic"));
    if (!commands_.contains(key)) {
      const JobId job = request.capability.job;
      if (const JobAllocator& slots = context_.budget().command_slots(); !slots.CanAcquire(job, 1)) {
        return done(MakeError(ErrorCode::kWouldBlock,
                              "storage server {} is migrating {} segments of job {:x}",
                              context_.options().server, slots.GetHeldCount(job), job));
      }
      const Thoroughness thoroughness =
          request.includes_new_data ? Thoroughness::kNewData : Thoroughness::kTruncatedBases;
      StartCommand(key, request.is_for_truncation ? thoroughness : Thoroughness::kAllBases,
                   request.may_reclaim_trash, job);
    }
    Command& command = commands_.at(key);
    SendReply(command);
    command.waiter = std::move(done);
    if (command.result) return SendReply(command);
    command.reply_timer =
        context_.executor().ScheduleAfter(kMaxReplyDelay, [this, &command] { SendReply(command); });
  }

  void ReadLiveBytes(const ReadLiveBytesRequest& request, ReplyCallback<ReadLiveBytesRequest> done) override {
    live_reads_.HandleRequest(request, std::move(done));
  }

 private:
  using CommandKey = std::pair<SegmentId, uint64_t>;

  struct Command {
    std::unique_ptr<SegmentMigration> migration;  // Null once there is a result.
    std::optional<Result<MigrateSegmentReply>> result;
    Callback<MigrateSegmentReply> waiter;
    TimerId reply_timer = 0;
  };

  void StartCommand(const CommandKey& key, Thoroughness thoroughness, bool may_reclaim_trash, JobId job) {
    Command& command = commands_[key];
    context_.budget().command_slots().Acquire(job, 1);
    command.migration =
        std::make_unique<SegmentMigration>(context_, key.first, thoroughness, may_reclaim_trash, job);
    command.migration->Run([this, key, job, &command](const Result<void>& result) {
      context_.budget().command_slots().Release(job, 1);
      const MigrateSegmentReply reply{/*is_complete=*/true, command.migration->encoded_bytes()};
      command.result = result ? Result<MigrateSegmentReply>(reply) : ForwardError(result);
      command.migration.reset();
      SendReply(command);
      context_.executor().ScheduleAfter(kResultLifetime, [this, key] { commands_.erase(key); });
    });
  }

  void SendReply(Command& command) {
    context_.executor().CancelTimer(std::exchange(command.reply_timer, 0));
    Callback<MigrateSegmentReply> waiter = std::exchange(command.waiter, nullptr);
    if (!waiter) return;
    if (command.result) return waiter(*command.result);
    waiter(MigrateSegmentReply{.encoded_bytes = command.migration->encoded_bytes()});
  }

  WorkerContext context_;
  Backlog backlog_{context_};
  LiveReadService live_reads_{context_};
  std::map<CommandKey, Command> commands_;
};

}  // namespace

std::unique_ptr<MigrationWorker> MigrationWorker::Create(Executor& executor, Transport& transport,
                                                         MigrationOptions options) {
  return std::make_unique<Worker>(executor, transport, std::move(options));
}

}  // namespace fairfs
