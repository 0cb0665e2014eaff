// Writes whose segments move, against the production servers in virtual time.
#include <gtest/gtest-spi.h>

#include "client/test_fixture.h"
#include "replication/peer_messages.h"

namespace fairfs {
namespace {

class MoveTest : public ClientTest {
 protected:
  MoveTest() { disk_sizes = {64 * kMiB, 64 * kMiB, 192 * kMiB, 256 * kMiB, 256 * kMiB}; }

  std::shared_ptr<FileHandle> Create(const std::string& path, const LayoutPolicy& policy) {
    const OpenRequest request{.path = {.path = path}, .is_writable = true, .create = true, .policy = policy};
    return Wait<std::shared_ptr<FileHandle>>(
               [&](auto done) { first.core.Open(request, 0, {}, std::move(done)); })
        .value();
  }

  // Writes a new file on servers 0 and 1 until they are full.
  void FillSmallServers() {
    const auto filler = Create("filler", {.servers = {ServerId{0}, ServerId{1}}});
    const std::string data = GenerateBytes(kMiB);
    Result<void> written;
    for (uint64_t offset = 0; written; offset += data.size()) written = Write(*filler, offset, data);
    EXPECT_ERROR(written, ErrorCode::kNoSpace);
  }

  // Returns a file that is placed on servers 0 and 1, and may move anywhere.
  std::shared_ptr<FileHandle> CreateOnSmallServers(std::string_view data, uint32_t stripe_unit = 0) {
    auto file = Create("file", {.stripe_unit = stripe_unit, .servers = {ServerId{0}, ServerId{1}}});
    EXPECT_OK(Write(*file, 0, data));
    EXPECT_OK(Call(first,
                   SetLayoutPolicyRequest{.path = {.path = "file"}, .policy = {.stripe_unit = stripe_unit}}));
    return file;
  }

