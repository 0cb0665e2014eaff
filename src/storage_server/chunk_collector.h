// Deletes the chunks that one disk no longer needs. See journal/chunk-repair.md.
#pragma once

#include "storage_server/member_repairer.h"

namespace fairfs {

// A chunk goes only if the leader has logged the end of its base, or if its member has moved and the new disk
// has the same chunk.
class ChunkCollector {
 public:
  // The references must outlive this object.
  ChunkCollector(ChunkPeers& peers, MemberRepairer& repairer) : peers_(peers), repairer_(repairer) {}

  // Starts the work that is due. Called several times a second.
  void Update(const std::vector<StoredMember>& stored_members);
  void FillReport(ChunkReport& report) const;

 private:
  // A member of which the disk has chunks, although the map does not name it as a holder.
  struct FormerMember {
    uint64_t set_version = 0;  // A change of the set restarts the delay.
    TimePoint check_time;
    Duration retry_delay{};
    std::optional<uint64_t> needed_version;  // The membership that lacks some of its committed chunks.
  };

  bool IsFormerMember(MemberId id) const;
  // Asks the leader about the next page of chunks.
  Coroutine CollectOrphans();
  Coroutine CollectFormerMember(MemberId id);
  Coroutine DeleteChunks(std::vector<ChunkId> chunks, Callback<void> done);

  ChunkPeers& peers_;
  MemberRepairer& repairer_;
  bool is_running_ = false;
  ChunkId orphan_cursor_;
  std::optional<TimePoint> orphan_scan_time_;
  std::map<MemberId, FormerMember> former_members_;
  std::set<MemberId> offered_members_;  // A repair has had its chance to fetch their chunks.
};

}  // namespace fairfs
