// Decides which files have data that is lost or cannot be read now.
#pragma once

#include <map>
#include <set>

#include "admin/stripe_prober.h"

namespace fairfs {

// Reads no file data, so it knows only the damage that a read, a scrub or fsck has met.
class DamageFinder {
 public:
  // `client` must outlive the result. Needs the cluster key.
  static Result<DamageFinder> Create(AdminClient& client);

  Result<bool> IsDamaged(FileId file);

 private:
  DamageFinder(AdminClient& client, ClusterMap map)
      : client_(client), prober_(client), map_(std::move(map)) {}

  Result<void> RefreshMap();
  Result<void> InspectGroups();
  Result<void> FindDamagedObjects(const GroupInfo& group);
  Result<void> FindLostChunks(const std::vector<MemberId>& members);
  Result<bool> HasDamagedSegment(FileId file);
  // Returns the parts of `range`, inside the segment of a file with lost ranges, that have trusted data.
  Result<std::vector<ByteRange>> ListDataRanges(FileId file, const SegmentLayout& layout, ByteRange range);
  bool UsesUnavailableGroup(const SegmentLayout& layout, ByteRange range) const;
  bool HasUndecodableStripe(const BaseRecord& base);

  AdminClient& client_;
  StripeProber prober_;
  ClusterMap map_;
  TimePoint map_time_;
  std::set<GroupId> unavailable_groups_;
  std::set<FileId> files_with_damaged_objects_;
  std::set<BaseId> lost_bases_;
};

}  // namespace fairfs
