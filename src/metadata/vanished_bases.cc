#include "metadata/vanished_bases.h"

#include "metadata/bases.h"

namespace fairfs {
namespace {

constexpr size_t kBasesPerStep = 256;

// Returns nothing unless the base is in its segment's layout.
std::optional<BaseRecord> LoadBase(Transaction& transaction, BaseId id) {
  const auto location = transaction.Get<BaseLocation>(MakeKey(Table::kBase, id));
  if (!location) return std::nullopt;
  const Result<Inode> inode = LoadInode(transaction, location->file);
  const std::optional<SegmentLayout> layout =
      inode ? LoadSegment(transaction, *inode, location->segment) : std::nullopt;
  if (!layout) return std::nullopt;
  const auto base = std::ranges::find(layout->bases.bases, id, &BaseRecord::id);
  return base == layout->bases.bases.end() ? std::nullopt : std::optional(*base);
}

}  // namespace

VanishedBases::VanishedBases(SpeculativeState& state, ClusterState& cluster, const RestoredChunks& chunks)
    : state_(state), cluster_(cluster), chunks_(chunks) {
  Transaction transaction(state_);
  unscanned_keys_ =
      KeyRange{MakeKey(Table::kBase), MakeKey(Table::kBase, GetLastBaseId(transaction).value + 1)};
}

void VanishedBases::AdvanceScan() {
  if (!unscanned_keys_) return;
  Transaction transaction(state_);
  // The scan can miss only the bases that this leader has adopted, and those have chunks.
  const std::vector<KeyValue> page =
      transaction.ScanValues(*unscanned_keys_, chunks_.has_bases() ? kBasesPerStep : 1);
  if (!page.empty() && !chunks_.has_bases()) return;
  for (const KeyValue& entry : page) {
    const BaseId id{GetKeyInteger(entry.key, 0)};
    if (!chunks_.HasChunk(id) && GetBaseState(transaction, id) == BaseState::kCommitted) bases_.push_back(id);
  }
  if (transaction.IsAborted()) return;
  if (page.size() == kBasesPerStep) {
    unscanned_keys_->begin = page.back().key + '\0';
  } else {
    unscanned_keys_.reset();
  }
}

void VanishedBases::AdvanceRecording() {
  if (unscanned_keys_) return;
  Transaction transaction(state_);
  for (size_t count = 0; count < kBasesPerStep && !bases_.empty(); ++count) {
    const std::optional<BaseRecord> base = LoadBase(transaction, bases_.back());
    if (transaction.IsAborted()) return;
    bases_.pop_back();
    const CodeSetTable* table = base ? cluster_.map().FindCodeTable(base->sets.table) : nullptr;
    if (!base || table == nullptr || table->code != base->code) continue;
    for (const ChunkSize& chunk : BaseMap(*base).ListChunks())
      members_.insert({chunk.id.set, chunk.id.member_index});
  }
  if (bases_.empty() && !members_.empty())
    cluster_.AdoptChunks(PlanChunkLoss(cluster_.map(), std::exchange(members_, {})));
}

}  // namespace fairfs
