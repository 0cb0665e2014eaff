#include "fuse/reported_sizes.h"

#include <gtest/gtest.h>

namespace fairfs {
namespace {

constexpr uint64_t kNode = 7;

FileAttributes MakeAttributes(uint64_t size) {
  FileAttributes attributes{.inode = kNode, .type = FileType::kRegular};
  attributes.size = size;
  attributes.is_size_exact = true;
  return attributes;
}

TEST(ReportedSizeTableTest, SecondSizeIsUncertainUntilTheKernelForgetsEveryReference) {
  ReportedSizeTable table;
  table.RecordEntryReply(kNode, MakeAttributes(1));
  table.RecordAttributes(kNode, MakeAttributes(1));
  EXPECT_EQ(table.Find(kNode).only_size, 1);

  table.RecordAttributes(kNode, MakeAttributes(2));
  table.RecordEntryReply(kNode, MakeAttributes(2));
  table.Forget(kNode, 1);
  table.RecordEntryReply(kNode, MakeAttributes(2));
  EXPECT_EQ(table.Find(kNode).only_size, std::nullopt);
  EXPECT_EQ(table.Find(kNode).last_exact_size, 2);

  table.Forget(kNode, 2);
  table.RecordEntryReply(kNode, MakeAttributes(3));
  EXPECT_EQ(table.Find(kNode).only_size, 3);
}

TEST(ReportedSizeTableTest, InheritedInodeHasAKnownSizeOnlyAfterAClose) {
  ReportedSizeTable table;
  table.InheritInodes();
  table.RecordEntryReply(kNode, MakeAttributes(1));
  EXPECT_EQ(table.Find(kNode).only_size, std::nullopt);
  table.RecordClose(kNode, 5);
  EXPECT_EQ(table.Find(kNode).only_size, 5);
  table.RecordClose(kNode, std::nullopt);
  EXPECT_EQ(table.Find(kNode).only_size, std::nullopt);
}

}  // namespace
}  // namespace fairfs
