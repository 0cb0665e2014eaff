#include "admin/checker.h"

#include <thread>

#include "common/test_support.h"
#include "protocol/chunk_repair_messages.h"
#include "protocol/storage_messages.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

// One address serves as the leader and as every shard. The only group moves at the first scrub.
class CheckerTest : public testing::Test {
 protected:
  static constexpr uint32_t kDiskCount = 4;
  static constexpr uint64_t kObjectSize = 100;
  static constexpr ObjectId kObject{GroupId{0}, FileId{7}};

  CheckerTest() {
    dispatcher_.Register<GetClusterStatusRequest>(
        [this](const Peer&, const auto&, auto done) { done(ClusterStatus{.map = map_}); });
    dispatcher_.Register<ListObjectsRequest>(
        [this](const Peer&, const ListObjectsRequest& request, auto done) {
          ListObjectsReply reply;
          const uint64_t digest = request.disk == DiskId{0} ? primary_digest_ : secondary_digest_;
          if (request.first <= kObject)
            reply.objects.push_back({.object = kObject, .data_bytes = kObjectSize, .digest = digest});
          done(std::move(reply));
        });
    dispatcher_.Register<GetCommitProgressRequest>(
        [this](const Peer&, const auto&, auto done) { done(AdvanceCommits()); });
    dispatcher_.Register<ListBasesRequest>(
        [](const Peer&, const auto&, auto done) { done(ListBasesReply()); });
    dispatcher_.Register<ScrubRequest>(
        [this](const Peer&, const ScrubRequest& request, auto done) { done(HandleScrub(request)); });
    address_ = dispatcher_.Listen(*transport_, "127.0.0.1:0").value();
    for (uint32_t index = 0; index < kDiskCount; ++index) {
      map_.disks.push_back(
          {.id = DiskId{index}, .failure_domain = std::to_string(index), .address = address_, .is_up = true});
    }
    map_.groups.push_back(map_.BuildGroup(kObject.group, DiskId{0}, DiskId{1}));
  }

  // Moves the group to the other two disks instead, `remaining_move_count_` times.
  Result<ScrubReply> HandleScrub(const ScrubRequest& request) {
    GroupInfo& group = map_.groups.front();
    if (request.epoch == group.epoch && remaining_move_count_ != 0) {
      --remaining_move_count_;
      ++group.epoch.value;
      for (GroupMember& member : group.members) member.disk.value = (member.disk.value + 2) % kDiskCount;
    }
    if (request.epoch != group.epoch) return MakeError(ErrorCode::kEpochMismatch, "the group has moved");
    return ScrubReply{.verified_bytes = kObjectSize, .end = kMaxFileSize};
  }

  // The group always has a write in progress. The one with sequence 1 commits at the third query.
  CommitProgress AdvanceCommits() {
    if (++query_count_ < 3) return {.next_sequence = query_count_ + 1, .committed_below = 1};
    secondary_digest_ = committed_secondary_digest_;
    return {.next_sequence = query_count_ + 1, .committed_below = 2};
  }

  CheckReport RunCheck(int move_count) {
    remaining_move_count_ = move_count;
    const std::jthread server([this] { loop_->Run(); });
    AdminClient client({.metadata_servers = {{.address = address_}}}, {});
    const Result<CheckReport> report = CheckCluster(client, /*verifies_data=*/true);
    loop_->PostFromAnyThread([this] { loop_->Stop(); });
    EXPECT_OK(report);
    return report.value_or(CheckReport());
  }

  const std::unique_ptr<EventLoop> loop_ = EventLoop::Create();
  Dispatcher dispatcher_;
  const std::unique_ptr<Transport> transport_ = loop_->CreateTransport({});
  Address address_;
  ClusterMap map_;
  int remaining_move_count_ = 0;
  uint64_t query_count_ = 0;
  uint64_t primary_digest_ = 0;
  uint64_t secondary_digest_ = 0;
  uint64_t committed_secondary_digest_ = 0;
};

TEST_F(CheckerTest, MovedObjectIsVerifiedOnItsNewDisks) {
  const CheckReport report = RunCheck(/*move_count=*/1);
  EXPECT_EQ(report.verified_bytes, 2 * kObjectSize);
  EXPECT_EQ(report.problems, std::vector<std::string>());
}

TEST_F(CheckerTest, WriteInTransitIsNoDifference) {
  primary_digest_ = committed_secondary_digest_ = 1;
  EXPECT_EQ(RunCheck(/*move_count=*/0).problems, std::vector<std::string>());
}

TEST_F(CheckerTest, DifferenceIsReportedBesideWritesToOtherObjects) {
  primary_digest_ = 1;
  const std::vector<std::string> expected_problems{"the copies of segment 0 of inode 7 in group 0 differ"};
  EXPECT_EQ(RunCheck(/*move_count=*/0).problems, expected_problems);
}

TEST_F(CheckerTest, ObjectThatMovesBeforeEachScrubIsReported) {
  const CheckReport report = RunCheck(/*move_count=*/100);
  EXPECT_EQ(report.verified_bytes, 0);
  const std::vector<std::string> expected_problems{
      "segment 0 of inode 7 moved during the check, and a copy is not verified"};
  EXPECT_EQ(report.problems, expected_problems);
}

}  // namespace
}  // namespace fairfs
