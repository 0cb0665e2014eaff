#include "admin/chunk_checker.h"

#include <map>
#include <set>
#include <thread>

#include "admin/stripe_health.h"
#include "admin/stripe_prober.h"
#include "erasure/set_health.h"
#include "protocol/chunk_repair_messages.h"

namespace fairfs {
namespace {

constexpr Duration kRequestTimeout = 10min;
constexpr Duration kRetryTimeout = 30s;  // Longer than the restart of a server.
constexpr size_t kMaxScrubBatchCount = 128;
constexpr uint64_t kScrubBatchBytes = 128 * kMiB;

class ChunkChecker {
 public:
  ChunkChecker(AdminClient& client, CheckReport& report) : client_(client), report_(report) {}

  void Run(bool verifies_data) {
    RefreshMap();
    const std::vector<uint32_t> member_counts = CountHeldMembers(map_);
    std::map<DiskId, ChunkId> cursors;
    for (const DiskInfo& disk : map_.disks) {
      if (disk.is_up && member_counts[disk.id.value] != 0) cursors[disk.id] = {};
    }
    while (!cursors.empty()) {
      std::map<DiskId, std::vector<ChunkSummary>> pages = ListPages(cursors);
      if (verifies_data) ScrubChunks(std::move(pages));
    }
    RepairMembers();
    VerifyRepairs();
    ProbeCommittedBases();
    for (const auto& [file, base] : lost_bases_)
      report_.problems.push_back(fmt::format("base {} of inode {} has too few intact chunks", base, file));
    std::ranges::move(ListPlacementProblems(map_), std::back_inserter(report_.problems));
  }

 private:
  void RefreshMap() {
    if (Result<ClusterStatus> status = client_.CallLeader(GetClusterStatusRequest{}))
      map_ = std::move(status->map);
  }

  // Repeats the requests that may yet succeed.
  template <typename Request>
  std::vector<Result<typename Request::Reply>> CallDisks(const std::vector<Request>& requests) {
    std::vector<Result<typename Request::Reply>> replies(requests.size(),
                                                         MakeError(ErrorCode::kUnavailable, ""));
    for (TimePoint deadline = TimePoint::max();; RefreshMap()) {
      std::vector<size_t> indexes;
      std::vector<std::pair<Address, Request>> calls;
      for (size_t index = 0; index < requests.size(); ++index) {
        if (replies[index] || ClassifyError(replies[index].error().code) == ErrorClass::kPermanent) continue;
        indexes.push_back(index);
        calls.emplace_back(map_.disks[requests[index].disk.value].address, requests[index]);
      }
      if (calls.empty() || std::chrono::steady_clock::now() >= deadline) return replies;
      if (deadline != TimePoint::max()) std::this_thread::sleep_for(kHeartbeatInterval);
      auto results = client_.CallShards(calls, kRequestTimeout);
      for (size_t index = 0; index < indexes.size(); ++index)
        replies[indexes[index]] = std::move(results[index]);
      if (std::ranges::all_of(replies, [](const auto& reply) { return reply.has_value(); })) return replies;
      deadline = std::min(deadline, std::chrono::steady_clock::now() + kRetryTimeout);
    }
  }

  // Returns the next chunks that each disk holds as a member, and removes the cursors that have ended.
  std::map<DiskId, std::vector<ChunkSummary>> ListPages(std::map<DiskId, ChunkId>& cursors) {
    std::vector<ListChunksRequest> requests;
    requests.reserve(cursors.size());
    for (const auto& [disk, first] : cursors) requests.push_back({disk, first});
    const auto replies = CallDisks(requests);
    std::map<DiskId, std::vector<ChunkSummary>> pages;
    for (size_t index = 0; index < requests.size(); ++index) {
      const DiskId disk = requests[index].disk;
      if (!replies[index]) AddDiskProblem(disk, replies[index].error());
      if (failed_disks_.contains(disk) || replies[index]->chunks.empty()) {
        cursors.erase(disk);
        continue;
      }
      for (const ChunkSummary& chunk : replies[index]->chunks) {
        const CodeSet* set = FindCodeSet(map_, chunk.id.set);
        if (set == nullptr || chunk.id.member_index >= set->members.size() ||
            set->members[chunk.id.member_index].disk != disk)
          continue;
        ++report_.chunk_count;
        pages[disk].push_back(chunk);
      }
      cursors[disk] = replies[index]->chunks.back().id;
      ++cursors[disk].member_index;
    }
    return pages;
  }

  // A disk remembers the damage that it finds. Each round reads a batch on every disk.
  void ScrubChunks(std::map<DiskId, std::vector<ChunkSummary>> pages) {
    while (!pages.empty()) {
      std::vector<InspectChunkRequest> requests;
      std::vector<uint64_t> lengths;
      for (auto& [disk, chunks] : pages) {
        uint64_t batch_bytes = 0;
        for (size_t count = 0;
             !chunks.empty() && count < kMaxScrubBatchCount && batch_bytes < kScrubBatchBytes; ++count) {
          requests.push_back({disk, chunks.back().id, /*is_scrub=*/true});
          batch_bytes += lengths.emplace_back(chunks.back().length);
          chunks.pop_back();
        }
      }
      const auto replies = CallDisks(requests);
      for (size_t index = 0; index < requests.size(); ++index) {
        if (replies[index]) {
          report_.verified_bytes += lengths[index];
        } else if (replies[index].error().code == ErrorCode::kCorrupt) {
          damaged_chunks_.emplace(requests[index].chunk, requests[index].disk);
        } else if (replies[index].error().code != ErrorCode::kNotFound) {
          AddDiskProblem(requests[index].disk, replies[index].error());
        }
      }
      std::erase_if(
          pages, [&](const auto& page) { return page.second.empty() || failed_disks_.contains(page.first); });
    }
  }

