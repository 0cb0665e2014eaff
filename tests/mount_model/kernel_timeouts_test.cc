// Path walks through a model of the kernel's entries, beside renames, remote changes and pauses of the mount.
#include "fuse/kernel_timeouts.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "fakes/manual_executor.h"
#include "protocol/timings.h"

namespace fairfs {
namespace {

constexpr uint64_t kSeedCount = 60;
constexpr uint32_t kWalkerCount = 4;
constexpr uint32_t kRenamerId = kWalkerCount + 1;
constexpr Duration kMaxStarvationTime = 1s;

using Name = std::pair<FileId, std::string>;

// Each change gives its names new versions. A walk must see every version that was acknowledged at its start.
class TimeoutModel final : private TimeoutControl {
 public:
  TimeoutModel(uint64_t seed, bool can_expire_entries) : executor_(seed), can_expire_(can_expire_entries) {}

  void Run() {
    for (uint32_t thread_id = 1; thread_id <= kWalkerCount; ++thread_id) RepeatWalk(thread_id);
    RepeatRename();
    RepeatRemoteChange();
    RepeatPause();
    executor_.RunFor(20s);
    const uint64_t earlier_walk_count = walk_count_;
    executor_.RunFor(10s);
    EXPECT_GT(walk_count_, earlier_walk_count);
  }

  uint64_t stale_count() const { return stale_count_; }
  uint64_t hit_count() const { return hit_count_; }

 private:
  struct Entry {
    uint64_t version = 0;
    TimePoint end_time;
  };

  struct KernelDirectory {
    TimePoint attribute_end_time;
    uint64_t attribute_version = 0;
    std::deque<Task> lock_queue;  // The first holds the lock.
  };

  TimePoint GetTime() const { return executor_.GetTime(); }
  bool Draw(uint64_t period) { return executor_.GenerateRandom() % period == 0; }
  void RunAfter(Duration max_delay, Task task) {
    executor_.ScheduleAfter(Duration(executor_.GenerateRandom() % max_delay.count()), std::move(task));
  }
  Name DrawName() { return {FileId{1U + Draw(2)}, Draw(2) ? "a" : "b"}; }
  static PathReference ConvertName(const Name& name) { return {name.first, name.second}; }

  // The mount. It renews its leases whenever it runs.

  void RunInMount(Task task) {
    RunAfter(1ms, [this, task = std::move(task)]() mutable {
      if (GetTime() < pause_end_time_) {
        executor_.ScheduleAt(pause_end_time_,
                             [this, task = std::move(task)]() mutable { RunInMount(std::move(task)); });
        return;
      }
      if (GetTime() >= renewal_time_ + kFileLeaseDuration) timeouts_.RevokeAll();
      renewal_time_ = GetTime();
      task();
    });
  }

  void RepeatPause() {
    RunAfter(20s, [this] {
      pause_end_time_ = GetTime() + 4s;
      executor_.ScheduleAfter(6s, [this] { RepeatPause(); });
    });
  }

  // The least time that still gets timeouts.
  static Duration GetLeaseTime() { return 1300ms; }
  // A read at the leader waits for the notices of its directory.
  void ReadAtLeader(FileId directory, Task done) {
    if (!changing_directories_.contains(directory)) return done();
    RunInMount(
        [this, directory, done = std::move(done)]() mutable { ReadAtLeader(directory, std::move(done)); });
  }

  void ChangeNames(const std::vector<Name>& names, Task done) {
    for (const Name& name : names) {
      versions_[name] = ++last_version_;
      changing_directories_.insert(name.first);
    }
    const auto acknowledge = [this, names, versions = versions_,
                              pending = std::make_shared<Task>(std::move(done))] {
      if (!*pending) return;
      for (const Name& name : names) {
        acknowledged_versions_[name] = std::max(acknowledged_versions_[name], versions.at(name));
        changing_directories_.erase(changing_directories_.find(name.first));
      }
      std::exchange(*pending, nullptr)();
    };
    executor_.ScheduleAt(renewal_time_ + GetLeaseTime() + (kLeaseExpiryTime - kFileLeaseDuration), [=, this] {
      if (GetTime() < pause_end_time_) acknowledge();
    });
    RunInMount([this, names, acknowledge] {
      for (const Name& name : names) timeouts_.Revoke(name.first);
      acknowledge();
    });
  }

