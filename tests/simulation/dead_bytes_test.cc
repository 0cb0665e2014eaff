// Ordinary users read migrated files whose bases have truncated or overwritten bytes.
#include "protocol/chunk_messages.h"
#include "protocol/live_read_messages.h"
#include "simulation/migrated_file_fixture.h"

namespace fairfs {
namespace {

constexpr uint32_t kReaderUid = 1002;
constexpr uint64_t kFileSize = 600 * kKiB;

class DeadBytesTest : public MigratedFileFixture {
 protected:
  void StartWithMigratedFile(uint64_t seed = 1, uint64_t size = kFileSize) {
    capability_key_ = CapabilityKey(ClusterKey::Generate());
    StartCluster(seed);
    cluster_->network().AddDeliveryFilter([this](const Envelope& envelope, Delivery&) {
      if (!envelope.is_reply && envelope.type == ReadLiveBytesRequest::kType) ++live_read_count_;
    });
    contents_ = MakeData(size, seed);
    PutFile(contents_);
    Migrate();
  }

  User& AddOrdinaryUser(uint32_t uid) {
    return users_.emplace_back(*cluster_, fmt::format("ordinary{}", users_.size()),
                               Peer{.uid = uid, .gid = uid});
  }

  File OpenAs(uint32_t uid) {
    User& user = AddOrdinaryUser(uid);
    const OpenRequest request{.context = {.credentials = {uid, uid}}, .path = {.path = "file"}};
    return user.files.emplace_back(
        Wait<File>([&](auto done) { user.core.Open(request, 0, {}, std::move(done)); }).value());
  }

  void ChangeOwner(uint32_t uid) {
    const SetAttributesRequest request{.path = {.path = "file"}, .uid = uid};
    ASSERT_OK(Wait<SetAttributesRequest::Reply>(
        [&](auto done) { users_.front().core.CallMetadata(request, {}, std::move(done)); }));
  }

  void Overwrite(uint64_t offset, uint64_t length) {
    const std::string data = MakeData(length, ++write_count_ + 1000);
    const File file = Open(users_.front());
    ASSERT_OK(Write(file, offset, data));
    Close(file);
    contents_.resize(std::max(contents_.size(), offset + length));
    contents_.replace(offset, length, data);
  }

  void TruncateFile(uint64_t size) {
    const File file = Open(users_.front());
    Truncate(file, size);
    Close(file);
    contents_.resize(size);
  }

  // Opens the file as a modified client would, and tries each of its grants on each chunk.
  uint64_t CountReadableChunks(uint32_t uid) {
    User& user = AddOrdinaryUser(uid);
    const OpenRequest open{.context = {.credentials = {uid, uid}}, .path = {.path = "file"}};
    view_ =
        Wait<OpenReply>([&](auto done) { user.core.CallMetadata(open, {}, std::move(done)); }).value().file;
    const BaseRecord& base = view_.segments.at(0).bases.bases.at(0);
    std::vector<BaseGrant> grants = view_.base_grants.value();
    grants.push_back({base.id, grants.at(0).last, grants.at(0).signature});
    const ClusterMap map = cluster_->GetStatus().value().map;
    const auto is_readable = [&](const ChunkSize& chunk) {
      const DiskId disk = FindChunkMember(*map.FindCodeTable(chunk.id.set.table), chunk.id)->disk;
      return std::ranges::any_of(grants, [&](const BaseGrant& grant) {
        const ReadChunkRequest request{.disk = disk,
                                       .chunk = chunk.id,
                                       .file = view_.capability.file,
                                       .capability = view_.capability,
                                       .tag = {.job = view_.capability.job},
                                       .length = 4 * kKiB,
                                       .grant = grant};
        return Send(map.disks[disk.value].address, request).has_value();
      });
    };
    return std::ranges::count_if(BaseMap(base).ListChunks(), is_readable);
  }

  // Returns the bytes that a server gives the user of the last CountReadableChunks.
  uint64_t CountLiveBytes() {
    const SegmentLayout& layout = view_.segments.at(0);
    uint64_t byte_count = 0;
    for (uint64_t offset = 0; offset < kFileSize; offset += layout.stripe_unit) {
      const ReadLiveBytesRequest request{view_.capability,
                                         /*read_id=*/offset,
                                         /*segment=*/0,
                                         layout.bases.bases.at(0).id,
                                         {offset, offset + layout.stripe_unit}};
      byte_count += Send(cluster_->storage_hosts().front().GetAddress(), request).value().payload.size();
    }
    return byte_count;
  }

  template <typename Request>
  Result<WithPayload<typename Request::Reply>> Send(const Address& address, const Request& request) {
    return Wait<WithPayload<typename Request::Reply>>([&](auto done) {
      SendRequest(*users_.back().transport, address, Lane::kData, request, Buffer(), 5s, std::move(done));
    });
  }

