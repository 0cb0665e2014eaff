// Reads of migrated files by the production client, with failed, slow and unreachable disks.
#include "client/chunk_reader.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

constexpr uint64_t kFileSize = 3 * kMiB + 1234;
constexpr uint64_t kReadSize = 64 * kKiB;

class BaseReadTest : public MigratedFileFixture {
 protected:
  void StartWithMigratedFile(uint64_t seed = 1, ErasureCode code = {2, 2}) {
    StartCluster(seed, code);
    data_ = MakeData(kFileSize, seed);
    PutFile(data_);
    Migrate();
    cluster_->network().InterceptOutgoing([this](const InterceptedCall& call) {
      if (call.host.starts_with("user")) ++call_counts_[call.request.type];
    });
  }

  // Returns the hosts of the first `count` members of the code set that has the start of the file.
  std::vector<StorageHost*> FindMemberHosts(size_t count) {
    const auto id = std::make_shared<CodeSetId>();
    cluster_->network().InterceptOutgoing([id](const InterceptedCall& call) {
      if (call.request.type == ReadChunkRequest::kType)
        *id = DecodeMessage<ReadChunkRequest>(call.request.body).value().chunk.set;
    });
    const File file = Open(AddUser(), /*is_writable=*/false);
    EXPECT_OK(Read(file, 0, 1));
    Close(file);
    const ClusterMap map = cluster_->GetStatus().value().map;
    std::vector<StorageHost*> hosts;
    for (const CodeSetMember& member : map.FindCodeTable(id->table)->sets.at(id->index).members)
      hosts.push_back(&cluster_->storage_hosts()[map.FindDisk(member.disk)->server.value]);
    hosts.resize(count);
    return hosts;
  }

  // Returns the longest latency.
  Duration ReadSequentially(const File& file) {
    Duration max_latency{};
    for (uint64_t offset = 0; offset < data_.size(); offset += kReadSize) {
      const TimePoint start_time = cluster_->scheduler().GetTime();
      const Result<std::string> bytes = Read(file, offset, kReadSize);
      EXPECT_OK(bytes);
      EXPECT_TRUE(bytes.value_or("") == data_.substr(offset, kReadSize)) << "offset " << offset;
      max_latency = std::max(max_latency, cluster_->scheduler().GetTime() - start_time);
    }
    return max_latency;
  }

  // Reads a new file in a new cluster, and returns the number of bytes that were requested from chunks.
  uint64_t StreamWithLostMember(size_t member_index, bool is_source_lost) {
    StartWithMigratedFile();
    const ClusterMap map = cluster_->GetStatus().value().map;
    FindMemberHosts(member_index + 1).back()->Kill();
    RunFor(3s);
    // A read of the client asks for at most kReadSize bytes, so a longer request belongs to a run.
    size_t run_request_count = 0;
    uint64_t requested_bytes = 0;
    cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
      if (call.request.type != ReadChunkRequest::kType || !call.host.starts_with("user")) return;
      const auto request = DecodeMessage<ReadChunkRequest>(call.request.body).value();
      requested_bytes += request.length;
      if (request.length > kReadSize && run_request_count++ == 0 && is_source_lost)
        cluster_->storage_hosts()[map.FindDisk(request.disk)->server.value].SetPaused(true);
    });
    EXPECT_LT(ReadSequentially(Open(AddUser(), /*is_writable=*/false)), is_source_lost ? 5s : 200ms);
    EXPECT_GT(run_request_count, 0);
    users_.clear();
    cluster_.reset();
    return requested_bytes;
  }

  // Damages the block at `offset` of the file on the first `count` hard disks that have its bytes.
  void CorruptCopies(uint64_t offset, size_t count, size_t skipped_count = 0) {
    for (StorageHost& host : cluster_->storage_hosts()) {
      MemoryImage& image = host.disks().front().image();
      const size_t address = image.Read(0, image.GetSize()).view().find(data_.substr(offset, 64));
      if (address == std::string::npos || count == 0) continue;
      if (skipped_count != 0) {
        --skipped_count;
        continue;
      }
      image.Corrupt(address);
      --count;
    }
    EXPECT_EQ(count, 0);
  }

  std::string data_;
  std::map<MessageType, size_t> call_counts_;
};

