#include "metadata/writer_tracker.h"

namespace fairfs {
namespace {

// Limits the notices of one file to 10,000 a second, however many clients read and write it.
constexpr Duration kRoundIntervalPerWriter = 100us;
// Shorter than a client's attempt, whose timeout would make it search for another leader.
constexpr Duration kCheckInterval = 500ms;
// Longer than any session timeout. A client that renews its session without registering is not writing.
constexpr Duration kMaxRegistrationTime = 3min;

}  // namespace

WriterTracker::WriterTracker(Executor& executor, LeaseHolders& holders)
    : executor_(executor),
      holders_(holders),
      ticket_base_(executor.GenerateRandom() / 2),
      last_ticket_(ticket_base_) {
  lifetime_.SchedulePeriodically(executor_, kCheckInterval, [this] {
    std::erase_if(drains_, [now = executor_.GetTime()](const auto& entry) {
      const Drain& drain = entry.second;
      return !drain.running.barrier && !drain.next.barrier && now >= drain.next_start_time;
    });
    for (auto& [file, drain] : drains_) {
      SendNotices(file, drain);
      Advance(file);
    }
    FailRequests({ErrorCode::kWouldBlock, "a write is still in flight"});
  });
}

void WriterTracker::HandleWrites(const WriteSet& writes) {
  ForEachWrite<HandleRecord>(writes, Table::kHandle, [&](std::string_view key, const auto& record) {
    const ClientId client{GetKeyInteger(key, 0)};
    if (!record) return RemoveHandle(client, GetKeyInteger(key, 1));
    if (record->is_writable) AddHandle(record->file, client, GetKeyInteger(key, 1));
  });
  if (drains_.empty()) return;
  for (const auto& [key, value] : writes) {
    if (GetTable(key) != Table::kInode) continue;
    const auto drain = drains_.find(FileId{GetKeyInteger(key, 0)});
    if (drain == drains_.end()) continue;
    drain->second.writer_count = value ? Decode<Inode>(*value, UnknownFields::kSkip).value().writer_count : 0;
    executor_.Post(lifetime_.Guard([this, file = drain->first] { Advance(file); }));
  }
}

void WriterTracker::AddHandle(FileId file, ClientId client, HandleId handle) {
  if (!files_.try_emplace({client, handle}, file).second) return;
  Writers& writers = writers_[file];
  ++writers.handle_counts[client];
  ++writers.handle_count;
}

void WriterTracker::AddEarlierHandle(FileId file, ClientId client, HandleId handle) {
  AddHandle(file, client, handle);
  const auto drain = drains_.find(file);
  if (drain != drains_.end() && drain->second.running.barrier)
    drain->second.pending_writers.try_emplace(client);
}

void WriterTracker::RemoveHandle(ClientId client, HandleId handle) {
  const auto node = files_.extract(std::pair(client, handle));
  if (node.empty()) return;
  const FileId file = node.mapped();
  Writers& writers = writers_.at(file);
  if (--writers.handle_counts.at(client) == 0) {
    writers.handle_counts.erase(client);
    if (const auto drain = drains_.find(file); drain != drains_.end())
      drain->second.pending_writers.erase(client);
  }
  if (--writers.handle_count == 0) writers_.erase(file);
}

std::vector<ClientId> WriterTracker::ListClients(FileId file) const {
  std::vector<ClientId> clients;
  if (const auto writers = writers_.find(file); writers != writers_.end()) {
    for (const auto& [client, count] : writers->second.handle_counts) clients.push_back(client);
  }
  return clients;
}

uint32_t WriterTracker::CountHandles(FileId file, ClientId client) const {
  const auto writers = writers_.find(file);
  if (writers == writers_.end()) return 0;
  const auto count = writers->second.handle_counts.find(client);
  return count == writers->second.handle_counts.end() ? 0 : count->second;
}

uint64_t WriterTracker::RequestRound(FileId file, uint32_t writer_count) {
  Drain& drain = drains_[file];
  drain.writer_count = writer_count;
  if (!drain.next.barrier) {
    drain.next = {++last_ticket_, std::make_shared<NoticeBarrier>()};
    drain.next.barrier->AddNotice();
    executor_.Post(lifetime_.Guard([this, file] { Advance(file); }));
  }
  return drain.next.ticket;
}

std::shared_ptr<NoticeBarrier> WriterTracker::FindBarrier(FileId file, uint64_t ticket) const {
  const auto entry = drains_.find(file);
  if (entry == drains_.end()) return nullptr;
  const Drain& drain = entry->second;
  if (drain.running.ticket == ticket) return drain.running.barrier;
  return drain.next.ticket == ticket ? drain.next.barrier : nullptr;
}

Duration WriterTracker::GetRoundAge(FileId file) const {
  const auto drain = drains_.find(file);
  if (drain == drains_.end() || !drain->second.running.barrier) return 0s;
  return executor_.GetTime() - drain->second.start_time;
}

void WriterTracker::HandleAcknowledgement(const LeaseHolder& holder, const LeaseNotice& notice) {
  const auto drain = drains_.find(notice.file);
  if (drain == drains_.end()) return;
  auto& pending_writers = drain->second.pending_writers;
  const auto sent = pending_writers.find(holder.client);
  if (sent == pending_writers.end() || sent->second.epoch != holder.epoch ||
      sent->second.sequence != notice.sequence) {
    return;
  }
  pending_writers.erase(sent);
  if (pending_writers.empty()) executor_.Post(lifetime_.Guard([this, file = notice.file] { Advance(file); }));
}

void WriterTracker::Advance(FileId file) {
  const auto entry = drains_.find(file);
  if (entry == drains_.end()) return;
  Drain& drain = entry->second;
  const auto writers = writers_.find(file);
  const uint32_t known_count = writers == writers_.end() ? 0 : writers->second.handle_count;
  if (drain.running.barrier) {
    const bool awaits_registrations = GetRoundAge(file) < kMaxRegistrationTime;
    if (!awaits_registrations) {
      absl::erase_if(drain.pending_writers,
                     [&](const auto& writer) { return holders_.FindRegistered(writer.first) == nullptr; });
    }
    if (!drain.pending_writers.empty() || (awaits_registrations && known_count < drain.writer_count)) return;
    std::exchange(drain.running, {}).barrier->CompleteNotice();
  }
  if (drain.next.barrier && executor_.GetTime() >= drain.next_start_time) StartRound(file, drain);
}

void WriterTracker::StartRound(FileId file, Drain& drain) {
  drain.running = std::exchange(drain.next, {});
  if (const auto writers = writers_.find(file); writers != writers_.end()) {
    for (const auto& [client, count] : writers->second.handle_counts)
      drain.pending_writers.try_emplace(client);
  }
  drain.start_time = executor_.GetTime();
  drain.next_start_time = drain.start_time + kRoundIntervalPerWriter * drain.pending_writers.size();
  executor_.ScheduleAt(drain.next_start_time, lifetime_.Guard([this, file] { Advance(file); }));
  SendNotices(file, drain);
}

void WriterTracker::SendNotices(FileId file, Drain& drain) {
  for (auto& [client, sent] : drain.pending_writers) {
    LeaseHolder* holder = holders_.FindRegistered(client);
    if (holder != nullptr && holder->epoch != sent.epoch)
      sent = {holder->epoch, holders_.SendNotice(*holder, {.file = file, .kind = NoticeKind::kDrainWrites})};
  }
}

void WriterTracker::FailRequests(const Error& error) {
  for (auto& [file, drain] : drains_) {
    for (const Round* round : {&drain.running, &drain.next}) {
      if (round->barrier) round->barrier->FailWaiters(error);
    }
  }
}

}  // namespace fairfs