  uint64_t SumDataBytes(FileId file) {
    uint64_t byte_count = 0;
    for (const StorageServer& server : servers) {
      const Store& store = server.shard.disks().front()->engine()->GetStore();
      for (const GroupId group : store.ListGroups()) {
        for (const ObjectSummary& summary : store.ListObjects({group}, SIZE_MAX)) {
          byte_count += summary.object.file == file ? summary.data_bytes : 0;
        }
      }
    }
    return byte_count;
  }
};

TEST_F(MoveTest, PlacedSegmentLeavesFullServers) {
  const std::string data = GenerateBytes(12 * kMiB);
  const uint64_t first_size = 2 * kMiB + 1000;  // Ends inside a stripe unit, which cannot move.
  const auto file = CreateOnSmallServers(std::string_view(data).substr(0, first_size));
  const auto stale_file = Open(second);
  FillSmallServers();

  ASSERT_OK(Write(*file, first_size, std::string_view(data).substr(first_size)));
  EXPECT_EQ(GetSize(second), data.size());
  EXPECT_TRUE(Read(*stale_file, 0, data.size()) == data);
}

TEST_F(MoveTest, FirstSegmentMovesAndIsTruncatedAndDeleted) {
  auto file = CreateOnSmallServers("", kMinStripeUnit);
  const FileId id{file->GetAttributes().inode};
  FillSmallServers();
  const std::string data = GenerateBytes(kMiB);
  ASSERT_OK(Write(*file, 0, data));
  EXPECT_TRUE(Read(*Open(second), 0, kMiB) == data);

  ASSERT_OK(Truncate(*file, 1000));
  EXPECT_EQ(SumDataBytes(id), 2 * 1000);
  EXPECT_EQ(GetSize(second), 1000);
  ASSERT_OK(Close(*file));
  ASSERT_OK(Call(second, CloseSessionRequest()));
  ASSERT_OK(Call(first, RemoveRequest{.path = {.path = "file"}}));
  executor.RunFor(5s);
  EXPECT_EQ(SumDataBytes(id), 0);
}

TEST_F(MoveTest, OtherMetadataCannotSealTruncateOrDelete) {
  const auto file = Create("file", {});
  ASSERT_OK(Write(*file, 0, "data"));
  const FileId id{file->GetAttributes().inode};
  const ClusterMap map = Call(first, GetClusterStatusRequest()).value().map;
  const GroupInfo& group = map.groups.at(0);
  const DiskInfo& primary = map.disks.at(group.members.front().disk.value);
  const auto call_primary = [&]<typename Request>(const Request& request) {
    return Wait<typename Request::Reply>(
        [&](auto done) { SendRequest(first.transport, primary.address, request, 5s, std::move(done)); });
  };
  const ObjectTarget target{
      .object = {group.id, id}, .disk = primary.id, .epoch = group.epoch, .generation = 100};
  const uint64_t own_id = map.GetIdentity().id;
  for (const FileSystemIdentity sender : {FileSystemIdentity{own_id, 1}, FileSystemIdentity{own_id + 1, 0}}) {
    EXPECT_ERROR(call_primary(SealObjectRequest{target, /*max_gap=*/0, sender}), ErrorCode::kUnavailable);
    EXPECT_ERROR(call_primary(TruncateObjectsRequest{
                     group.id, primary.id, group.epoch, {{id, 0, target.generation}}, sender}),
                 ErrorCode::kUnavailable);
    EXPECT_ERROR(call_primary(DeleteFilesRequest{primary.id, {id}, sender}), ErrorCode::kUnavailable);
  }
  EXPECT_EQ(SumDataBytes(id), 2 * 4);
}

TEST_F(MoveTest, OtherMetadataCannotReplaceTheLogMark) {
  const ClusterMap map = Call(first, GetClusterStatusRequest()).value().map;
  const DiskInfo& disk = map.disks.front();
  const auto store_mark = [&](uint64_t log_id, FileSystemIdentity sender) {
    const StoreLogMarkRequest request{disk.id, {log_id, /*index=*/1}, sender};
    return Wait<EmptyReply>(
        [&](auto done) { SendRequest(first.transport, disk.address, request, 5s, std::move(done)); });
  };
  const FileSystemIdentity own = map.GetIdentity();
  EXPECT_OK(store_mark(/*log_id=*/1, own));
  EXPECT_ERROR(store_mark(/*log_id=*/2, {own.id, own.restore_stamp + 1}), ErrorCode::kUnavailable);
  EXPECT_ERROR(store_mark(/*log_id=*/3, {own.id + 1, own.restore_stamp}), ErrorCode::kUnavailable);
  const Store& store = servers[disk.server.value].shard.disks().front()->engine()->GetStore();
  EXPECT_EQ(store.GetWitnessedLog().log_id, 1);
}

TEST_F(MoveTest, HolesBetweenWrittenUnitsLeaveFullServers) {
  const auto file = Create("file", {.stripe_unit = kMinStripeUnit, .servers = {ServerId{0}, ServerId{1}}});
  const std::string data = GenerateBytes(8 * kMiB);
  const auto write_units = [&](uint64_t first_offset) {
    for (uint64_t offset = first_offset; offset < data.size(); offset += 2 * kMinStripeUnit) {
      ASSERT_OK(Write(*file, offset, std::string_view(data).substr(offset, kMinStripeUnit)));
    }
  };
  write_units(0);
  ASSERT_OK(Call(first, SetLayoutPolicyRequest{.path = {.path = "file"}}));
  FillSmallServers();
  write_units(kMinStripeUnit);
  EXPECT_TRUE(Read(*Open(second), 0, data.size()) == data);
}

TEST_F(MoveTest, FullServersAcceptOverwrites) {
  const auto file = CreateOnSmallServers(GenerateBytes(4 * kMiB));
  FillSmallServers();
  const std::string data = GenerateBytes(4 * kMiB, /*seed=*/2);
  for (uint64_t offset = 0; offset < data.size(); offset += kMinStripeUnit) {
    ASSERT_OK(Write(*file, offset, std::string_view(data).substr(offset, kMinStripeUnit)));
  }
  EXPECT_TRUE(Read(*file, 0, data.size()) == data);
}

TEST_F(MoveTest, RefusalInALaterEpochSettlesALostAttempt) {
  const auto file = CreateOnSmallServers("a");
  std::optional<ObjectTarget> first_target;
  first.transport.interceptor = [&](const Address& address, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType) return false;
    const ObjectTarget target = Decode<WriteRequest>(request.body)->target;
    if (!first_target) {
      first_target = target;
      isolated_hosts = {address.substr(0, address.find(':'))};
    }
    if (target.epoch == first_target->epoch) return false;
    executor.Post([done = std::move(done)]() mutable { done(MakeError(ErrorCode::kNoSpace, "injected")); });
    return true;
  };
  EXPECT_ERROR(Write(*file, 1, "b"), ErrorCode::kNoSpace);
}

TEST_F(MoveTest, RefusalInTheSameEpochLeavesALostAttemptOpen) {
  const auto file = CreateOnSmallServers("a");
  ErrorCode code = ErrorCode::kOutcomeUnknown;
  first.transport.interceptor = [&](const Address&, const Message& request, Callback<Message>& done) {
    if (request.type != WriteRequest::kType) return false;
    executor.Post([&, done = std::move(done)]() mutable {
      done(MakeError(std::exchange(code, ErrorCode::kNoSpace), "injected"));
    });
    return true;
  };
  EXPECT_ERROR(Write(*file, 1, "b"), ErrorCode::kOutcomeUnknown);
}

TEST_F(MoveTest, StaleClientReadsOldDataWithoutMetadataServers) {
  const std::string data = GenerateBytes(2 * kMiB);
  const auto file = CreateOnSmallServers(data);
  const auto stale_file = Open(second);
  FillSmallServers();
  ASSERT_OK(Write(*file, data.size(), data));
  isolated_hosts = {"metadata"};
  EXPECT_TRUE(Read(*stale_file, 0, data.size()) == data);
}

TEST_F(MoveTest, NewStripeUnitsLeaveTheReserveToPartlyWrittenOnes) {
  constexpr uint64_t kRegionCount = 6;
  const std::string data = GenerateBytes(kMiB);
  const auto file = Create("file", {.stripe_unit = kMinStripeUnit, .servers = {ServerId{0}, ServerId{1}}});
  for (uint64_t region = 1; region <= kRegionCount; ++region) ASSERT_OK(Write(*file, region * kMiB, "a"));
  ASSERT_OK(Call(first, SetLayoutPolicyRequest{.path = {.path = "file"}}));
  FillSmallServers();
  for (uint64_t region = 1; region <= kRegionCount; ++region) ASSERT_OK(Write(*file, region * kMiB, data));
}

TEST_F(MoveTest, AbandonedStripeUnitsOnlyDelayOtherWrites) {
  const auto file = Create("file", {.stripe_unit = kMiB, .servers = {ServerId{0}, ServerId{1}}});
  const std::string data = GenerateBytes(kMiB / 8);
  const Store& store = servers[0].shard.disks().front()->engine()->GetStore();
  Result<void> written;
  for (uint64_t offset = kMiB; written; offset += kMiB) written = Write(*file, offset, data);
  EXPECT_ERROR(written, ErrorCode::kNoSpace);
  EXPECT_LT(store.GetUsage().free_bytes, kMiB);
}

TEST_F(MoveTest, SegmentLeavesFullServersWhoseSealsAreSlow) {
  const std::string data = GenerateBytes(12 * kMiB);
  const auto file = CreateOnSmallServers(std::string_view(data).substr(0, 2 * kMiB));
  FillSmallServers();
  for (StorageServer& server : servers) {
    server.transport.interceptor = [this](const Address&, const Message& request, Callback<Message>& done) {
      if (request.type != ReplicateRequest::kType) return false;
      done = [this, inner = std::move(done)](Result<Message> reply) mutable {
        executor.ScheduleAfter(900ms, [inner = std::move(inner), reply = std::move(reply)]() mutable {
          inner(std::move(reply));
        });
      };
      return false;
    };
  }
  ASSERT_OK(Write(*file, 2 * kMiB, std::string_view(data).substr(2 * kMiB)));
  EXPECT_TRUE(Read(*Open(second), 0, data.size()) == data);
}

class EqualDisksTest : public MoveTest {
 protected:
  EqualDisksTest() { disk_sizes = std::vector(4, 64 * kMiB); }