  void RepeatRemoteChange() {
    RunAfter(400ms, [this] { ChangeNames({DrawName()}, [this] { RepeatRemoteChange(); }); });
  }

  // The kernel.

  void DiscardAttributeReplies(FileId file) override {
    directories_[file].attribute_end_time = {};
    ++directories_[file].attribute_version;
  }
  bool CanExpireEntries() const override { return can_expire_; }
  bool HasAppliedReply(uint32_t thread_id, std::optional<Duration>&) override {
    return !woken_thread_ids_.contains(thread_id);
  }
  void ExpireEntries(FileId directory, std::vector<std::string> names, Task done) override {
    RunAfter(2ms, [=, this, done = std::move(done)]() mutable {
      Lock(directory, [=, this, done = std::move(done)]() mutable {
        for (const std::string& name : names) GetEntry({directory, name})->end_time = {};
        Unlock(directory);
        RunInMount(std::move(done));
      });
    });
  }

  std::shared_ptr<Entry>& GetEntry(const Name& name) {
    std::shared_ptr<Entry>& entry = entries_[name];
    if (!entry) entry = std::make_shared<Entry>();
    return entry;
  }

  void Lock(FileId directory, Task done) {
    std::deque<Task>& queue = directories_[directory].lock_queue;
    queue.push_back(std::move(done));
    if (queue.size() == 1) executor_.Post(std::move(queue.front()));
  }

  void Unlock(FileId directory) {
    std::deque<Task>& queue = directories_[directory].lock_queue;
    queue.pop_front();
    if (!queue.empty()) executor_.Post(std::move(queue.front()));
  }

  // A timeout starts when its thread next runs.
  void Reply(uint32_t thread_id, Task apply) {
    woken_thread_ids_.insert(thread_id);
    const Duration max_delay = Draw(30) ? kMaxStarvationTime : Draw(4) ? 20ms : 200us;
    RunAfter(max_delay, [this, thread_id, apply = std::move(apply)]() mutable {
      woken_thread_ids_.erase(thread_id);
      apply();
    });
  }

  void CheckPermission(uint32_t thread_id, FileId id, Task done) {
    KernelDirectory& directory = directories_[id];
    if (GetTime() < directory.attribute_end_time) return done();
    Task reply = [=, this, &directory, version = directory.attribute_version,
                  done = std::move(done)]() mutable {
      const Duration timeout = timeouts_.GrantAttributes(id, {}, GetLeaseTime());
      Reply(thread_id, [=, this, &directory, done = std::move(done)]() mutable {
        if (version == directory.attribute_version) directory.attribute_end_time = GetTime() + timeout;
        done();
      });
    };
    RunInMount([=, this, reply = std::move(reply)]() mutable {
      timeouts_.RecordRequest(thread_id);
      timeouts_.WaitUntilExpired(id, [=, this, reply = std::move(reply)]() mutable {
        RunInMount([=, this, reply = std::move(reply)]() mutable { ReadAtLeader(id, std::move(reply)); });
      });
    });
  }

  // Invokes `apply` with the version of `name` and its timeout.
  void SendLookup(uint32_t thread_id, const Name& name,
                  const std::function<void(uint64_t, Duration)>& apply) {
    const auto reply = [=, this] {
      const uint64_t version = versions_[name];
      const FileAttributes attributes{.inode = 100 + version, .type = FileType::kDirectory};
      const Duration timeout =
          timeouts_.GrantEntry(thread_id, ConvertName(name), attributes, 1h, GetLeaseTime());
      Reply(thread_id, [=] { apply(version, timeout); });
    };
    RunInMount([=, this] {
      timeouts_.RecordRequest(thread_id);
      ReadAtLeader(name.first, reply);
    });
  }