  void RepairMembers() {
    std::vector<RepairMemberRequest> requests;
    size_t degraded_count = 0;
    for (const CodeSetTable& table : map_.code_tables) {
      for (uint32_t set_index = 0; table.is_used && set_index < table.sets.size(); ++set_index) {
        const CodeSet& set = table.sets[set_index];
        degraded_count += CountUnavailableMembers(map_, set) != 0;
        for (size_t index = 0; index < set.members.size(); ++index) {
          const CodeSetMember& member = set.members[index];
          if (!member.is_incomplete && map_.disks[member.disk.value].is_up &&
              !failed_disks_.contains(member.disk))
            requests.push_back({member.disk, {{table.id, set_index}, static_cast<uint8_t>(index)}});
        }
      }
    }
    if (degraded_count != 0)
      report_.problems.push_back(
          fmt::format("{} code sets have a member that is offline or being rebuilt", degraded_count));
    const auto replies = CallDisks(requests);
    for (size_t index = 0; index < requests.size(); ++index) {
      const auto& [disk, id] = requests[index];
      if (!replies[index]) {
        if (FindCodeSet(map_, id.set)->members[id.index].disk == disk)
          AddDiskProblem(disk, replies[index].error());
        continue;
      }
      for (const LostChunk& chunk : replies[index]->lost_chunks) {
        lost_bases_.emplace(chunk.file, chunk.base);
        damaged_chunks_.erase({id.set, chunk.base, id.index});
      }
      rebuilt_counts_[id] = replies[index]->repaired_count;
    }
  }

  // Repeats the request across a change of the leader.
  Result<ListBasesReply> ListBases(BaseId first_base) {
    for (const TimePoint deadline = std::chrono::steady_clock::now() + kRetryTimeout;; RefreshMap()) {
      Result<ListBasesReply> page = client_.SendToLeader(ListBasesRequest{map_.GetIdentity(), first_base});
      if (page || ClassifyError(page.error().code) == ErrorClass::kPermanent ||
          std::chrono::steady_clock::now() >= deadline)
        return page;
      std::this_thread::sleep_for(kHeartbeatInterval);
    }
  }

  void ProbeCommittedBases() {
    StripeProber prober(client_);
    RefreshMap();
    for (std::optional<BaseId> next_base = BaseId(); next_base;) {
      Result<ListBasesReply> page = ListBases(*next_base);
      if (!page) return report_.problems.push_back("cannot list the bases: " + page.error().message);
      next_base = page->next_base;
      std::vector<BaseRecord> bases;
      std::map<BaseId, FileId> files;
      for (ChunkDescription& description : page->bases) {
        files[description.base.id] = description.file;
        bases.push_back(std::move(description.base));
      }
      const std::set<BaseId> suspected_bases = prober.FindUndecodableBases(map_, bases);
      if (suspected_bases.empty()) continue;
      std::erase_if(bases, [&](const BaseRecord& base) { return !suspected_bases.contains(base.id); });
      RefreshMap();
      for (const BaseId base : prober.FindUndecodableBases(map_, bases)) {
        if (!IsDeleted(base)) lost_bases_.emplace(files.at(base), base);
      }
    }
  }

  // A disk may have rebuilt a damaged chunk before it was asked to, or may have forgotten the damage.
  void VerifyRepairs() {
    std::vector<InspectChunkRequest> requests;
    for (const auto& [chunk, disk] : damaged_chunks_) {
      if (!failed_disks_.contains(disk)) requests.push_back({disk, chunk, /*is_scrub=*/true});
    }
    const auto replies = CallDisks(requests);
    std::map<MemberId, uint64_t> verified_counts;
    for (size_t index = 0; index < requests.size(); ++index) {
      const ChunkId& chunk = requests[index].chunk;
      if (replies[index]) {
        const MemberId id{chunk.set, chunk.member_index};
        rebuilt_counts_[id] = std::max(rebuilt_counts_[id], ++verified_counts[id]);
      } else if (replies[index].error().code != ErrorCode::kNotFound && !IsDeleted(chunk.base)) {
        report_.problems.push_back(fmt::format("{} on disk {} is damaged and was not repaired: {}",
                                               FormatChunkId(chunk), requests[index].disk,
                                               replies[index].error().message));
      }
    }
    for (const auto& [id, count] : rebuilt_counts_) report_.repaired_count += count;
  }

  // A disk does not repair the chunks of a deleted base, and may keep them until its next audit.
  bool IsDeleted(BaseId base) {
    const Result<GetBaseLivenessReply> reply =
        client_.SendToLeader(GetBaseLivenessRequest{map_.GetIdentity(), {base}});
    return reply && reply->states == std::vector{BaseLiveness::kDeleted};
  }

  void AddDiskProblem(DiskId disk, const Error& error) {
    if (failed_disks_.insert(disk).second)
      report_.problems.push_back(fmt::format("cannot check the chunks of disk {}: {}", disk, error.message));
  }

  AdminClient& client_;
  CheckReport& report_;
  ClusterMap map_;
  std::set<DiskId> failed_disks_;
  std::set<std::pair<FileId, BaseId>> lost_bases_;
  std::map<ChunkId, DiskId> damaged_chunks_;
  std::map<MemberId, uint64_t> rebuilt_counts_;
};

}  // namespace

void CheckChunks(AdminClient& client, bool verifies_data, CheckReport& report) {
  ChunkChecker(client, report).Run(verifies_data);
}

}  // namespace fairfs
