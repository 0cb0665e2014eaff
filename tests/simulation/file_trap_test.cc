// Known races of truncation, unlink and file size, and the limit on replica pairs.
// journal/earlier-measurements.md numbers them.
#include "simulation/scenario.h"

namespace fairfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FileTrapTest : public Scenario {
 protected:
  uint64_t GetSize(uint32_t client) { return Run(client, {.kind = OperationKind::kGetSize}).result_size; }

  // Returns the request of a write that never reached its server, and whose client is dead.
  Message CaptureLostWrite() {
    DropMessages(WriteRequest::kType, /*is_reply=*/false, *primary_);
    Submit(0, MakeWrite());
    RunFor(10ms);
    GetClient(0).Kill();
    HealNetwork();
    return last_write_request_;
  }

  void DeliverWrite(const Message& request) {
    ProcessExecutor executor(cluster_->scheduler(), "router");
    const auto transport = cluster_->network().CreateTransport(executor, "router", {.is_server = true});
    transport->Call(primary_->GetAddress(), Lane::kData, request, 1s, [](const Result<Message>&) {});
    RunFor(1s);
  }
};

TEST_F(FileTrapTest, Trap11ShrinkThenExtendReadsZeros) {
  StartCluster();
  Run(0, MakeWrite(kGiB));
  Run(1, MakeRead(kGiB));
  Run(2, MakeTruncation(kLength / 2));
  Run(2, MakeTruncation(2 * kGiB));
  EXPECT_THAT(Run(1, MakeRead()).runs,
              ElementsAre(DataRun{0, kLength / 2, first_write_}, DataRun{kLength / 2, kLength, kNoWrite}));
  EXPECT_THAT(Run(1, MakeRead(kGiB)).runs, ElementsAre(DataRun{kGiB, kGiB + kLength, kNoWrite}));
}

TEST_F(FileTrapTest, Trap11LateWriteDoesNotUndoTruncation) {
  StartCluster();
  const Message late_write = CaptureLostWrite();
  Run(1, MakeTruncation(0));
  DeliverWrite(late_write);
  EXPECT_EQ(GetSize(2), 0);
  EXPECT_THAT(Run(2, MakeRead()).runs, IsEmpty());
}

TEST_F(FileTrapTest, Trap11RetryAfterTruncationTakesEffectOnce) {
  for (const uint64_t offset : {uint64_t{0}, kGiB}) {
    StartCluster({.storage_host_count = 6});
    Run(0, MakeWrite(offset));  // Activates the group, whose refusals would be dropped too.
    DropMessages(WriteRequest::kType, /*is_reply=*/true, GetClient(0));
    const OperationId write = Submit(0, MakeWrite(offset));
    RunFor(500ms);
    EXPECT_THAT(Run(1, MakeRead(offset)).runs, ElementsAre(DataRun{offset, offset + kLength, write}));
    Run(1, MakeTruncation(0));
    HealNetwork();
    cluster_->WaitForOperation(write);
    EXPECT_FALSE(IsPending(write));
    EXPECT_THAT(Run(1, MakeRead(offset)).runs, IsEmpty());
    TearDown();
  }
}

TEST_F(FileTrapTest, Trap11NewLeaderCompletesTruncationOfDeadClient) {
  StartCluster();
  DropMessages(TruncateObjectsRequest::kType, /*is_reply=*/false, *primary_);
  Submit(0, MakeTruncation(8));
  RunFor(500ms);
  GetClient(0).Kill();
  cluster_->FindLeader()->Kill();
  HealNetwork();
  EXPECT_EQ(GetSize(1), 8);
  EXPECT_THAT(Run(1, MakeRead()).runs, ElementsAre(DataRun{0, 8, first_write_}));
}

TEST_F(FileTrapTest, Trap12OpenFileOutlivesItsName) {
  StartCluster();
  Run(0, {.kind = OperationKind::kUnlink});
  RunFor(2 * kSessionTimeout);
  ExpectData(1, first_write_);
}

TEST_F(FileTrapTest, Trap12DeletedFileGivesErrorsAndIsNotRecreated) {
  StartCluster();
  const Message late_write = CaptureLostWrite();
  Run(2, {.kind = OperationKind::kUnlink});
  GetClient(2).Kill();
  GetClient(1).SetPaused(true);
  RunFor(2 * kSessionTimeout);
  DeliverWrite(late_write);
  const ClusterMap map = cluster_->WaitUntilSettled().value().map;
  const GroupInfo& group = *map.FindGroup(group_);
  for (const GroupMember& member : group.members) {
    EXPECT_THAT(cluster_->ListObjects(map, group, member.disk).value(), IsEmpty());
  }
  GetClient(1).SetPaused(false);
  const Operation read = cluster_->WaitForOperation(Submit(1, MakeRead()));
  EXPECT_EQ(read.error.value_or(Error{}).code, ErrorCode::kStaleHandle) << DescribeOperation(read);
}

TEST_F(FileTrapTest, Trap13ExtensionIsVisibleBeforeTheWriterCloses) {
  StartCluster();
  for (const uint64_t offset : {kLength, 2 * kMiB, 5 * kGiB}) {
    EXPECT_THAT(Run(1, MakeRead(offset)).runs, IsEmpty());
    const OperationId write = Run(0, MakeWrite(offset)).id;
    EXPECT_EQ(Run(2, MakeRead(offset - kLength)).result_size, kLength);
    EXPECT_THAT(Run(1, MakeRead(offset)).runs, ElementsAre(DataRun{offset, offset + kLength, write}));
    EXPECT_EQ(GetSize(1), offset + kLength);
  }
}

TEST_F(FileTrapTest, Trap13ExtensionIsVisibleAfterTheWriterDies) {
  StartCluster();
  Run(0, MakeWrite(kGiB));
  for (ClientHost& client : cluster_->client_hosts()) client.Kill();
  RunFor(2 * kSessionTimeout);
  GetClient(1).Start();
  EXPECT_EQ(GetSize(1), kGiB + kLength);
}

TEST_F(FileTrapTest, Trap14EachServerHasSeveralPartnersButNotAll) {
  constexpr uint32_t kHostCount = 64;
  StartCluster({.storage_host_count = kHostCount});
  for (uint32_t file = 1; file <= 200; ++file) {
    ASSERT_OK(cluster_->CreateFile(file));
    Run(0, {.kind = OperationKind::kWrite, .file = file, .offset = kMiB, .length = kWordSize});
  }
  const ClusterMap map = cluster_->GetStatus().value().map;
  std::map<ServerId, std::set<ServerId>> partners;
  for (const GroupInfo& group : map.groups) {
    const ServerId first = map.FindDisk(group.members[0].disk)->server;
    const ServerId second = map.FindDisk(group.members[1].disk)->server;
    ASSERT_NE(first, second);
    partners[first].insert(second);
    partners[second].insert(first);
  }
  EXPECT_EQ(partners.size(), kHostCount);
  for (const auto& [server, server_partners] : partners) {
    // A repair at 16 times the bandwidth of one disk needs more than 16 sources.
    EXPECT_GT(server_partners.size(), 16) << "server " << server.value;
    EXPECT_LE(server_partners.size(), kHostCount / 2 - 1) << "server " << server.value;
  }
}

}  // namespace
}  // namespace fairfs