  // Writes `file` with calls of `call_size` bytes until one fails, and returns the acknowledged length.
  uint64_t FillFile(FileHandle& file, uint64_t call_size) {
    const std::string data(call_size, 'x');
    for (uint64_t offset = 0;; offset += call_size) {
      const auto prefix = std::make_shared<ByteRange>();
      const Result<void> written =
          Wait<void>([&](auto done) { file.WriteWithPrefix(offset, data, {}, prefix, std::move(done)); });
      if (written) continue;
      EXPECT_ERROR(written, ErrorCode::kNoSpace);
      return offset + (prefix->end - prefix->begin);
    }
  }
};

TEST_F(EqualDisksTest, WriteThatFillsTheDisksLeavesAPrefix) {
  for (const uint64_t call_size : {32 * kMiB, 16 * kMiB, 4 * kMiB, 1000 * kKiB}) {
    SCOPED_TRACE(call_size);
    const auto file = Open(first);
    const uint64_t length = FillFile(*file, call_size);
    EXPECT_GT(length, 96 * kMiB);
    const std::string contents = Read(*file, 0, length + call_size);
    EXPECT_EQ(contents.size(), length);
    EXPECT_EQ(contents.find('\0'), std::string::npos);
    ASSERT_OK(Close(*file));
    ASSERT_OK(Call(first, RemoveRequest{.path = {.path = "file"}}));
    executor.RunFor(5s);
  }
}

TEST_F(EqualDisksTest, WriteWaitsForTheSpaceOfARemovedOrTruncatedFile) {
  for (const bool is_removed : {true, false}) {
    SCOPED_TRACE(is_removed);
    const auto file = Open(first);
    FillFile(*file, kMiB);
    executor.RunFor(1s);
    if (is_removed) {
      ASSERT_OK(Close(*file));
      ASSERT_OK(Call(first, RemoveRequest{.path = {.path = "file"}}));
    } else {
      ASSERT_OK(Truncate(*file, 0));
    }
    EXPECT_OK(Write(*Open(first, fmt::format("other-{}", is_removed)), 0, GenerateBytes(2 * kMiB)));
  }
}

// The parameters are the write size and the narrow job's rank count.
class FillTest : public MoveTest, public testing::WithParamInterface<std::tuple<uint64_t, uint64_t>> {};

TEST_P(FillTest, CheckpointFillsUnevenDisksBesideNarrowFiles) {
  const auto [write_size, narrow_rank_count] = GetParam();
  constexpr uint64_t kRankCount = 24;
  constexpr uint64_t kRegionSize = 24 * kMiB;
  const std::string data = GenerateBytes(write_size);
  const auto checkpoint = Open(first, "checkpoint");
  const auto narrow = Create("narrow", {.servers = {ServerId{0}, ServerId{3}}});
  size_t running_count = 0;
  std::optional<double> used_fraction;  // At the checkpoint's first error.
  const std::function<void(FileHandle&, uint64_t)> write_next = [&](FileHandle& file, uint64_t offset) {
    ++running_count;
    file.Write(offset, data, {}, [&, offset](const Result<void>& written) {
      --running_count;
      if (written) return used_fraction ? void() : write_next(file, offset + data.size());
      EXPECT_ERROR(written, ErrorCode::kNoSpace);
      if (&file == narrow.get() || used_fraction) return;
      double free_bytes = 0;
      double capacity_bytes = 0;
      for (const StorageServer& server : servers) {
        const StoreUsage usage = server.shard.disks().front()->engine()->GetStore().GetUsage();
        free_bytes += usage.free_bytes;
        capacity_bytes += usage.capacity_bytes;
      }
      used_fraction = 1 - free_bytes / capacity_bytes;
    });
  };
  for (uint64_t rank = 0; rank < narrow_rank_count; ++rank) write_next(*narrow, rank * 64 * kMiB);
  for (uint64_t rank = 0; rank < kRankCount; ++rank) write_next(*checkpoint, rank * kRegionSize);
  executor.RunUntil([&] { return running_count == 0; }, 10min);
  EXPECT_GE(used_fraction.value_or(0), 0.95);
}

INSTANTIATE_TEST_SUITE_P(Patterns, FillTest,
                         testing::Values(std::tuple(96 * kKiB, 1), std::tuple(1536 * kKiB, 1),
                                         std::tuple(700000, 4), std::tuple(700000, 16),
                                         std::tuple(2500000, 4), std::tuple(2500000, 16)));

TEST_F(MoveTest, OverwritesMoveTheirGroupOffAFullDisk) {
  std::string data = GenerateBytes(16 * kMiB);
  const auto file = Create("file", {});
  ASSERT_OK(Write(*file, 0, data));
  FillSmallServers();
  // Each overwrite splits an extent, and the index entries use up the disks' reserve.
  for (uint64_t offset = 0; offset < data.size(); offset += 512) {
    ASSERT_OK(Write(*file, offset, "new"));
    data.replace(offset, 3, "new");
  }
  EXPECT_TRUE(Read(*file, 0, data.size()) == data);
}

TEST_F(MoveTest, OverwritesOfAnImmovableGroupMoveAnotherOffTheFullDisk) {
  std::string data = GenerateBytes(4 * kMiB);
  const auto file = CreateOnSmallServers(data);
  const std::string other_data = GenerateBytes(64 * kMiB);
  const auto other_file = Create("other", {});
  ASSERT_OK(Write(*other_file, 0, other_data));
  FillSmallServers();
  for (uint64_t offset = 0; offset < data.size(); offset += 512) {
    ASSERT_OK(Write(*file, offset, "new"));
    data.replace(offset, 3, "new");
  }
  EXPECT_TRUE(Read(*file, 0, data.size()) == data);
  EXPECT_TRUE(Read(*other_file, 0, other_data.size()) == other_data);
}

class SpareServerTest : public MoveTest {
 protected:
  SpareServerTest() { disk_sizes = {64 * kMiB, 256 * kMiB, 256 * kMiB}; }
};

TEST_F(SpareServerTest, OverwriteWaitsForTheDiskThatHasSpace) {
  isolated_hosts = {"storage2"};
  executor.RunFor(10s);
  std::string data = GenerateBytes(16 * kMiB);
  const auto file = Create("file", {});
  ASSERT_OK(Write(*file, 0, data));
  FillSmallServers();
  // Each overwrite splits an extent, and the index entries use up the disk's reserve.
  for (uint64_t offset = 0; !isolated_hosts.empty(); offset += 512) {
    ASSERT_LT(offset, data.size());
    const auto written = std::make_shared<std::optional<Result<void>>>();
    file->Write(offset, std::string_view("new"), {kNoTimeout},
                [written](Result<void> result) { *written = std::move(result); });
    if (!executor.RunUntil([&] { return written->has_value(); }, 60s)) isolated_hosts.clear();
    ASSERT_TRUE(executor.RunUntil([&] { return written->has_value(); }, 60s));
    ASSERT_OK(**written);
    data.replace(offset, 3, "new");
  }
  EXPECT_TRUE(Read(*file, 0, data.size()) == data);
}

class RepeatedMoveTest : public MoveTest {
 protected:
  RepeatedMoveTest() { disk_sizes = {128 * kMiB, 128 * kMiB, 256 * kMiB, 256 * kMiB}; }
};

TEST_F(RepeatedMoveTest, OverwriteWaitsForAnotherMoveIfTheDiskFillsAgain) {
  const std::string data = GenerateBytes(kMiB);
  for (int index = 0; index < 30; ++index) {
    ASSERT_OK(Write(*Create(fmt::format("other{}", index), {.stripe_unit = kMiB}), 0, data + data));
    executor.RunFor(1s);
  }
  const auto file = Create("file", {.stripe_unit = kMiB, .servers = {ServerId{0}, ServerId{1}}});
  for (uint64_t offset = 0; offset < 12 * kMiB; offset += kMiB) ASSERT_OK(Write(*file, offset, "header"));
  FillSmallServers();
  for (uint64_t offset = 0; offset < 12 * kMiB; offset += kMiB) {
    ASSERT_OK(Write(*file, offset, data)) << "offset " << offset;
    executor.RunFor(3s);
  }
}

TEST_F(MoveTest, UnregisteredServersInALayoutCreateNoGroups) {
  for (uint32_t index = 0; index < 100; ++index) {
    const auto file =
        Create(fmt::format("file{}", index), {.servers = {ServerId{3}, ServerId{4}, ServerId{100 + index}}});
    ASSERT_OK(Write(*file, 0, "a"));
  }
  // GroupSelector's limit for the unwritten allocations of one list.
  EXPECT_LE(Call(first, GetClusterStatusRequest()).value().map.groups.size(), 48);
}

TEST_F(MoveTest, GroupsOfALayoutWithADrainedServerStayOnTheirDisks) {
  const LayoutPolicy policy{.servers = {ServerId{0}, ServerId{1}}};
  for (const DiskInfo& disk : std::vector(Call(first, GetClusterStatusRequest()).value().map.disks)) {
    if (disk.server == ServerId{1}) {
      ASSERT_OK(Call(first, SetDiskModeRequest{.disk = disk.id, .mode = DiskMode::kDraining}));
    }
  }
  for (uint32_t index = 0; index < 20; ++index)
    ASSERT_OK(Write(*Create(fmt::format("file{}", index), policy), 0, "a"));
  executor.RunFor(5s);
  for (const GroupInfo& group : std::vector(Call(first, GetClusterStatusRequest()).value().map.groups)) {
    EXPECT_EQ(group.epoch, Epoch{1}) << "group " << group.id.value;
    // The controller returns the group to these servers once they have active disks again.
    EXPECT_EQ(group.allowed_servers, policy.servers) << "group " << group.id.value;
  }
}

TEST_F(MoveTest, GroupAllowsANamedServerThatHasNotRegisteredYet) {
  ASSERT_OK(Write(*Create("file", {.servers = {ServerId{3}, ServerId{4}, ServerId{5}}}), 0, "a"));
  EXPECT_TRUE(Call(first, GetClusterStatusRequest()).value().map.groups.at(0).IsServerAllowed(ServerId{5}));
}

// OTHER23, expected to fail. The index is twice the number of registered servers.
TEST_F(MoveTest, KnownIssueGroupOmitsAnUnregisteredServerWithAHighIndex) {
  ASSERT_OK(Write(*Create("file", {.servers = {ServerId{3}, ServerId{4}, ServerId{10}}}), 0, "a"));
  const GroupInfo group = Call(first, GetClusterStatusRequest()).value().map.groups.at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(group.IsServerAllowed(ServerId{10})), "IsServerAllowed");
}