  // A revalidation holds no lock, and its reply applies to the entry wherever that has moved. Another inode
  // needs another entry, which is made under the lock.
  void LookUp(uint32_t thread_id, const Name& name, const std::function<void(uint64_t)>& done) {
    const std::shared_ptr<Entry> entry = GetEntry(name);
    if (GetTime() < entry->end_time) {
      ++hit_count_;
      return done(entry->version);
    }
    const auto replace_entry = [=, this](uint64_t version, Duration timeout) {
      GetEntry(name) = std::make_shared<Entry>(Entry{version, GetTime() + timeout});
      Unlock(name.first);
      done(version);
    };
    SendLookup(thread_id, name, [=, this, old_version = entry->version](uint64_t version, Duration timeout) {
      if (version != old_version)
        return Lock(name.first, [=, this] { SendLookup(thread_id, name, replace_entry); });
      entry->end_time = GetTime() + timeout;
      done(version);
    });
  }

  void RepeatWalk(uint32_t thread_id) {
    RunAfter(10ms, [=, this] {
      const Name name = DrawName();
      const auto finish = [=, this, expected_version = acknowledged_versions_[name]](uint64_t version) {
        stale_count_ += version < expected_version ? 1 : 0;
        ++walk_count_;
        RepeatWalk(thread_id);
      };
      CheckPermission(thread_id, name.first, [=, this] { LookUp(thread_id, name, finish); });
    });
  }

  // The second permission check holds the locks that an expiry needs.
  void RepeatRename() {
    const Name source = DrawName();
    const Name destination{FileId{3 - source.first.value}, DrawName().second};
    const auto apply = [=, this](uint64_t version) {
      GetEntry(destination) = std::exchange(GetEntry(source), nullptr);
      GetEntry(destination)->version = version;
      Unlock(FileId{1});
      Unlock(FileId{2});
      RepeatRename();
    };
    const auto send = [=, this] {
      ChangeNames({source, destination}, [=, this, version = last_version_ + 2] {
        RunInMount([=, this] {
          timeouts_.RecordMove(ConvertName(source), ConvertName(destination));
          Reply(kRenamerId, [=] { apply(version); });
        });
      });
    };
    RunAfter(1s, [=, this] {
      Lock(FileId{1}, [=, this] {
        Lock(FileId{2},
             [=, this] { CheckPermission(kRenamerId, source.first, [=, this] { RunInMount(send); }); });
      });
    });
  }

  ManualExecutor executor_;
  const bool can_expire_;
  KernelTimeouts timeouts_{executor_, *this};
  TimePoint renewal_time_ = GetTime();
  TimePoint pause_end_time_;

  std::map<Name, uint64_t> versions_;
  std::map<Name, uint64_t> acknowledged_versions_;
  uint64_t last_version_ = 0;
  std::multiset<FileId> changing_directories_;

  std::map<FileId, KernelDirectory> directories_;
  std::map<Name, std::shared_ptr<Entry>> entries_;
  std::set<uint32_t> woken_thread_ids_;

  uint64_t walk_count_ = 0;
  uint64_t hit_count_ = 0;
  uint64_t stale_count_ = 0;
};

class KernelTimeoutsTest : public testing::TestWithParam<bool> {};

TEST_P(KernelTimeoutsTest, WalkSeesEveryAcknowledgedChange) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    TimeoutModel model(seed, /*can_expire_entries=*/GetParam());
    model.Run();
    ASSERT_EQ(model.stale_count(), 0) << "seed " << seed;
    ASSERT_GT(model.hit_count(), 100) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutEntryExpiry, KernelTimeoutsTest, testing::Bool());

}  // namespace
}  // namespace fairfs
