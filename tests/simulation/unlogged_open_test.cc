// Files that many clients read without log entries (metadata/shared_handle_table.h) survive their removal.
#include <ranges>

#include "simulation/scenario.h"

namespace fairfs {
namespace {

constexpr uint32_t kReaderCount = 32;

// A client that opens files only for reading.
class ReaderHost final : public SimulatedHost {
 public:
  ReaderHost(SimulationContext& context, uint32_t index)
      : SimulatedHost(context, fmt::format("reader{}", index)) {}
  ~ReaderHost() override { Kill(); }

  ClientCore& core() { return *core_; }

  // Opens random files among the first `file_count`, and verifies and closes them, until `end_time`.
  void StartLoad(uint32_t file_count, TimePoint end_time) {
    Random& random = context().scheduler.random();
    if (context().scheduler.GetTime() >= end_time) return;
    executor().ScheduleAfter(random.DrawDuration(20ms, 2s), [=, this] { StartLoad(file_count, end_time); });
    core_->Open({.path = MakeFilePath(random.DrawBelow(file_count))}, /*write_behind_bytes=*/0, {},
                [this, &random](Result<std::shared_ptr<FileHandle>> file) {
                  ASSERT_TRUE(file || file.error().code == ErrorCode::kNotFound) << file.error().message;
                  if (!file) return;
                  ++open_count;
                  executor().ScheduleAfter(random.DrawDuration(1ms, 40s),
                                           [this, file] { VerifyAndClose(*file); });
                });
  }

  size_t open_count = 0;    // Of the load's handles that have not been verified.
  size_t lost_count = 0;    // Of the handles whose file had been deleted.
  size_t orphan_count = 0;  // Of those whose file had no name any more.

 private:
  void StartComponents() override {
    core_.emplace(executor(), transport(), ClientCoreOptions{context().metadata_addresses, kLongTimeout});
  }
  void DestroyComponents() override {
    core_.reset();
    open_count = 0;
  }

  // A StatRequest by id does not replace an unlogged handle, and fails once the file has been deleted.
  void VerifyAndClose(const std::shared_ptr<FileHandle>& file) {
    core_->Stat({.path = {FileId{file->GetAttributes().inode}}}, {},
                [this, file](const Result<FileAttributes>& attributes) {
                  lost_count += !attributes;
                  orphan_count += attributes && attributes->link_count == 0;
                  const auto data = std::make_shared<std::string>(file->GetAttributes().size, '?');
                  file->Read(
                      0, *data, {},
                      [this, file, data, exists = attributes.has_value()](const Result<size_t>& length) {
                        if (length) {
                          EXPECT_THAT(DecodeData(0, data->substr(0, *length)),
                                      testing::ElementsAre(
                                          testing::FieldsAre(0, data->size(), testing::Ne(kNoWrite))));
                        }
                        lost_count += exists && !length;
                        file->Close({}, [this](const Result<void>&) { --open_count; });
                      });
                });
  }

  std::optional<ClientCore> core_;
};

class UnloggedOpenTest : public Scenario {
 protected:
  void StartReaders(uint32_t file_count, uint64_t seed = 1) {
    readers_.clear();
    StartCluster({.client_host_count = 1, .max_clock_drift = 0.05}, PlantedBug::kNone, seed);
    for (uint32_t file = 1; file < file_count; ++file) {
      ASSERT_OK(cluster_->CreateFile(file));
      Run(0, {.kind = OperationKind::kWrite, .file = file, .length = kLength});
    }
    for (uint32_t file = 0; file < file_count; ++file) GetClient(0).CloseFile(file);
    context_.emplace(cluster_->scheduler(), cluster_->network(), cluster_->metadata_addresses(), 0.05);
    for (uint32_t index = 0; index < kReaderCount; ++index) readers_.emplace_back(*context_, index).Start();
    cluster_->network().InterceptOutgoing(
        [this](const InterceptedCall& call) { ++call_counts_[call.request.type]; });
  }

