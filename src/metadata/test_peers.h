// The peers of a metadata server in its tests and its benchmark.
#pragma once

#include <set>

#include "common/executor.h"
#include "protocol/leader_client.h"
#include "protocol/metadata_messages.h"
#include "protocol/space_messages.h"
#include "protocol/storage_messages.h"

namespace fairfs {

// Sends the heartbeats of disks of 1 TiB, and records truncations and deletions.
class FakeStorage {
 public:
  struct Shape {
    uint32_t server_count = 0;
    uint32_t disks_per_server = 1;
    uint32_t flash_per_server = 0;  // In addition to `disks_per_server`.
    uint64_t flash_bytes = kTiB;    // Of each drive.
  };

  FakeStorage(Executor& executor, Transport& transport, const Address& address,
              const std::vector<Address>& metadata_addresses, Shape shape)
      : leader_(transport, metadata_addresses), shape_(shape) {
    dispatcher_.Register<TruncateObjectsRequest>([this, &executor](const Peer&,
                                                                   const TruncateObjectsRequest& request,
                                                                   Callback<TruncateObjectsReply> done) {
      if (is_refusing || request.group == refusing_group)
        return done(MakeError(ErrorCode::kUnavailable, "refused"));
      for (const ObjectTruncation& object : request.objects) truncations.emplace_back(request.group, object);
      ++truncation_request_count;
      executor.ScheduleAfter(truncation_time,
                             [done = std::move(done)]() mutable { done(TruncateObjectsReply()); });
    });
    dispatcher_.Register<DeleteFilesRequest>(
        [this](const Peer&, const DeleteFilesRequest& request, Callback<EmptyReply> done) {
          if (is_refusing) return done(MakeError(ErrorCode::kUnavailable, "refused"));
          ++deletion_request_counts[request.disk];
          if (request.disk == refusing_disk) return done(MakeError(ErrorCode::kUnavailable, "refused"));
          for (const FileId file : request.files) deletions.emplace(file, request.disk);
          done(EmptyReply());
        });
    dispatcher_.Register<MeasureFilesRequest>(
        [this](const Peer&, const MeasureFilesRequest& request, Callback<MeasureFilesReply> done) {
          const uint64_t uuid = map.disks.at(request.disk.value).uuid;
          MeasureFilesReply reply{.free_bytes = GetFreeBytes(uuid)};
          for (const auto& [file, byte_count] : stored_bytes[uuid]) {
            if (std::ranges::count(request.files, file) != 0) reply.files.push_back({file, byte_count});
          }
          done(std::move(reply));
        });
    dispatcher_.Register<DataEndRequest>(
        [this](const Peer&, const DataEndRequest&, Callback<DataEndReply> done) {
          if (!data_end_reply) return done(MakeError(ErrorCode::kUnavailable, "data_end_reply is not set"));
          done(*data_end_reply);
        });
    dispatcher_.Register<StoreLogMarkRequest>(
        [this, &executor](const Peer&, const StoreLogMarkRequest& request, Callback<EmptyReply> done) {
          executor.ScheduleAfter(mark_flush_time, [this, request, done = std::move(done)]() mutable {
            if (request.file_system == map.GetIdentity()) stored_marks[request.disk] = request.mark;
            done(EmptyReply());
          });
        });
    address_ = dispatcher_.Listen(transport, address).value();
    executor.SchedulePeriodically(kHeartbeatInterval, [this, &executor] {
      for (uint32_t index = silent_server_count; index < shape_.server_count; ++index)
        SendHeartbeat(executor, index);
    });
  }

  uint64_t GetFreeBytes(uint64_t uuid) {
    uint64_t free_bytes = kTiB;
    for (const auto& [file, byte_count] : stored_bytes[uuid]) free_bytes -= std::min(free_bytes, byte_count);
    return free_bytes;
  }

  std::map<uint64_t, std::map<FileId, uint64_t>> stored_bytes;  // By uuid.
  std::map<uint64_t, std::vector<MemberRepair>> repairs;        // By uuid.
  uint32_t silent_server_count = 0;                             // The first ones send no heartbeats.
  bool is_refusing = false;
  std::optional<DataEndReply> data_end_reply;  // For every object.
  std::vector<std::pair<GroupId, ObjectTruncation>> truncations;
  size_t truncation_request_count = 0;
  Duration truncation_time{};
  std::optional<GroupId> refusing_group;  // Of truncations.
  std::set<std::pair<FileId, DiskId>> deletions;
  std::map<DiskId, size_t> deletion_request_counts;
  std::optional<DiskId> refusing_disk;  // Of deletions.
  Duration mark_flush_time{};
  std::map<DiskId, LogMark> stored_marks;
  ClusterMap map;
  JobTable job_table;
  Duration max_heartbeat_time{};

