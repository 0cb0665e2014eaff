// What a disk tells the leader about its chunks, and what the leader derives from it.
#pragma once

#include "protocol/code_set_table.h"

namespace fairfs {

struct MemberId {
  CodeSetId set;
  uint8_t index = 0;

  friend auto operator<=>(const MemberId&, const MemberId&) = default;
};

// The chunks of one member on one disk, which need not hold that member any more.
struct StoredMember {
  MemberId id;
  uint32_t chunk_count = 0;
  uint64_t byte_count = 0;
};

enum class RepairState : uint8_t {
  kRunning,
  kComplete,  // The disk has every committed chunk of the member.
  kBlocked,   // Too few of the other members can be read.
  kOutOfSpace,
};

struct MemberRepair {
  MemberId id;
  uint64_t membership_version = 0;  // Of the set, when its members were listed.
  RepairState state = RepairState::kRunning;
  uint32_t missing_count = 0;  // Of the chunks that are absent or damaged.
  uint32_t lost_count = 0;     // Of those, the ones that could not be decoded.
  uint64_t missing_bytes = 0;
};

// The disk has committed chunks that the member lacks, although the map does not name it as a holder.
struct StrayMember {
  MemberId id;
  uint64_t membership_version = 0;
};

struct ChunkReport {
  std::vector<StoredMember> stored_members;  // In order of id. May be a minute old.
  std::vector<MemberRepair> repairs;
  std::vector<StrayMember> stray_members;
  uint64_t repaired_bytes = 0;   // By this incarnation.
  uint64_t counted_version = 0;  // Of the map, before `stored_members` was counted.
  // Each member has been compared with its set since the disk's start, unless a disk of that set is down.
  bool is_audited = false;

  uint64_t CountStoredBytes() const {
    uint64_t byte_count = 0;
    for (const StoredMember& member : stored_members) byte_count += member.byte_count;
    return byte_count;
  }
};

// A stripe is here the chunks of one base in one code set. The counts are estimates from the disks' reports.
struct StripeHealth {
  uint64_t stripe_count = 0;
  uint64_t degraded_count = 0;   // They lack a chunk, and can be decoded.
  uint64_t critical_count = 0;   // Of those, the ones that cannot lose another.
  uint64_t lost_count = 0;       // They cannot be decoded, unless a disk returns.
  uint64_t remaining_bytes = 0;  // That repairs and moves have yet to write.
  uint64_t repaired_bytes = 0;   // By the running storage servers.
  uint64_t incomplete_member_count = 0;
  // They have, or may have, lost chunks although their sets have enough members.
  std::vector<MemberId> lossy_members;
  bool has_pending_moves = false;     // A table has yet to be balanced for the present disks.
  uint64_t unaudited_disk_count = 0;  // The other counts omit what these disks lack. See ChunkReport.
  std::vector<std::vector<uint64_t>> member_bytes;  // By used table and set: the size of its largest member.
  std::vector<uint64_t> disk_chunk_bytes;           // By disk.
};

}  // namespace fairfs