  std::shared_ptr<FileHandle> Open(ReaderHost& reader) {
    return cluster_
        ->WaitForCallback<std::shared_ptr<FileHandle>>([&](auto done) {
          reader.core().Open({.path = MakeFilePath(0)}, /*write_behind_bytes=*/0, {}, std::move(done));
        })
        .value();
  }
  void Close(FileHandle& file) {
    ASSERT_OK(cluster_->WaitForCallback<void>([&](auto done) { file.Close({}, std::move(done)); }));
  }
  // Afterwards each reader's opens of file 0 are unlogged.
  void ShareFirstFile() {
    for (int round = 0; round < 3; ++round) {
      for (ReaderHost& reader : readers_) Close(*Open(reader));
    }
    RunFor(1s);
  }
  void StartRemoval(uint32_t file) {
    readers_.back().core().CallMetadata(RemoveRequest{.path = MakeFilePath(file)}, {},
                                        [](const Result<RemoveReply>& reply) { EXPECT_OK(reply); });
  }
  uint64_t CountFiles() { return cluster_->GetStatus().value().usage.file_count - 1; }

  // Removes every file under load, elections, message loss, pauses and crashes. Returns the number of handles
  // that have lost their file, without those of the first reader, whose session expires.
  size_t RunFaults(
      uint64_t seed, const Interceptor& interceptor = [](const InterceptedCall&) {}) {
    constexpr uint32_t kFileCount = 6;
    StartReaders(kFileCount, seed);
    cluster_->network().InterceptOutgoing(interceptor);
    Random& random = cluster_->random();
    cluster_->network().SetNoise({.loss_probability = 0.005, .long_delay_probability = 0.02});
    for (ReaderHost& reader : readers_) reader.StartLoad(kFileCount, cluster_->scheduler().GetTime() + 60s);
    RunFor(8s);
    readers_[0].SetPaused(true);
    for (uint32_t file = 0; file < kFileCount; ++file) {
      StartRemoval(file);
      RunFor(random.DrawDuration(1ms, 8s));
      ReaderHost& reader = readers_[random.DrawBetween(1, kReaderCount - 2)];
      random.DrawChance(0.3) ? reader.Kill() : reader.SetPaused(true);
      MetadataHost* leader = cluster_->FindLeader();
      if (leader != nullptr && random.DrawChance(0.6))
        random.DrawChance(0.5) ? leader->Kill() : leader->SetPaused(true);
      RunFor(random.DrawDuration(1s, 4s));
      reader.SetPaused(false);
      for (MetadataHost& host : cluster_->metadata_hosts()) {
        host.SetPaused(false);
        host.Start();
      }
    }
    cluster_->network().SetNoise({});
    RunFor(30s);
    readers_[0].SetPaused(false);
    EXPECT_TRUE(cluster_->scheduler().RunUntil(
        [&] { return std::ranges::count(readers_, 0U, &ReaderHost::open_count) == kReaderCount; }, 3min));
    RunFor(30s);
    EXPECT_EQ(CountFiles(), 0);
    size_t lost_count = 0;
    for (const ReaderHost& reader : readers_ | std::views::drop(1)) {
      lost_count += reader.lost_count;
      orphan_count_ += reader.orphan_count;
    }
    return lost_count;
  }