// WRONG18, expected to fail. The file may use every server, and three of them are empty. But its group also
// holds a file whose layout names the full ones.
TEST_F(MoveTest, KnownIssueOverwriteOnFullServersGetsNoSpace) {
  const std::string data = GenerateBytes(4 * kMiB);
  const auto file = CreateOnSmallServers(data);
  FillSmallServers();
  Result<void> written;
  // Each overwrite splits an extent, and the index entries use up the disks' reserve.
  for (uint64_t offset = 0; offset < data.size() && written; offset += 512)
    written = Write(*file, offset, "new");
  const bool is_out_of_space = !written && written.error().code == ErrorCode::kNoSpace;
  EXPECT_OK(Write(*Open(first, "other"), 0, data));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_out_of_space), "is_out_of_space");
}

// SEC7, expected to fail. A modified client repeats a write after its close, in a segment that it has never
// allocated if the parameter is true, and otherwise at an offset past the end of its segment.
class ForgedWriteTest : public MoveTest, public testing::WithParamInterface<bool> {};

TEST_P(ForgedWriteTest, KnownIssueDataOutsideTheLayoutIsStored) {
  const auto file = Open(first);
  const FileId id{file->GetAttributes().inode};
  std::optional<std::pair<Address, Message>> forged_write;
  first.transport.interceptor = [&](const Address& address, const Message& message, Callback<Message>&) {
    if (message.type != WriteRequest::kType) return false;
    WriteRequest request = Decode<WriteRequest>(message.body).value();
    request.id.client.value += 1;
    if (GetParam()) request.target.object.segment = 1000;
    request.offset = kGiB;
    forged_write = {address,
                    Message{message.type, Encode(request), Buffer::CopyFrom(message.payload.view())}};
    return false;
  };
  ASSERT_OK(Write(*file, 0, GenerateBytes(kMinStripeUnit)));
  first.transport.interceptor = nullptr;
  ASSERT_OK(Close(*file));
  const uint64_t byte_count = SumDataBytes(id);
  std::ignore = Wait<Message>([&](auto done) {
    first.transport.Call(forged_write->first, Lane::kData, forged_write->second, 5s, std::move(done));
  });
  executor.RunFor(3min);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(SumDataBytes(id), byte_count), "SumDataBytes");
}