TEST_F(BaseReadTest, OverwritesTruncationsAndExtensionsLieOnTopOfTheBase) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    StartWithMigratedFile(seed);
    const File writer = Open(AddUser());
    const File reader = Open(AddUser(), /*is_writable=*/false);
    for (uint64_t step = 0; step < 12; ++step) {
      const uint64_t draw = MixBits(seed * 100 + step);
      const uint64_t offset = (draw >> 8) % (kFileSize + kMiB);
      if (draw % 4 == 0) {
        Truncate(writer, offset);
        data_.resize(offset);
      } else {
        const std::string bytes = MakeData(1 + (draw >> 40) % (200 * kKiB), draw);
        ASSERT_OK(Write(writer, offset, bytes));
        data_.resize(std::max(data_.size(), offset + bytes.size()));
        data_.replace(offset, bytes.size(), bytes);
      }
      if (step == 6) Migrate();
      ExpectContents(reader, data_);
    }
  }
}

TEST_F(BaseReadTest, CopiesWithDifferentBadBlocksAreReadWithoutARepair) {
  StartWithMigratedFile(/*seed=*/1, {1, 2});
  dropped_type_ = InspectChunkRequest::kType;
  for (size_t index = 0; index < 3; ++index) CorruptCopies(10000 + index * 20000, /*count=*/1, index);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(BaseReadTest, LostBlockFailsOnlyItsOwnReadsAndOnlyUntilItIsOverwritten) {
  StartWithMigratedFile(/*seed=*/1, {1, 2});
  CorruptCopies(8 * kKiB, /*count=*/3);
  const File file = Open(AddUser());
  for (int round = 0; round < 2; ++round) {
    EXPECT_ERROR(Read(file, 0, kMiB), ErrorCode::kCorrupt);
    EXPECT_TRUE(Read(file, 0, 8 * kKiB).value() == data_.substr(0, 8 * kKiB));
    EXPECT_TRUE(Read(file, 12 * kKiB, kMiB).value() == data_.substr(12 * kKiB, kMiB));
    RunFor(5s);
  }
  ASSERT_OK(Write(file, 8 * kKiB, data_.substr(8 * kKiB, 4 * kKiB)));
  ExpectContents(file, data_);
  Close(file);
  Migrate();
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(BaseReadTest, StreamDecodesALostCellInOneRunAndSurvivesTheLossOfItsSource) {
  // Each cell is read once, except in the first stripe, where the stream is not known yet.
  for (const size_t member_index : {0, 1}) {
    EXPECT_LE(StreamWithLostMember(member_index, /*is_source_lost=*/false), kFileSize + 256 * kKiB);
    StreamWithLostMember(member_index, /*is_source_lost=*/true);
  }
}

TEST_F(BaseReadTest, ReadDoesNotWaitForTheRunOfAnotherJob) {
  StartWithMigratedFile();
  FindMemberHosts(1).back()->Kill();
  RunFor(3s);
  User& user = AddUser();
  const File stream = Open(user, /*is_writable=*/false);
  const OpenRequest other_request{.context = {.job = "other"}, .path = {.path = "file"}};
  const File other = user.files.emplace_back(
      Wait<File>([&](auto done) { user.core.Open(other_request, 0, {}, std::move(done)); }).value());
  // A read of the client asks for at most kReadSize bytes, so a longer request belongs to a run.
  const auto has_run = std::make_shared<bool>();
  cluster_->network().AddDeliveryFilter([has_run](const Envelope& envelope, Delivery& delivery) {
    if (envelope.type != ReadChunkRequest::kType || envelope.size < kReadSize + 4 * kKiB) return;
    *has_run = true;
    delivery.delay += 1s;
  });
  std::string bytes(kReadSize, '?');
  bool is_done = true;
  uint64_t offset = 0;
  for (; !*has_run; offset += kReadSize) {
    ASSERT_LT(offset, kFileSize);
    is_done = false;
    stream->Read(offset, bytes, {}, [&](const Result<size_t>&) { is_done = true; });
    ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return is_done || *has_run; }, 10s));
  }
  EXPECT_EQ(Read(other, offset, 100, /*timeout=*/300ms).value_or("error"), data_.substr(offset, 100));
  EXPECT_FALSE(is_done);
  ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return is_done; }, 10s));
}

