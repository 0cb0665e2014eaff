#include "storage_server/request_admitter.h"

namespace fairfs {
namespace {

// A write goes ahead without a question if Little's law predicts at most this latency. A secondary that does
// not answer within this time is left to replication.
constexpr Duration kQuickWriteTime = 250ms;
constexpr Duration kWindowTimeout = 10s;

}  // namespace

RequestAdmitter::RequestAdmitter(Executor& executor, RequestRecorder& recorder, LinkScheduler& link,
                                 bool paces_writes)
    : executor_(executor), recorder_(recorder), link_(link) {
  if (paces_writes) pacer_.emplace(executor_);
  executor_.SchedulePeriodically(kWindowTimeout, [this] {
    absl::erase_if(windows_, [now = executor_.GetTime()](const auto& entry) {
      return entry.second.pending_bytes == 0 && now - entry.second.update_time > kWindowTimeout;
    });
  });
}

void RequestAdmitter::ForgetDisk(const ServedDisk& disk) {
  if (pacer_) pacer_->ForgetDisk(disk);
}

void RequestAdmitter::CopyWindow::Decay(TimePoint now) {
  quick_bytes *= ComputeDecay(now - std::exchange(update_time, now), kQuickWriteTime);
}

void RequestAdmitter::FinishRequest(ServedDisk& disk, const RequestTag& tag, FileId file, bool is_write,
                                    uint64_t size, TimePoint admission_time, ServiceReceipt* receipt) {
  const uint64_t window_bytes = disk.admission().Release(tag, is_write, size);
  if (receipt == nullptr) return;
  receipt->window_bytes = window_bytes;
  receipt->min_latency = disk.queue().GetMinLatency(tag.job);
  receipt->is_bottleneck = !is_write && disk.queue().IsBottleneck(tag.job);
  recorder_.RecordRequest(tag.job, size, tag.client_wait, admission_time, *receipt);
  load_meter_.RecordRequest(tag, file, size);
}

ReplyCallback<ReadRequest> RequestAdmitter::BeginRead(ServedDisk& disk, const RequestTag& tag, FileId file,
                                                      uint64_t size, ReplyCallback<ReadRequest> done) {
  std::optional<ServiceReceipt> deferral = link_.DeferRead(tag, size);
  if (!deferral) deferral = disk.admission().Admit(tag, /*is_write=*/false, size);
  if (deferral) {
    deferral->is_bottleneck = disk.queue().IsBottleneck(tag.job);
    done(WithPayload<ReadReply>{{.receipt = *deferral}});
    return nullptr;
  }
  return [this, &disk, tag, file, size, admission_time = executor_.GetTime(),
          done = link_.PaceReply(disk, tag, std::move(done))](Result<WithPayload<ReadReply>> reply) mutable {
    FinishRequest(disk, tag, file, /*is_write=*/false, size, admission_time,
                  reply ? &reply->body.receipt : nullptr);
    done(std::move(reply));
  };
}

void RequestAdmitter::AdmitRead(ServedDisk& disk, GroupReplica& replica, const ReadRequest& request,
                                ReplyCallback<ReadRequest> done) {
  if (auto reply = BeginRead(disk, request.tag, request.target.object.file,
                             std::min(request.length, kMaxStripeUnit), std::move(done)))
    replica.Read(request, std::move(reply));
}

void RequestAdmitter::AdmitRead(ServedDisk& disk, GroupReplica& replica, const ReadExtentsRequest& request,
                                ReplyCallback<ReadExtentsRequest> done) {
  const Result<uint32_t> size = ComputePayloadLength(request);
  if (!size) return done(ForwardError(size));
  if (auto reply = BeginRead(disk, request.tag, request.target.object.file, *size, std::move(done)))
    replica.ReadExtents(request, std::move(reply));
}

void RequestAdmitter::AdmitWrite(ServedDisk& disk, GroupReplica& replica, WriteRequest request,
                                 Buffer payload, ReplyCallback<WriteRequest> done) {
  if (const auto deferral = disk.admission().Admit(request.tag, /*is_write=*/true, payload.size()))
    return done(WithPayload<WriteReply>{{.receipt = *deferral}});
  const GroupContext& group = *replica.context();
  const DiskId secondary = group.info.members.back().disk;
  CopyWindow& window = windows_[{request.tag.job, secondary}];
  window.Decay(executor_.GetTime());
  if (window.pending_bytes + payload.size() <= window.quick_bytes || secondary == group.disk.disk ||
      !group.IsPrimary())
    return StartWrite(disk, replica, secondary, std::move(request), std::move(payload), std::move(done));

  const AdmitCopyRequest question{secondary, request.tag, static_cast<uint32_t>(payload.size())};
  SendRequest(group.disk.transport, group.GetAddress(secondary), question, kQuickWriteTime,
              [this, &disk, replica = replica.shared_from_this(), secondary, request = std::move(request),
               payload = std::move(payload), done = std::move(done)](Result<ServiceReceipt> receipt) mutable {
                RemoteLink& link = replica->context()->disk.peer_links[secondary];
                if (receipt) link.RecordNotice(receipt->link, executor_.GetTime());
                if (!receipt || receipt->is_admitted)
                  return StartWrite(disk, *replica, secondary, std::move(request), std::move(payload),
                                    std::move(done));
                disk.admission().CancelWrite(request.tag.job, payload.size());
                done(WithPayload<WriteReply>{{.receipt = *receipt}});
              });
}

void RequestAdmitter::StartWrite(ServedDisk& disk, GroupReplica& replica, DiskId secondary,
                                 WriteRequest request, Buffer payload, ReplyCallback<WriteRequest> done) {
  const uint64_t size = payload.size();
  const RequestTag tag = request.tag;
  const ObjectId object = request.target.object;
  windows_[{tag.job, secondary}].pending_bytes += size;
  replica.Write(std::move(request), std::move(payload),
                [this, &disk, secondary, tag, object, size, admission_time = executor_.GetTime(),
                 done = std::move(done)](Result<WriteReply> reply) mutable {
                  const TimePoint now = executor_.GetTime();
                  CopyWindow& window = windows_[{tag.job, secondary}];
                  window.Decay(now);
                  window.pending_bytes -= size;
                  if (reply && now - admission_time < kQuickWriteTime) window.quick_bytes += size;
                  FinishRequest(disk, tag, object.file, /*is_write=*/true, size, admission_time,
                                reply ? &reply->receipt : nullptr);
                  if (!reply) return done(ForwardError(reply));
                  if (!pacer_) return done(WithPayload<WriteReply>{*reply});
                  pacer_->PaceReply(disk, tag.job, object, size,
                                    [reply = *reply, done = std::move(done)]() mutable {
                                      done(WithPayload<WriteReply>{reply});
                                    });
                });
}

}  // namespace fairfs
