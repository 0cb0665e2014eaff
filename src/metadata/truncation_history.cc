#include "metadata/truncation_history.h"

#include <algorithm>

#include "metadata/inodes.h"

namespace fairfs {
namespace {

// From this many entries of a file on, its groups keep only kMaxTruncationsPerGroup epochs.
constexpr size_t kMaxHistoryLength = 16384;

constexpr size_t kMaxTruncationsPerGroup = 8;

std::vector<PastTruncation> LoadHistory(Transaction& transaction, const Inode& inode) {
  if (!inode.has_truncation_history) return {};
  return transaction.Get<std::vector<PastTruncation>>(MakeKey(Table::kTruncationHistory, inode.GetId()))
      .value_or(std::vector<PastTruncation>());
}

// The `entries` of one group rise in size and in version.
void AppendTruncation(std::vector<PastTruncation>& entries, const PastTruncation& truncation,
                      bool is_history_full) {
  std::erase_if(entries, [&](const PastTruncation& entry) { return entry.size >= truncation.size; });
  entries.push_back(truncation);
  if (entries.size() <= kMaxTruncationsPerGroup) return;
  // A former member has missed whole epochs, so only an old disk image needs an epoch's second entry.
  const auto first_in_epoch = std::ranges::adjacent_find(
      entries, {}, [](const PastTruncation& entry) { return entry.version.epoch; });
  if (first_in_epoch != entries.end()) {
    entries.erase(first_in_epoch + 1);
  } else if (is_history_full) {
    entries.erase(entries.begin() + 1);  // The first one has removed the most.
  }
}

// A hole with this version or a lower one hides no base; see MayPrecedeBase.
Version GetLastLostVersion(const GroupInfo& group) {
  // Release 0.4.0 did not record the lost epochs.
  const Epoch end = group.first_intact_epoch == Epoch{} ? group.epoch : group.first_intact_epoch;
  return {Epoch{end.value - 1}, INT64_MAX};
}

}  // namespace

void RecordPastTruncations(Transaction& transaction, Inode& inode, uint64_t size,
                           const GroupVersions& versions) {
  if (versions.empty()) return;
  std::map<GroupId, std::vector<PastTruncation>> entries_by_group;
  const std::vector<PastTruncation> old_history = LoadHistory(transaction, inode);
  for (const PastTruncation& entry : old_history) entries_by_group[entry.group].push_back(entry);
  for (const auto& [group, version] : versions)
    AppendTruncation(entries_by_group[group], {group, size, version},
                     old_history.size() >= kMaxHistoryLength);
  std::vector<PastTruncation> history;
  for (const auto& [group, entries] : entries_by_group)
    std::ranges::copy(entries, std::back_inserter(history));
  transaction.Put(MakeKey(Table::kTruncationHistory, inode.GetId()), history);
  inode.has_truncation_history = true;
}

std::vector<ReplayedTruncation> ListMissedTruncations(Transaction& transaction, const GroupInfo& group,
                                                      const ObjectSummary& object) {
  std::vector<ReplayedTruncation> truncations;
  const Result<Inode> inode = LoadInode(transaction, object.object.file);
  if (!inode) return truncations;
  const Version last_version = GetLastLostVersion(group);
  const auto add_truncation = [&](uint64_t size, Version version) {
    if (size < object.data_end)
      truncations.push_back(
          {object.object.file, object.object.segment, size, std::min(version, last_version)});
  };
  for (const PastTruncation& entry : LoadHistory(transaction, *inode)) {
    if (entry.group == group.id) add_truncation(entry.size, entry.version);
  }
  // This covers truncations that the history lacks, such as those of earlier releases.
  if (inode->IsSizeExact() && !inode->NeedsAudit()) add_truncation(inode->attributes.size, last_version);
  return truncations;
}

}  // namespace fairfs
