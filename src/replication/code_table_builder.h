// Gives each pool a code table, and keeps the tables balanced as disks come and go. See journal/code-sets.md.
#pragma once

#include <future>

#include "erasure/code_sets.h"
#include "replication/chunk_disks.h"
#include "replication/code_table_editor.h"

namespace fairfs {

// Returns the changes that make `code` that of the pool's new bases. A new table gets its sets a moment
// later.
Result<ClusterMapUpdate> PlanPoolCode(const ClusterMap& map, const PoolInfo& pool, ErasureCode code,
                                      std::span<const PoolDisk> disks, bool is_default);

class CodeTableBuilder {
 public:
  // Without `has_thread`, as in virtual time, tables are computed on the caller's thread.
  CodeTableBuilder(ChunkDisks& disks, bool has_thread) : disks_(disks), has_thread_(has_thread) {}

  // Returns the changes for one pool that has no code, or whose failure domains no longer suit its default
  // code.
  ClusterMapUpdate PlanDefaultCode(const ClusterMap& map);
  void PlanTable(const CodeSetTable& table, CodeTableEditor& editor);
  // False while PlanTable may yet start a move in `table`.
  bool IsBalanced(const ClusterMap& map, const CodeSetTable& table) const;

 private:
  struct PoolState {
    uint64_t map_version = 0;
    uint64_t digest = 0;
    Duration change_time{};  // Of `digest`.
    std::vector<PoolDisk> disks;
  };

  struct Move {
    MemberId member;
    DiskId source;
    DiskId target;
  };

  // The progress toward a table for the disks with `digest`.
  struct Adaptation {
    uint64_t digest = 0;
    bool is_table_used = false;
    std::future<std::vector<Move>> planned_moves;
    std::optional<std::vector<Move>> moves;  // Those that have not started.
    std::future<Result<CodeSetTable>> extended_table;
  };

  const PoolState& UpdatePool(const ClusterMap& map, PoolId id);
  template <typename Function>
  auto StartComputation(Function function) const;
  // Returns true once no move is left that can start.
  bool StartMoves(std::vector<Move>& moves, CodeTableEditor& editor);

  ChunkDisks& disks_;
  const bool has_thread_;
  std::map<PoolId, PoolState> pools_;
  std::map<CodeTableId, Adaptation> adaptations_;
};

}  // namespace fairfs
