// How the leader sends truncations and deletions to the storage servers.
#include "metadata/test_cluster.h"

namespace fairfs {
namespace {

class ReclamationTest : public testing::Test {
 protected:
  // Creates a closed file of `size` bytes with `segment_count` segments after the first. Returns their view.
  FileView CreateFile(const std::string& path, uint32_t segment_count,
                      std::optional<uint64_t> size = std::nullopt) {
    const OpenReply open = client.OpenForWriting(path).value();
    FileView view = client.Allocate(open, 1, segment_count).value();
    EXPECT_OK(client.Close(
        open, {.data_end = size.value_or(GetSegmentRange(segment_count, view.segment_size).end)}));
    return view;
  }

  void StartTruncation(const std::string& path) {
    ++pending_count;
    client.Send(client.Prepare(TruncateRequest{.path = {.path = path}}),
                [this](const Result<TruncateReply>& reply) {
                  EXPECT_OK(reply);
                  --pending_count;
                });
  }

  bool WaitForTruncations() {
    return cluster.executor.RunUntil([this] { return pending_count == 0; });
  }

  std::set<ObjectId> ListTruncatedObjects() const {
    std::set<ObjectId> objects;
    for (const auto& [group, object] : storage.truncations)
      objects.insert({group, object.file, object.segment});
    return objects;
  }

  TestCluster cluster;
  FakeStorage& storage = *cluster.storage;
  TestClient client{cluster};
  TestClient other{cluster};
  size_t pending_count = 0;
};

TEST_F(ReclamationTest, BurstIsBatchedSendsEachObjectOnceAndDoesNotDelayAnotherJob) {
  constexpr int kFileCount = 400;
  client.context.job = "ocean";
  other.context.job = "analysis";
  size_t object_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    ++object_count;  // Of segment 0.
    for (const SegmentLayout& layout : CreateFile(std::to_string(index), 40).segments)
      object_count += layout.targets.size();
  }
  CreateFile("other", 1);
  storage.truncation_time = 500ms;
  for (int index = 0; index < kFileCount; ++index) StartTruncation(std::to_string(index));
  cluster.executor.RunFor(400ms);
  EXPECT_LT(storage.truncations.size(), object_count / 4);

  const TimePoint start_time = cluster.executor.GetTime();
  ASSERT_OK(other.Call(TruncateRequest{.path = {.path = "other"}}));
  EXPECT_LT(cluster.executor.GetTime() - start_time, 1s);
  EXPECT_GT(pending_count, 0);

  storage.truncation_time = 10ms;
  ASSERT_TRUE(WaitForTruncations());
  EXPECT_GT(storage.truncations.size(), object_count);
  EXPECT_EQ(storage.truncations.size(), ListTruncatedObjects().size());
  EXPECT_LT(storage.truncation_request_count, object_count / 16);
}

TEST_F(ReclamationTest, FailingGroupRepeatsOnlyItsOwnObjects) {
  const FileView view = CreateFile("a", 8);
  storage.refusing_group = view.segments.front().targets.front().group;
  StartTruncation("a");
  cluster.executor.RunFor(10s);
  EXPECT_EQ(pending_count, 1);
  EXPECT_FALSE(storage.truncations.empty());
  storage.refusing_group.reset();
  ASSERT_TRUE(WaitForTruncations());
  EXPECT_EQ(storage.truncations.size(), ListTruncatedObjects().size());
}

TEST_F(ReclamationTest, FileWithoutHandlesIsTruncatedOnlyWhereItHasData) {
  const FileView view = CreateFile("a", 1, kFirstSegmentSize + 1);
  ASSERT_GT(view.segments.front().targets.size(), 1);
  ASSERT_OK(client.Call(TruncateRequest{.path = {.path = "a"}, .size = kFirstSegmentSize}));
  const GroupId group = StripeMap(view.segments.front()).GetGroup(kFirstSegmentSize);
  EXPECT_EQ(ListTruncatedObjects(), (std::set<ObjectId>{{group, view.capability.file, 1}}));
}

TEST_F(ReclamationTest, FileWithAReaderIsFencedInEveryGroup) {
  const FileView view = CreateFile("a", 1, kFirstSegmentSize + 1);
  ASSERT_OK(other.Call(OpenRequest{.path = {.path = "a"}}));
  ASSERT_OK(client.Call(TruncateRequest{.path = {.path = "a"}, .size = kFirstSegmentSize}));
  EXPECT_EQ(ListTruncatedObjects().size(), view.segments.front().targets.size());
}

TEST_F(ReclamationTest, DeletionIsRepeatedOnlyInTheGroupsOfAFailingDisk) {
  CreateFile("a", 1);
  storage.refusing_disk = DiskId{0};
  ASSERT_OK(client.Unlink("a"));
  cluster.executor.RunFor(10s);
  EXPECT_GT(storage.deletion_request_counts[DiskId{0}], 1);
  EXPECT_TRUE(std::ranges::any_of(storage.deletion_request_counts,
                                  [](const auto& entry) { return entry.second == 1; }));
  storage.refusing_disk.reset();
  cluster.executor.RunFor(3s);
  EXPECT_EQ(storage.deletions.size(), TestCluster::kDiskCount);
  EXPECT_EQ(client.Call(GetClusterStatusRequest())->pending_deletion_count, 0);
}

}  // namespace
}  // namespace fairfs