  std::optional<SimulationContext> context_;
  std::deque<ReaderHost> readers_;
  std::map<MessageType, size_t> call_counts_;
  size_t orphan_count_ = 0;
};

TEST_F(UnloggedOpenTest, OpenIsOneRequestAndNeedsNoLog) {
  StartReaders(/*file_count=*/1);
  ShareFirstFile();
  call_counts_.clear();
  for (MetadataHost& host : cluster_->metadata_hosts()) host.SetLogLossProbability(1);
  const TimePoint start_time = cluster_->scheduler().GetTime();
  for (ReaderHost& reader : readers_) Close(*Open(reader));
  EXPECT_LT(cluster_->scheduler().GetTime() - start_time, 100ms);
  EXPECT_EQ(call_counts_[OpenRequest::kType], kReaderCount);
  EXPECT_EQ(call_counts_[CloseRequest::kType], 0);
}

TEST_F(UnloggedOpenTest, RemovedFileLastsUntilItsLastClose) {
  StartReaders(/*file_count=*/1);
  ShareFirstFile();
  const std::shared_ptr<FileHandle> file = Open(readers_[0]);
  ASSERT_TRUE(file->Save().is_unlogged);
  cluster_->FindLeader()->Kill();
  StartRemoval(0);
  RunFor(1min);
  EXPECT_EQ(CountFiles(), 1);
  Close(*file);
  RunFor(100ms);
  EXPECT_EQ(CountFiles(), 0);
}

TEST_F(UnloggedOpenTest, ReplyThatARecallHasOvertakenIsDiscarded) {
  StartReaders(/*file_count=*/1);
  ShareFirstFile();
  Task deliver_reply;
  cluster_->network().InterceptOutgoing([&](const InterceptedCall& call) {
    if (call.request.type != OpenRequest::kType || deliver_reply) return;
    call.done = [&, done = std::move(call.done)](Result<Message> reply) mutable {
      deliver_reply = [reply = std::move(reply), done = std::move(done)]() mutable {
        done(std::move(reply));
      };
    };
  });
  const auto file = cluster_->WaitForCallback<std::shared_ptr<FileHandle>>([&](auto done) {
    readers_[0].core().Open({.path = MakeFilePath(0)}, /*write_behind_bytes=*/0, {}, std::move(done));
    RunFor(10ms);
    StartRemoval(0);
    RunFor(10s);
    EXPECT_EQ(CountFiles(), 0);
    deliver_reply();
  });
  EXPECT_ERROR(file, ErrorCode::kNotFound);
}

TEST_F(UnloggedOpenTest, LockReplacesTheHandle) {
  StartReaders(/*file_count=*/1);
  ShareFirstFile();
  const std::shared_ptr<FileHandle> first = Open(readers_[0]);
  const std::shared_ptr<FileHandle> second = Open(readers_[1]);
  const auto lock_file = [&](FileHandle& file) {
    return cluster_->WaitForCallback<void>([&](auto done) {
      file.SetLock({.kind = LockKind::kFlock, .mode = LockMode::kExclusive}, /*wait=*/false, {},
                   std::move(done));
    });
  };
  ASSERT_OK(lock_file(*first));
  EXPECT_FALSE(first->Save().is_unlogged);
  EXPECT_ERROR(lock_file(*second), ErrorCode::kWouldBlock);
  Close(*first);
  Close(*second);
}

TEST_F(UnloggedOpenTest, ClientThatNeverAcknowledgesIsEvicted) {
  StartReaders(/*file_count=*/1);
  ShareFirstFile();
  cluster_->network().InterceptOutgoing([](const InterceptedCall& call) {
    if (call.request.type != KeepAliveRequest::kType || call.host != "reader0") return;
    KeepAliveRequest request = Decode<KeepAliveRequest>(call.request.body).value();
    request.acknowledged_recall = 0;
    call.request.body = Encode(request);
  });
  StartRemoval(0);
  RunFor(9min);
  EXPECT_EQ(CountFiles(), 1);
  RunFor(2min);
  EXPECT_EQ(CountFiles(), 0);
}

TEST_F(UnloggedOpenTest, OpenFilesSurviveRemovalsUnderFaults) {
  const char* setting = std::getenv("FAIRFS_SEED_COUNT");
  for (int seed = 1; seed <= (setting == nullptr ? 6 : std::stoi(setting)); ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_EQ(RunFaults(seed), 0);
  }
  EXPECT_GT(orphan_count_, 100);
  EXPECT_LT(call_counts_[CloseRequest::kType], call_counts_[OpenRequest::kType]);
}

TEST_F(UnloggedOpenTest, FaultRunDetectsARecallThatReplacesNoHandle) {
  EXPECT_GT(RunFaults(/*seed=*/1,
                      [](const InterceptedCall& call) {
                        if (call.request.type != KeepAliveRequest::kType) return;
                        call.done = [done = std::move(call.done)](Result<Message> message) mutable {
                          if (!message) return done(std::move(message));
                          KeepAliveReply reply = Decode<KeepAliveReply>(message->body).value();
                          if (reply.recall) reply.recall->files.clear();
                          done(Message{message->type, Encode(reply)});
                        };
                      }),
            0);
}

}  // namespace
}  // namespace fairfs
