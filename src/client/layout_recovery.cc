#include "client/layout_recovery.h"

#include "common/concurrent_loop.h"
#include "protocol/base_lookup_messages.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr size_t kRequestConcurrency = 64;

// Asks the synced members in turn. The primary is the first, and stores each record before the others.
Coroutine ListEvictions(ClientContext& context, ObjectTarget target, Callback<ListEvictionsReply> done) {
  const ClusterMap& map = context.map_cache.map();
  const GroupInfo* known_group = map.FindGroup(target.object.group);
  const GroupInfo group = known_group == nullptr ? GroupInfo() : *known_group;
  target.epoch = group.epoch;
  Result<ListEvictionsReply> reply =
      MakeError(ErrorCode::kUnavailable, "group {} has no known synced member", target.object.group);
  for (const GroupMember& member : group.members) {
    if (!member.is_synced) continue;
    target.disk = member.disk;
    reply = co_await AwaitCallback<ListEvictionsReply>([&](auto resume) {
      SendRequest(context.transport, map.disks[member.disk.value].address, ListEvictionsRequest{target},
                  kRequestTimeout, std::move(resume));
    });
    if (reply || reply.error().code == ErrorCode::kStaleGeneration) break;
  }
  done(std::move(reply));
}

// An eviction record does not name the code sets of its base, so any disk of a code table may have a chunk.
// Invokes `done` with the first description, without waiting for silent disks.
void FindBaseRecord(ClientContext& context, const Capability& capability, BaseId id,
                    Callback<BaseRecord> done) {
  const size_t disk_count = context.map_cache.map().disks.size();
  const auto shared_done = std::make_shared<Callback<BaseRecord>>(std::move(done));
  auto ask_disk = [&context, capability, id, disk_count, shared_done,
                   first_index = context.executor.GenerateRandom() % std::max<size_t>(disk_count, 1)](
                      size_t index, Callback<void> next) {
    const DiskInfo& disk = context.map_cache.map().disks[(first_index + index) % disk_count];
    if (!*shared_done || !disk.is_up) return next({});
    SendRequest(context.transport, disk.address, DescribeBaseRequest{disk.id, id, capability},
                kRequestTimeout,
                [id, file = capability.file, shared_done,
                 next = std::move(next)](Result<ChunkDescription> description) mutable {
                  if (*shared_done && description && description->file == file &&
                      description->base.id == id && ValidateChunkDescription(*description))
                    std::exchange(*shared_done, nullptr)(std::move(description->base));
                  next({});
                });
  };
  RunConcurrentLoop(
      disk_count, kRequestConcurrency, std::move(ask_disk), [id, shared_done](const Result<void>&) {
        if (*shared_done)
          (*shared_done)(MakeError(ErrorCode::kUnavailable, "no disk has described base {}", id));
      });
}

}  // namespace

Coroutine RecoverLayout(ClientContext& context, Capability capability, SegmentLayout layout,
                        uint64_t generation, Callback<SegmentLayout> done) {
  const std::vector<GroupId> groups = ListLayoutGroups(layout);
  const uint64_t map_version = context.map_cache.map().version;
  // A new base may need a later version of its code table.
  context.map_cache.Poll(groups[context.executor.GenerateRandom() % groups.size()], /*min_interval=*/0s);

  std::vector<Result<ListEvictionsReply>> replies(groups.size());
  const auto ask_group = [&](size_t index, Callback<void> next) {
    ListEvictions(
        context,
        {.object = {groups[index], capability.file, layout.index},
         .generation = generation,
         .capability = capability},
        [&reply = replies[index], next = std::move(next)](Result<ListEvictionsReply> result) mutable {
          reply = std::move(result);
          next({});
        });
  };
  std::ignore = co_await AwaitCallback<void>([&](auto resume) {
    RunConcurrentLoop(groups.size(), kRequestConcurrency, ask_group, std::move(resume));
  });

  // Some object keeps the record of each base for as long as that is in the layout. So the records of all
  // groups name every base whose evictions had ended at `map_version`, unless an accepted loss has
  // intervened.
  bool is_complete = true;
  std::map<BaseId, uint64_t, std::greater<>> offsets;  // Inside each base. A later base replaces whole ones.
  for (const Result<ListEvictionsReply>& reply : replies) {
    if (!reply && reply.error().code == ErrorCode::kStaleGeneration) co_return done(ForwardError(reply));
    is_complete &= reply && reply->expiry_version <= map_version && reply->lost_version < layout.map_version;
    if (!reply) continue;
    for (const EvictionRecord& record : reply->records) offsets.emplace(record.base, record.range.begin);
  }
  for (const auto& entry : offsets) {
    if (entry.first <= GetKnownBase(layout.bases, entry.second)) continue;
    Result<BaseRecord> base = co_await AwaitCallback<BaseRecord>(
        [&](auto resume) { FindBaseRecord(context, capability, entry.first, std::move(resume)); });
    is_complete &= base && CommitBase(layout.bases, std::move(*base));
  }
  if (is_complete) layout.map_version = std::max(layout.map_version, map_version);
  done(std::move(layout));
}

}  // namespace fairfs