TEST_F(BaseReadTest, ReadOfUnavailableChunksEndsAtItsDeadline) {
  StartWithMigratedFile();
  const File reader = Open(AddUser(), /*is_writable=*/false);
  for (StorageHost* host : FindMemberHosts(3)) host->Kill();
  RunFor(3s);
  for (Duration timeout = 3s; timeout < 4s; timeout += 250ms) {
    const TimePoint start_time = cluster_->scheduler().GetTime();
    EXPECT_ERROR(Read(reader, 0, kReadSize, timeout), ErrorCode::kDeadlineExceeded);
    EXPECT_LE((cluster_->scheduler().GetTime() - start_time - timeout) / 1ms, 21);
  }
}

TEST_F(BaseReadTest, UnalignedStreamsOfAWideCodeDecodeRightWithTwoServersDown) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    StartWithMigratedFile(seed, {4, 2});
    const File file = Open(AddUser(), /*is_writable=*/false);
    ReadSequentially(file);
    for (const uint64_t index : {seed, seed + 1}) cluster_->storage_hosts()[index].Kill();
    RunFor(3s);
    for (const uint64_t length : {uint64_t{5000} * seed, uint64_t{100001}, 300 * kKiB}) {
      for (uint64_t offset = seed * 777; offset + length <= kFileSize; offset += length)
        ASSERT_TRUE(Read(file, offset, length).value() == data_.substr(offset, length))
            << "offset " << offset;
    }
  }
}

TEST_F(BaseReadTest, LeaseSkipsTheGroupsUntilAWriterOpensTheFile) {
  StartWithMigratedFile();
  const File reader = Open(AddUser(), /*is_writable=*/false);
  ReadSequentially(reader);
  EXPECT_GT(call_counts_[PrefetchChunkRequest::kType], 0);
  RunFor(1s);
  ReadSequentially(reader);
  call_counts_.clear();
  ReadSequentially(reader);
  EXPECT_EQ(call_counts_[ReadRequest::kType], 0);

  const File writer = Open(AddUser());
  ASSERT_OK(Write(writer, 2 * kMiB, "new"));
  data_.replace(2 * kMiB, 3, "new");
  ReadSequentially(reader);
}

TEST_F(BaseReadTest, AnyTwoServersMayFailInAnyWay) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    StartWithMigratedFile(seed, seed % 2 == 0 ? ErasureCode{3, 2} : ErasureCode{2, 2});
    const File reader = Open(AddUser(), /*is_writable=*/false);
    if (seed % 3 == 0) ReadSequentially(reader);
    const uint64_t first_host = MixBits(seed) % 6;
    for (const uint64_t index : {first_host, (first_host + 1 + MixBits(seed + 100) % 5) % 6}) {
      StorageHost& host = cluster_->storage_hosts()[index];
      const uint64_t fault = MixBits(seed * 10 + index) % 4;
      if (fault == 0) {
        host.SetPaused(true);
      } else if (fault == 1) {
        host.Kill();
      } else {
        host.CutPower();
      }
      if (fault != 3) continue;
      for (SimulatedDisk& disk : host.disks()) disk.Wipe();
      host.Start();
    }
    EXPECT_LT(ReadSequentially(reader), 3s);
  }
}