INSTANTIATE_TEST_SUITE_P(Objects, ForgedWriteTest, testing::Bool());

class FullReplacementTest : public MoveTest {
 protected:
  FullReplacementTest() { disk_sizes = {64 * kMiB, 64 * kMiB, 256 * kMiB, 256 * kMiB}; }
};

// HANG15, expected to fail. Server 3 fails during a write, and only the full servers can replace it.
TEST_F(FullReplacementTest, KnownIssueRetriedWriteWaitsWhileNoDiskHasSpace) {
  const std::string data = GenerateBytes(32 * kMiB);
  const auto file = Create("file", {.servers = {ServerId{2}, ServerId{3}}});
  ASSERT_OK(Write(*file, 0, data));
  FillSmallServers();
  isolated_hosts = {"storage3"};
  const auto written = std::make_shared<std::optional<Result<void>>>();
  file->Write(0, data, {kNoTimeout}, [written](Result<void> result) { *written = std::move(result); });
  executor.RunFor(30s);
  const bool has_returned = written->has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_returned), "has_returned");

  // Free space is all that the write waits for.
  ASSERT_OK(Wait<FileAttributes>(
      [&](auto done) { first.core.Truncate({.path = {.path = "filler"}}, {}, std::move(done)); }));
  ASSERT_TRUE(executor.RunUntil([&] { return written->has_value(); }, 60s));
  EXPECT_OK(**written);
}

}  // namespace
}  // namespace fairfs
