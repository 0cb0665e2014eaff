#include "common/test_support.h"
#include "fakes/memory_transport.h"
#include "storage_server/storage_shard.h"

namespace fairfs {
namespace {

constexpr FileId kFile{7};
constexpr JobId kJob = MakeJobId("ocean");
constexpr uint32_t kUid = 1000;

// The shard has no disks, so a request that passes the access check gets kUnavailable.
class StorageShardAccessTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(shard_.Start()); }

  ObjectTarget BuildTarget(bool is_readable, bool is_writable) const {
    ObjectTarget target{
        .object = {.file = kFile},
        .capability = {kFile, kJob, kUid, is_readable, is_writable, executor_.GetWallTime() + 1min}};
    key_.Sign(target.capability);
    return target;
  }

  template <typename Request>
  Result<typename Request::Reply> Call(const Request& request) {
    return WaitForResult<typename Request::Reply>(
        executor_, [&](auto done) { SendRequest(*user_, "storage:1", request, 30s, std::move(done)); });
  }

  ManualExecutor executor_;
  MemoryNetwork network_;
  const CapabilityKey key_{ClusterKey::Generate()};
  std::unique_ptr<Transport> user_ = network_.CreateTransport(executor_, "client", {.uid = kUid});
  std::unique_ptr<Transport> server_ = network_.CreateTransport(executor_, "storage");
  StorageShard shard_{executor_,
                      *server_,
                      {.address = "storage:1", .metadata_addresses = {"metadata:1"}, .capability_key = key_},
                      {}};
};

TEST_F(StorageShardAccessTest, EachRequestNeedsItsMode) {
  EXPECT_ERROR(Call(ReadRequest{BuildTarget(true, false), {kJob}}), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(ReadRequest{BuildTarget(false, true), {kJob}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(Call(WriteRequest{BuildTarget(false, true), {kJob}}), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(WriteRequest{BuildTarget(true, false), {kJob}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(Call(ReadExtentsRequest{BuildTarget(true, false), {kJob}}), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(ReadExtentsRequest{BuildTarget(false, true), {kJob}}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(Call(LocateExtentsRequest{BuildTarget(true, false)}), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(LocateExtentsRequest{BuildTarget(false, true)}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(Call(ListEvictionsRequest{BuildTarget(true, false)}), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(ListEvictionsRequest{BuildTarget(false, true)}), ErrorCode::kPermissionDenied);
  EXPECT_ERROR(Call(DescribeBaseRequest{.capability = BuildTarget(true, false).capability}),
               ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(DescribeBaseRequest{.capability = BuildTarget(false, true).capability}),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(Call(DataEndRequest{BuildTarget(false, false)}), ErrorCode::kUnavailable);
  EXPECT_ERROR(Call(DataEndRequest{}), ErrorCode::kPermissionDenied);
}

TEST_F(StorageShardAccessTest, CapabilityCoversOneFileAndJobUntilItExpires) {
  ObjectTarget target = BuildTarget(true, true);
  EXPECT_ERROR(Call(WriteRequest{target, {MakeJobId("other")}}), ErrorCode::kPermissionDenied);
  executor_.RunFor(1min);
  EXPECT_ERROR(Call(ReadRequest{target, {kJob}}), ErrorCode::kCapabilityExpired);
  target.object.file = FileId{8};
  EXPECT_ERROR(Call(ReadRequest{target, {kJob}}), ErrorCode::kPermissionDenied);
}

TEST_F(StorageShardAccessTest, ChunkReadNeedsTheReadCapabilityOfItsFileAndJob) {
  ReadChunkRequest allowed{.file = kFile, .capability = BuildTarget(true, false).capability, .tag = {kJob}};
  EXPECT_ERROR(Call(allowed), ErrorCode::kPermissionDenied);
  allowed.chunk.base = allowed.grant.first = allowed.grant.last = BaseId{1};
  key_.SignGrant(kFile, kUid, allowed.grant);
  EXPECT_ERROR(Call(allowed), ErrorCode::kUnavailable);
  std::vector<ReadChunkRequest> requests(3, allowed);
  requests[0].file = FileId{8};
  requests[1].tag.job = kRepairJob;
  requests[2].capability = BuildTarget(false, true).capability;
  for (const ReadChunkRequest& request : requests) EXPECT_ERROR(Call(request), ErrorCode::kPermissionDenied);
}

TEST_F(StorageShardAccessTest, OtherChunkRequestsNeedClusterKey) {
  EXPECT_ERROR(Call(CreateChunkRequest{}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(WriteChunkRequest{}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(SealChunkRequest{}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(ListChunksRequest{}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(InspectChunkRequest{}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(DeleteChunksRequest{}), ErrorCode::kNotPermitted);
}

TEST_F(StorageShardAccessTest, MaintenanceRequestsNeedClusterKey) {
  EXPECT_ERROR(Call(TruncateObjectsRequest{.objects = {{kFile}}}), ErrorCode::kNotPermitted);
  EXPECT_ERROR(Call(DeleteFilesRequest{.files = {kFile}}), ErrorCode::kNotPermitted);
}

}  // namespace
}  // namespace fairfs