TEST_F(BaseReadTest, DamagedBlocksAreDecoded) {
  StartWithMigratedFile();
  size_t damage_count = 0;
  for (const size_t index : {0, 3}) {
    MemoryImage& image = cluster_->storage_hosts()[index].disks()[0].image();
    const Buffer bytes = image.Read(0, image.GetSize());
    for (uint64_t offset = 0; offset < kFileSize; offset += 128 * kKiB) {
      const size_t address = bytes.view().find(data_.substr(offset, 64));
      if (address == std::string_view::npos) continue;
      image.Corrupt(address);
      ++damage_count;
    }
  }
  ASSERT_GT(damage_count, 0);
  ExpectContents(Open(AddUser(), /*is_writable=*/false), data_);
}

TEST_F(BaseReadTest, ChunksOfUnreachableServersAreRelayed) {
  StartWithMigratedFile();
  const File reader = Open(AddUser(), /*is_writable=*/false);
  const std::string name = fmt::format("user{}", users_.size() - 1);
  for (size_t index = 0; index < 4; ++index)
    cluster_->network().BlockLink(name, cluster_->storage_hosts()[index].name());
  ExpectContents(reader, data_);
}

TEST_F(BaseReadTest, ThirdLossGivesAnErrorAndNoWrongBytes) {
  for (const bool is_replaced : {false, true}) {
    SCOPED_TRACE(is_replaced);
    StartWithMigratedFile(/*seed=*/1, {3, 2});
    const File reader = Open(AddUser(), /*is_writable=*/false);
    for (StorageHost* host : FindMemberHosts(3)) {
      host->CutPower();
      for (SimulatedDisk& disk : host->disks()) disk.Wipe();
      if (is_replaced) host->Start();
    }
    const auto expect_errors = [&](ErrorCode code) {
      size_t error_count = 0;
      for (uint64_t offset = 0; offset < kFileSize; offset += kReadSize) {
        const Result<std::string> bytes = Read(reader, offset, kReadSize, 40s);
        if (bytes) {
          EXPECT_TRUE(*bytes == data_.substr(offset, kReadSize));
        } else {
          EXPECT_ERROR(bytes, code);
          ++error_count;
        }
      }
      EXPECT_GT(error_count, 0);
    };
    expect_errors(ErrorCode::kDeadlineExceeded);  // Nothing tells that the disks will not return.
    std::vector<DiskId> lost_disks;
    const ClusterMap map = cluster_->GetStatus().value().map;
    for (const DiskInfo& disk : map.disks) {
      if (!disk.is_up) lost_disks.push_back(disk.id);
    }
    ASSERT_OK(cluster_->AcceptChunkLoss(lost_disks));
    expect_errors(ErrorCode::kCorrupt);
  }
}

TEST_F(BaseReadTest, ReadWaitsInEachOutageOfTooManyMembers) {
  StartWithMigratedFile(/*seed=*/1, {3, 2});
  const File reader = Open(AddUser(), /*is_writable=*/false);
  const std::vector<StorageHost*> hosts = FindMemberHosts(3);
  for (const Duration outage : {6s, 6s, 60s}) {
    for (StorageHost* host : hosts) host->SetPaused(true);
    EXPECT_ERROR(Read(reader, 0, kFileSize, outage), ErrorCode::kDeadlineExceeded);
    for (StorageHost* host : hosts) host->SetPaused(false);
    RunFor(35s);
  }
  ExpectContents(reader, data_);
}

TEST_F(BaseReadTest, ReadWaitsForALongOutageOfAllServers) {
  StartWithMigratedFile();
  const File reader = Open(AddUser(), /*is_writable=*/false);
  for (StorageHost& host : cluster_->storage_hosts()) host.Kill();
  std::string bytes(kFileSize, '?');
  std::optional<Result<size_t>> length;
  reader->Read(0, bytes, {}, [&](Result<size_t> result) { length = std::move(result); });
  RunFor(60s);
  for (StorageHost& host : cluster_->storage_hosts()) host.Start();
  ASSERT_TRUE(cluster_->scheduler().RunUntil([&] { return length.has_value(); }, 30s));
  ASSERT_OK(*length);
  EXPECT_TRUE(bytes == data_);
}

}  // namespace
}  // namespace fairfs
