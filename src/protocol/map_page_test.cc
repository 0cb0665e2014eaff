#include "protocol/map_page.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "common/codec.h"

namespace fairfs {
namespace {

class MapPageTest : public testing::Test {
 protected:
  // Returns `count` changed indexes below `size`, and as many new ones.
  std::set<uint32_t> DrawIndexes(size_t size, size_t count) {
    std::set<uint32_t> indexes;
    for (size_t index = 0; index < count; ++index) {
      if (size != 0) indexes.insert(random_() % size);
      indexes.insert(size + index);
    }
    return indexes;
  }

  void ChangeMap(size_t count) {
    ClusterMapUpdate changes{.pools = {{.name = std::to_string(random_())}}};
    for (const uint32_t id : DrawIndexes(map_.disks.size(), count / 4 + 1))
      changes.disks.push_back({.id = DiskId{id}, .uuid = id + 1, .incarnation = random_()});
    for (const uint32_t id : DrawIndexes(map_.groups.size(), count))
      changes.groups.push_back({.id = GroupId{id}, .expiry_version = random_()});
    const CodeTableId id{static_cast<uint8_t>(random_() % std::min<size_t>(map_.code_tables.size() + 1, 3))};
    const CodeSetTable* table = map_.FindCodeTable(id);
    CodeTableUpdate& update = changes.code_tables.emplace_back(CodeTableUpdate{.table = {.id = id}});
    for (const uint32_t index : DrawIndexes(table == nullptr ? 0 : table->sets.size(), count / 2))
      update.AddSet(index, {.membership_version = random_()});
    map_.CommitChanges(std::move(changes));
  }

  std::mt19937_64 random_{1};
  ClusterMap map_;
  MapPageAssembler pages_;
};

TEST_F(MapPageTest, PagesOfAChangingMapGiveItsLastVersion) {
  ClusterMap copy;
  size_t max_page_count = 0;
  for (const size_t count : {4000, 0, 1, 1500, 30, 900, 2500}) {
    ChangeMap(count);
    for (size_t page_count = 1;; ++page_count) {
      MapPage page = SelectMapPage(map_, copy.version, pages_.cursor());
      size_t entry_count = page.changes.disks.size() + page.changes.groups.size();
      for (const CodeTableUpdate& update : page.changes.code_tables) entry_count += update.set_indexes.size();
      ASSERT_LE(entry_count, kMaxMapPageEntryCount);
      max_page_count = std::max(max_page_count, page_count);
      if (const std::optional<ClusterMapUpdate> update = pages_.AddPage(std::move(page))) {
        ASSERT_EQ(Encode(*update), Encode(map_.GetChangesSince(copy.version)));
        copy.ApplyUpdate(*update);
        break;
      }
      ChangeMap(random_() % 200);
    }
    ASSERT_EQ(Encode(copy), Encode(map_));
  }
  EXPECT_GE(max_page_count, 4);
}

TEST_F(MapPageTest, PageOfAnotherFileSystemStartsTheTransferAgain) {
  ChangeMap(4000);
  EXPECT_FALSE(pages_.AddPage(SelectMapPage(map_, 0, pages_.cursor())));
  EXPECT_NE(pages_.cursor(), MapCursor());
  ++map_.disks[0].restore_stamp;
  EXPECT_FALSE(pages_.AddPage(SelectMapPage(map_, 0, pages_.cursor())));
  EXPECT_EQ(pages_.cursor(), MapCursor());
}

}  // namespace
}  // namespace fairfs
