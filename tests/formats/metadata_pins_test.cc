#include <gtest/gtest.h>

#include "formats/format_pins.h"
#include "metadata/consensus_log.h"
#include "metadata/log_format.h"
#include "metadata/log_replica.h"
#include "metadata/peer_messages.h"
#include "metadata/schema.h"
#include "metadata/trash.h"
#include "protocol/migration.h"

namespace fairfs {
namespace {

void AddKeys(FormatPins& pins) {
  pins.AddBytes("key of the applied position", kAppliedPositionKey);
  pins.AddBytes("key with a name", MakeKey(Table::kJob, "job"));
  pins.AddBytes("key with two integers", MakeKey(Table::kSegment, FileId{0x0102}, uint32_t{0x0304}));
  pins.AddBytes("key of a directory entry", MakeEntryKey(FileId{0x0102}, "name"));
  pins.AddText("key of the head in etcd", EtcdKeys("cluster").GetHeadKey());
  pins.AddText("key of an entry in etcd", EtcdKeys("cluster").GetEntryKey(12));
}

// A stored layout locates data only as long as this mapping stays the same.
void AddStripeMapping(FormatPins& pins, const std::string& name, std::vector<StripeTarget> targets) {
  const StripeMap map({.index = 1, .stripe_unit = kMinStripeUnit, .seed = 7, .targets = std::move(targets)});
  std::string groups;
  for (uint64_t unit = 0; unit < 64; ++unit)
    groups += std::to_string(map.GetGroup(kFirstSegmentSize + unit * kMinStripeUnit).value);
  pins.AddText(name, groups);
}

TEST(FormatPinsTest, MetadataFormatIsUnchanged) {
  FormatPins pins;
  pins.AddTypes<Table, AccountSettings, DiskInfo, GroupInfo, JobRecord, LeaseHolderRecord, JobTableHeader,
                AppendRecord, BackupObjectRecord, Counters, DeletionRecord, HandleRecord, Inode, HeldLock,
                ExpiredLocksRecord, SessionRecord, QuotaRecord, ReplyRecord, SegmentLayout, TruncationRecord,
                RewriteRecord, MembershipRecord, PoolInfo, SharedHandleRecord>();
  pins.AddTypes<AppliedPosition, LogHead, LogEntryKind, StoredEntry, WitnessRecord, BackupFrameHeader>();
  pins.AddTypes<CodeSetTable, SegmentBases, AttemptRecord, BaseLocation, ExpiryRecord, PastTruncation>();
  pins.AddTypes<TrashRecord>();
  pins.AddBytes("key of a removal", MakeTrashKey({FileId{0x0102}, "name", 3}));
  pins.AddBytes("value of a directory entry", Encode(FileId{0x0102}));
  pins.AddBytes("value of a file's groups", Encode(std::vector{GroupId{1}, GroupId{2}}));
  pins.AddBytes("value of a lost writer", Encode(FileTime(0x0102ns)));
  pins.AddBytes("value of deletion witnesses", Encode(std::vector{DiskId{1}, DiskId{2}}));
  pins.AddBytes("value of an extended attribute", Encode(std::string("value")));
  AddKeys(pins);

  std::string changes;
  AppendChange("written", "value", changes);
  AppendChange("erased", std::nullopt, changes);
  pins.AddBytes("change set", changes);

  AddStripeMapping(pins, "groups of units with equal weights", {{GroupId{1}}, {GroupId{2}}, {GroupId{3}}});
  AddStripeMapping(pins, "groups of units with unequal weights",
                   {{GroupId{1}, 1}, {GroupId{2}, 2}, {GroupId{3}, 5}});
  pins.ExpectFileMatches("metadata", kMetadataFormatVersion);
}

}  // namespace
}  // namespace fairfs
