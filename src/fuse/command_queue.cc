#include "fuse/command_queue.h"

#include <algorithm>
#include <system_error>
#include <thread>
#include <utility>

namespace fairfs {
namespace {

constexpr Duration kStallTime = 100ms;
constexpr size_t kAddedThreadCount = 32;

}  // namespace

void CommandQueue::Push(uint64_t key, Call call, Completion done) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = waiting_by_key_.find(key); entry != waiting_by_key_.end())
    return entry->second->completions.push_back(std::move(done));
  const auto command = std::make_shared<Command>(Command{key, std::move(call), {std::move(done)}});
  if (key != 0) waiting_by_key_[key] = command;
  waiting_.insert(key != 0 && running_counts_.contains(key) ? waiting_.begin() : waiting_.end(), command);
  StartThreads(kUsualThreadCount);
}

void CommandQueue::AddThreadsIfStalled(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  StartThreads(kUsualThreadCount);
  if (now - check_time_ < kStallTime) return;
  check_time_ = now;
  if (!std::exchange(has_call_ended_, false))
    StartThreads(std::min(thread_count_ + kAddedThreadCount, kMaxThreadCount));
}

void CommandQueue::DiscardWaitingCommands() {
  const std::scoped_lock lock(mutex_);
  waiting_.clear();
  waiting_by_key_.clear();
}

bool CommandQueue::HasWaitingCommands() const {
  const std::scoped_lock lock(mutex_);
  return !waiting_.empty();
}

size_t CommandQueue::GetThreadCount() const {
  const std::scoped_lock lock(mutex_);
  return thread_count_;
}

void CommandQueue::StartThreads(size_t max_thread_count) {
  for (; thread_count_ < std::min(running_count_ + waiting_.size(), max_thread_count); ++thread_count_) {
    try {
      std::thread([this] { RunCommands(); }).detach();
    } catch (const std::system_error&) {
      return;
    }
  }
}

std::shared_ptr<CommandQueue::Command> CommandQueue::TakeCommand() {
  if (waiting_.empty()) return nullptr;
  std::shared_ptr<Command> command = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_by_key_.erase(command->key);
  ++running_counts_[command->key];
  ++running_count_;
  return command;
}

void CommandQueue::RunCommands() {
  std::unique_lock lock(mutex_);
  while (const std::shared_ptr<Command> command = TakeCommand()) {
    lock.unlock();
    const int64_t result = command->call();
    for (const Completion& done : command->completions) done(result);
    lock.lock();
    if (--running_counts_[command->key] == 0) running_counts_.erase(command->key);
    --running_count_;
    has_call_ended_ = true;
  }
  --thread_count_;
}

}  // namespace fairfs
