// The KernelControl and the TimeoutControl of a real mount.
#pragma once

#include <climits>

#include "fuse/kernel_channel.h"
#include "fuse/kernel_control.h"
#include "fuse/kernel_features.h"
#include "fuse/kernel_timeouts.h"

namespace fairfs {

class AgentKernelControl final : public KernelControl, public TimeoutControl {
 public:
  AgentKernelControl(Executor& executor, KernelAgent& agent, KernelChannel& channel)
      : agent_(agent),
        channel_(channel),
        probe_directory_(fmt::format(".fairfs-{:016x}", executor.GenerateRandom())) {}

  // The agent reaches open files as "ID-NUMBER" in this unlisted directory below the root. Unlike the root,
  // it is never locked by a call that waits for the agent.
  const std::string& probe_directory() const { return probe_directory_; }
  void set_probe_directory(std::string name) { probe_directory_ = std::move(name); }
  // Each is new, because a lookup waits for an earlier one of the same name.
  std::string CreateProbePath(FileId file) {
    return fmt::format("{}/{}-{}", probe_directory_, file, ++probe_count_);
  }

  void InvalidatePages(FileId file, ByteRange range, Task done) override {
    const uint64_t length = range.end > INT64_MAX ? 0 : range.end - range.begin;
    agent_.Send({AgentCommand::Kind::kInvalidate, file.value, range.begin, length},
                [done = std::move(done)](int64_t) mutable { done(); });
  }
  void RaiseSize(FileId file, uint64_t size, Task done) override {
    agent_.Send({.kind = AgentCommand::Kind::kRaiseSize, .node = file.value, .length = size},
                [done = std::move(done)](int64_t) mutable { done(); });
  }
  void ProbeSize(FileId file, std::vector<uint32_t> thread_ids,
                 absl::AnyInvocable<void(int64_t)> done) override {
    agent_.Send({.kind = AgentCommand::Kind::kStat,
                 .node = file.value,
                 .path = CreateProbePath(file),
                 .thread_ids = std::move(thread_ids)},
                std::move(done));
  }
  void SetUnboundedSize(FileId file) override { fairfs::SetUnboundedSize(agent_.device(), file.value); }
  void DiscardAttributeReplies(FileId file) override { InvalidateAttributes(agent_.device(), file.value); }
  void WatchFile(FileId file, std::optional<uint64_t> page_end) override {
    agent_.Send({.kind = page_end ? AgentCommand::Kind::kWatch : AgentCommand::Kind::kUnwatch,
                 .node = file.value,
                 .length = page_end.value_or(0)});
  }
  void WaitForQueuedWriteBacks(Task done) override { channel_.WaitForQueuedWriteBacks(std::move(done)); }

  bool CanExpireEntries() const override { return HasEntryExpiry(channel_.init_request()); }
  void ExpireEntries(FileId directory, std::vector<std::string> names, Task done) override {
    std::string batch;
    for (; !names.empty() && batch.size() + names.back().size() < PATH_MAX; names.pop_back())
      batch += names.back() + '\0';
    agent_.Send(
        {.kind = AgentCommand::Kind::kExpireEntries, .node = directory.value, .path = std::move(batch)},
        [this, directory, names = std::move(names), done = std::move(done)](int64_t) mutable {
          names.empty() ? done() : ExpireEntries(directory, std::move(names), std::move(done));
        });
  }
  bool HasAppliedReply(uint32_t thread_id, std::optional<Duration>& first_cpu_time) override {
    return fairfs::HasAppliedReply(thread_id, first_cpu_time);
  }

 private:
  KernelAgent& agent_;
  KernelChannel& channel_;
  std::string probe_directory_;
  uint64_t probe_count_ = 0;
};

}  // namespace fairfs
