#include "replication/repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/concurrent_loop.h"
#include "replication/catch_up.h"
#include "replication/copy_source.h"

namespace fairfs {
namespace {

constexpr size_t kScrubConcurrency = 16;

struct Repair {
  std::shared_ptr<GroupContext> group;
  ObjectId object;
  ByteRange range;
  std::vector<Extent> extents;
  std::vector<GroupMember> untried_peers;
  ErrorCode failure = ErrorCode::kCorrupt;
  Callback<void> done;
};

// Keeps only the versions that this disk already has: any other may be uncommitted.
std::pair<WriteRecord, Buffer> SelectKnownPieces(const Repair& repair, WithPayload<FetchReply> fetched) {
  WriteRecord record{.object = repair.object};
  std::string data;
  size_t payload_offset = 0;
  for (Piece& piece : fetched.body.pieces) {
    if (piece.extent.is_hole) continue;
    const std::string_view bytes = fetched.payload.view().substr(payload_offset, piece.extent.length);
    payload_offset += bytes.size();
    if (std::ranges::find(repair.extents, piece.extent.version, &Extent::version) == repair.extents.end())
      continue;
    data += bytes;
    record.pieces.push_back(std::move(piece));
  }
  return {std::move(record), Buffer::CopyFrom(data)};
}

void TryNextPeer(const std::shared_ptr<Repair>& repair) {
  if (repair->untried_peers.empty()) {
    return repair->done(MakeError(
        repair->failure, "file {} is damaged at offset {} on disk {}, and no other copy is available",
        repair->object.file, repair->range.begin, repair->group->disk.disk));
  }
  const GroupMember peer = repair->untried_peers.front();
  repair->untried_peers.erase(repair->untried_peers.begin());
  FetchPieces(*repair->group, peer.disk, kUrgentJob, repair->object, repair->range,
              [repair, peer](Result<WithPayload<FetchReply>> reply) {
                if (!reply) {
                  if (reply.error().code != ErrorCode::kCorrupt) repair->failure = ErrorCode::kUnavailable;
                  return TryNextPeer(repair);
                }
                auto [record, payload] = SelectKnownPieces(*repair, std::move(*reply));
                if (record.pieces.empty()) {
                  // A synced member without these versions has newer ones, which will replace the damage.
                  if (peer.is_synced) repair->failure = ErrorCode::kUnavailable;
                  return TryNextPeer(repair);
                }
                repair->group->AppendRecord(kUrgentJob, std::move(record), std::move(payload),
                                            std::move(repair->done));
              });
}

void ScrubWindow(const std::shared_ptr<GroupContext>& group, ReadPlan plan, ScrubReply& totals,
                 Callback<void> done) {
  ReadPlan submitted = plan;
  group->disk.storage.SubmitRead(
      group->MakeTag(kScrubJob), std::move(submitted), /*streaming_unit=*/0,
      [group, plan = std::move(plan), &totals, done = std::move(done)](Result<ServedRead> read) mutable {
        if (!read && read.error().code != ErrorCode::kCorrupt) return done(ForwardError(read));
        for (const Extent& extent : GetExtents(plan))
          totals.verified_bytes += extent.is_hole ? 0 : extent.length;
        if (read) return done({});
        RepairRange(group, plan, [&totals, done = std::move(done)](Result<void> repaired) mutable {
          ++(repaired ? totals.repaired_count : totals.unrepaired_count);
          done({});
        });
      });
}

}  // namespace

void RepairRange(std::shared_ptr<GroupContext> group, const ReadPlan& damaged, Callback<void> done) {
  spdlog::warn("disk {}: repairing {} bytes of file {} at offset {}", group->disk.disk, damaged.length,
               damaged.object.file, damaged.offset);
  auto repair = std::make_shared<Repair>();
  repair->object = damaged.object;
  repair->range = {damaged.offset, damaged.offset + damaged.length};
  repair->extents = GetExtents(damaged);
  repair->untried_peers = group->ListPeers();
  repair->group = std::move(group);
  repair->done = std::move(done);
  TryNextPeer(repair);
}

void ScrubObject(std::shared_ptr<GroupContext> group, const ObjectId& object, Callback<ScrubReply> done) {
  PlanRange(group->disk, object, 0, kMaxFileSize,
            [group, object, done = std::move(done)](Result<ReadPlan> whole) mutable {
              if (!whole && whole.error().code == ErrorCode::kCorrupt)
                return done(ScrubReply{.unrepaired_count = 1});
              if (!whole) return done(ForwardError(whole));
              const std::vector<ByteRange> windows = SplitIntoWindows(GetExtents(*whole));
              const auto totals = std::make_shared<ScrubReply>();
              RunConcurrentLoop(
                  windows.size(), kScrubConcurrency,
                  [group, object, windows, totals](size_t index, Callback<void> scrubbed) {
                    PlanRange(group->disk, object, windows[index].begin,
                              windows[index].end - windows[index].begin,
                              [group, totals, scrubbed = std::move(scrubbed)](Result<ReadPlan> plan) mutable {
                                if (!plan) return scrubbed(ForwardError(plan));
                                ScrubWindow(group, std::move(*plan), *totals, std::move(scrubbed));
                              });
                  },
                  [totals, done = std::move(done)](Result<void> scrubbed) mutable {
                    if (!scrubbed) return done(ForwardError(scrubbed));
                    done(*totals);
                  });
            });
}

}  // namespace fairfs