  std::string contents_;
  FileView view_;
  uint64_t write_count_ = 0;
  uint64_t live_read_count_ = 0;
};

TEST_F(DeadBytesTest, UnchangedBaseIsReadFromItsChunks) {
  StartWithMigratedFile();
  EXPECT_GE(CountReadableChunks(kReaderUid), 4);
  ExpectContents(OpenAs(kReaderUid), contents_);
  EXPECT_EQ(live_read_count_, 0);
}

TEST_F(DeadBytesTest, NewReaderGetsNoTruncatedByte) {
  StartWithMigratedFile();
  TruncateFile(kFileSize - 100);
  EXPECT_EQ(CountReadableChunks(kReaderUid), 0);
  EXPECT_EQ(CountLiveBytes(), kFileSize - 100);
  TruncateFile(kFileSize);
  EXPECT_EQ(CountReadableChunks(kReaderUid + 1), 0);
  EXPECT_EQ(CountLiveBytes(), kFileSize - 100);
  ExpectContents(OpenAs(kReaderUid), contents_);
}

TEST_F(DeadBytesTest, NewReaderGetsNoOverwrittenByte) {
  StartWithMigratedFile();
  Overwrite(/*offset=*/5000, /*length=*/100);
  EXPECT_EQ(CountReadableChunks(kReaderUid), 0);
  EXPECT_EQ(CountLiveBytes(), kFileSize - 100);
  ExpectContents(OpenAs(kReaderUid), contents_);
}

TEST_F(DeadBytesTest, OnlyTheOwnerOfThatTimeReadsTheChunksOfAChangedBase) {
  StartWithMigratedFile();
  ChangeOwner(kReaderUid);
  Overwrite(/*offset=*/0, /*length=*/100);
  EXPECT_EQ(CountReadableChunks(kReaderUid), 0);
  Migrate();
  Overwrite(/*offset=*/0, /*length=*/100);
  ExpectContents(OpenAs(kReaderUid), contents_);
  EXPECT_EQ(live_read_count_, 0);
}

TEST_F(DeadBytesTest, NewReaderSurvivesTheLossOfAnyTwoServers) {
  StartWithMigratedFile();
  TruncateFile(kFileSize - 100);
  std::deque<StorageHost>& hosts = cluster_->storage_hosts();
  for (size_t first = 0; first < hosts.size(); ++first) {
    for (size_t second = 0; second < first; ++second) {
      for (const size_t index : {first, second}) hosts[index].Kill();
      ExpectContents(OpenAs(kReaderUid), contents_);
      for (const size_t index : {first, second}) hosts[index].Start();
      ASSERT_OK(cluster_->WaitUntilSettled());
    }
  }
}

TEST_F(DeadBytesTest, NewReaderLeavesASilentOrIsolatedServer) {
  for (const bool is_isolated : {false, true}) {
    SCOPED_TRACE(is_isolated ? "only the reader reaches the server" : "only the reader misses the server");
    StartWithMigratedFile();
    Overwrite(/*offset=*/0, /*length=*/1);
    const File reader = OpenAs(kReaderUid);
    cluster_->network().AddDeliveryFilter(
        [is_isolated, server = std::string()](const Envelope& envelope, Delivery& delivery) mutable {
          if (server.empty() && envelope.type == ReadLiveBytesRequest::kType) server = envelope.destination;
          if (server.empty() || (envelope.source != server && envelope.destination != server)) return;
          const bool is_reader_link =
              envelope.source.starts_with("ordinary") || envelope.destination.starts_with("ordinary");
          delivery.is_dropped |= is_reader_link != is_isolated;
        });
    const Result<std::string> contents = Read(reader, 0, 4 * kKiB, /*timeout=*/2900ms);
    ASSERT_OK(contents);
    EXPECT_TRUE(*contents == contents_.substr(0, 4 * kKiB));
  }
}

TEST_F(DeadBytesTest, NewReaderFinishesBesideAContinuousWriter) {
  StartWithMigratedFile();
  const File writer = Open(users_.front());
  const auto write_next = std::make_shared<std::function<void(uint64_t)>>();
  bool is_stopped = false;
  *write_next = [&](uint64_t offset) {
    writer->Write(offset, std::string_view(contents_).substr(offset, 1), {},
                  [&, offset](const Result<void>&) {
                    if (!is_stopped) (*write_next)(offset + 2);
                  });
  };
  (*write_next)(0);
  RunFor(100ms);
  const Result<std::string> contents = Read(OpenAs(kReaderUid), 0, kFileSize, /*timeout=*/1s);
  EXPECT_TRUE(contents && *contents == contents_);
  EXPECT_NE(live_read_count_, 0);
  is_stopped = true;
  RunFor(1s);
}

TEST_F(DeadBytesTest, OldAndNewReadersSeeEachChangeUnderFaults) {
  constexpr uint64_t kSize = 2 * kMiB;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    StartWithMigratedFile(seed, kSize);
    std::vector<File> readers;
    Random& random = cluster_->random();
    for (int step = 0; step < 12 && !HasFailure(); ++step) {
      const uint64_t choice = random.DrawBits() % 6;
      if (choice == 0) {
        Migrate();
      } else if (choice == 1) {
        TruncateFile(kSize - random.DrawBits() % (kSize * 3 / 4));
      } else {
        const uint64_t offset = random.DrawBits() % kSize;
        Overwrite(offset, 1 + random.DrawBits() % (200 * kKiB));
      }
      SimulatedHost& host = *cluster_->hosts()[random.DrawBits() % cluster_->hosts().size()];
      if (step % 3 == 0) host.Kill();
      if (step % 2 == 0) readers.push_back(OpenAs(kReaderUid + step));
      for (const File& reader : readers) ExpectContents(reader, contents_);
      host.Start();
      if (step % 3 == 0) {
        ASSERT_OK(cluster_->WaitUntilSettled());
      }
    }
  }
  EXPECT_GT(live_read_count_, 100);
}

}  // namespace
}  // namespace fairfs
