#include "admin/stripe_prober.h"

#include <map>

#include "erasure/set_health.h"
#include "protocol/chunk_messages.h"

namespace fairfs {
namespace {

constexpr Duration kListTimeout = 30s;

struct Stripe {
  ErasureCode code;
  std::vector<ChunkId> chunks;
  // If this chunk exists, its disk's audit covers the stripe. Absent if the set has failed or changed.
  std::optional<ChunkId> sample;
};

}  // namespace

std::set<BaseId> StripeProber::FindUndecodableBases(const ClusterMap& map,
                                                    std::span<const BaseRecord> bases) {
  std::map<std::pair<BaseId, CodeSetId>, Stripe> stripes;
  std::vector<ChunkId> samples;
  for (const BaseRecord& base : bases) {
    for (const auto& [id, length] : BaseMap(base).ListChunks()) {
      Stripe& stripe = stripes.try_emplace({base.id, id.set}, Stripe{base.code}).first->second;
      stripe.chunks.push_back(id);
      const CodeSet* set = FindCodeSet(map, id.set);
      if (stripe.sample || set == nullptr || set->membership_version > base.sets.table_version ||
          CountUnavailableMembers(map, *set) > base.code.parity_count)
        continue;
      const DiskId disk = set->members.at(id.member_index).disk;
      if (map.disks[disk.value].is_up && !silent_disks_.contains(disk))
        stripe.sample = samples.emplace_back(id);
    }
  }
  const std::set<ChunkId> whole_samples = FindWholeChunks(map, samples);
  std::erase_if(stripes, [&](const auto& entry) {
    return entry.second.sample && whole_samples.contains(*entry.second.sample);
  });
  std::vector<ChunkId> chunks;
  for (const auto& [key, stripe] : stripes) std::ranges::copy(stripe.chunks, std::back_inserter(chunks));
  const std::set<ChunkId> whole_chunks = FindWholeChunks(map, chunks);
  std::set<BaseId> undecodable_bases;
  for (const auto& [key, stripe] : stripes) {
    const auto is_missing = [&](const ChunkId& id) { return !whole_chunks.contains(id); };
    if (std::ranges::count_if(stripe.chunks, is_missing) > stripe.code.parity_count)
      undecodable_bases.insert(key.first);
  }
  return undecodable_bases;
}

std::set<ChunkId> StripeProber::FindWholeChunks(const ClusterMap& map, const std::vector<ChunkId>& chunks) {
  std::vector<std::pair<Address, ListChunksRequest>> calls;
  for (const ChunkId& id : chunks) {
    const CodeSet* set = FindCodeSet(map, id.set);
    if (set == nullptr) continue;
    for (const DiskId disk : set->members.at(id.member_index).ListHolders()) {
      if (map.disks[disk.value].is_up)
        calls.emplace_back(map.disks[disk.value].address, ListChunksRequest{disk, id, /*max_count=*/1});
    }
  }
  std::set<ChunkId> whole_chunks;
  const std::vector<Result<ListChunksReply>> replies = client_.CallShards(calls, kListTimeout);
  for (size_t index = 0; index < calls.size(); ++index) {
    const ListChunksRequest& request = calls[index].second;
    if (!replies[index]) {
      silent_disks_.insert(request.disk);
      continue;
    }
    silent_disks_.erase(request.disk);
    const std::vector<ChunkSummary>& listed = replies[index]->chunks;
    if (!listed.empty() && listed.front().id == request.first && listed.front().IsWhole())
      whole_chunks.insert(request.first);
  }
  return whole_chunks;
}

}  // namespace fairfs
