#include "metadata/code_table_store.h"

#include <map>

namespace fairfs {

void LoadCodeTables(Transaction& transaction, ClusterMap& map) {
  for (Row<CodeSetTable>& row : transaction.Scan<CodeSetTable>(MakePrefixRange(MakeKey(Table::kCodeTable)))) {
    CodeSetTable& table = map.code_tables.emplace_back(std::move(row.record));
    map.version = std::max(map.version, table.version);
    for (Row<CodeSet>& set : transaction.Scan<CodeSet>(MakePrefixRange(MakeKey(Table::kCodeSet, table.id))))
      table.sets.push_back(std::move(set.record));
  }
}

void StoreCodeTables(Transaction& transaction, const ClusterMap& map, const ClusterMapUpdate& changes) {
  for (const CodeTableUpdate& update : changes.code_tables) {
    const CodeSetTable& table = map.code_tables[update.table.id.value];
    transaction.Put(MakeKey(Table::kCodeTable, table.id), CodeTableUpdate::CopyHeader(table).table);
    for (const uint32_t index : update.set_indexes)
      transaction.Put(MakeKey(Table::kCodeSet, table.id, uint64_t{index}), table.sets[index]);
  }
}

void CollectCodeTableWrites(const WriteSet& writes, ClusterMapUpdate& update) {
  // A batch may hold several versions of a record, of which the last counts.
  std::map<uint64_t, CodeTableUpdate> tables;
  ForEachWrite<CodeSetTable>(writes, Table::kCodeTable,
                             [&](std::string_view, std::optional<CodeSetTable> table) {
                               update.version = std::max(update.version, table.value().version);
                               tables[table->id.value] = {*table};
                             });
  std::map<std::pair<uint64_t, uint64_t>, CodeSet> sets;
  ForEachWrite<CodeSet>(writes, Table::kCodeSet, [&](std::string_view key, std::optional<CodeSet> set) {
    sets[{GetKeyInteger(key, 0), GetKeyInteger(key, 1)}] = std::move(set).value();
  });
  for (auto& [key, set] : sets) tables.at(key.first).AddSet(key.second, std::move(set));
  for (auto& [id, table] : tables) update.code_tables.push_back(std::move(table));
}

}  // namespace fairfs