 private:
  void SendHeartbeat(Executor& executor, uint32_t index) {
    HeartbeatRequest heartbeat{.server = ServerId{index},
                               .failure_domain = fmt::format("rack{}", index),
                               .address = address_,
                               .map_version = map.version,
                               .job_table_version = job_table.version,
                               .leader_clock = leader_clock_};
    const uint32_t slot_count = shape_.disks_per_server + shape_.flash_per_server;
    for (uint32_t slot = 0; slot < slot_count; ++slot) {
      heartbeat.disks.push_back({.uuid = 1 + index * slot_count + slot,
                                 .slot = slot,
                                 .incarnation = 1,
                                 .capacity_bytes = slot < shape_.flash_per_server ? shape_.flash_bytes : kTiB,
                                 .is_flash = slot < shape_.flash_per_server});
      DiskReport& report = heartbeat.disks.back();
      report.number = ++report_count_;
      report.free_bytes = GetFreeBytes(report.uuid);
      report.chunks.repairs = repairs[report.uuid];
    }
    leader_.Send(heartbeat, 1s,
                 [this, &executor, send_time = executor.GetTime()](Result<HeartbeatReply> reply) {
                   max_heartbeat_time = std::max(max_heartbeat_time, executor.GetTime() - send_time);
                   if (!reply) return;
                   leader_clock_ = reply->leader_clock;
                   if (reply->announcement.map_version > map.version ||
                       reply->announcement.job_table_version > job_table.version)
                     FetchMap();
                 });
  }

  void FetchMap() {
    if (std::exchange(is_fetching_, true)) return;
    leader_.Send(FetchMapRequest{map.version, pages_.cursor(), job_table.version}, 1s,
                 [this](Result<FetchMapReply> reply) {
                   is_fetching_ = false;
                   if (!reply) {
                     pages_ = {};
                     return;
                   }
                   job_table = reply->job_table.value_or(job_table);
                   const std::optional<ClusterMapUpdate> update = pages_.AddPage(std::move(reply->page));
                   if (!update) return FetchMap();
                   map.ApplyUpdate(*update);
                 });
  }

  LeaderClient leader_;
  const Shape shape_;
  uint64_t report_count_ = 0;
  ClockReading leader_clock_;
  MapPageAssembler pages_;
  bool is_fetching_ = false;
  Dispatcher dispatcher_;
  Address address_;
};

// Sends single protocol requests, so a test can also repeat or reorder them.
class RetryingClient {
 public:
  RetryingClient(Executor& executor, std::unique_ptr<Transport> transport,
                 const std::vector<Address>& addresses, Duration attempt_timeout = 500ms)
      : context{.id = {.client = {executor.GenerateRandom()}}},
        executor_(executor),
        transport_(std::move(transport)),
        leader_(*transport_, addresses),
        attempt_timeout_(attempt_timeout) {}

  Transport& transport() { return *transport_; }

  // Gives `request` a context with the next sequence.
  template <typename Request>
  Request Prepare(Request request) {
    request.context = context;
    request.context.id.sequence = ++context.id.sequence;
    pending_sequences_.insert(context.id.sequence);
    request.context.id.completed_below = *pending_sequences_.begin();
    return request;
  }

  // Repeats a prepared request until it has a definite outcome.
  template <typename Request>
  void Send(const Request& request, Callback<typename Request::Reply> done) {
    leader_.Send(request, attempt_timeout_,
                 [this, request, done = std::move(done)](Result<typename Request::Reply> reply) mutable {
                   if (reply || reply.error().code == ErrorCode::kWouldBlock ||
                       ClassifyError(reply.error().code) == ErrorClass::kPermanent) {
                     pending_sequences_.erase(request.context.id.sequence);
                     return done(std::move(reply));
                   }
                   executor_.ScheduleAfter(20ms, [this, request, done = std::move(done)]() mutable {
                     Send(request, std::move(done));
                   });
                 });
  }

  RequestContext context;
  bool accepts_unlogged_handles = false;  // For the caller, which acts as a client with a session would.

 private:
  Executor& executor_;
  std::unique_ptr<Transport> transport_;
  LeaderClient leader_;
  const Duration attempt_timeout_;
  std::set<uint64_t> pending_sequences_;
};

}  // namespace fairfs
