// Stores the code tables of the cluster map, with one record for each set.
#pragma once

#include "metadata/transaction.h"
#include "protocol/cluster_map.h"

namespace fairfs {

void LoadCodeTables(Transaction& transaction, ClusterMap& map);
// `map` has already got `changes`.
void StoreCodeTables(Transaction& transaction, const ClusterMap& map, const ClusterMapUpdate& changes);
// Adds the changes among a batch's observed writes to `update`.
void CollectCodeTableWrites(const WriteSet& writes, ClusterMapUpdate& update);

}  // namespace fairfs
