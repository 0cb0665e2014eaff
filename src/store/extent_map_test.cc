#include "store/extent_map.h"

#include <random>
#include <set>

#include "common/checksum.h"
#include "common/test_support.h"

namespace fairfs::store {
namespace {

constexpr Geometry kGeometry{.zone_size = 256 * kMiB, .zone_count = 16};

StoredExtent MakeExtent(uint64_t offset, uint64_t length, uint64_t sequence, uint64_t address) {
  StoredExtent extent{offset, length, address, {Epoch{1}, sequence}};
  if (address != 0) extent.checksums.resize(DivideRoundingUp(length, kChecksumBlockSize));
  return extent;
}

void IgnoreUsage(uint64_t /*address*/, int64_t /*delta*/) {}

uint64_t ComputeDigest(const std::vector<StoredExtent>& extents) {
  ExtentMap map;
  for (const StoredExtent& extent : extents) map.Write(extent, IgnoreUsage);
  return map.digest();
}

TEST(ExtentMapTest, DigestIgnoresSplitsAndOrder) {
  const uint64_t expected = ComputeDigest({MakeExtent(0, 9000, 1, 10'000), MakeExtent(100, 50, 2, 50'000)});
  EXPECT_EQ(ComputeDigest({MakeExtent(100, 50, 2, 70'000), MakeExtent(120, 8880, 1, 90'000),
                           MakeExtent(0, 130, 1, 200'000)}),
            expected);
}

TEST(ExtentMapTest, DigestDependsOnVersionRangeAndHole) {
  const std::set<uint64_t> digests = {ComputeDigest({}), ComputeDigest({MakeExtent(0, 100, 1, 10'000)}),
                                      ComputeDigest({MakeExtent(0, 100, 2, 10'000)}),
                                      ComputeDigest({MakeExtent(1, 100, 1, 10'000)}),
                                      ComputeDigest({MakeExtent(0, 100, 1, 0)})};
  EXPECT_EQ(digests.size(), 5);
}

TEST(ExtentMapTest, UsageCountsEachReferencedBlockOnce) {
  std::mt19937_64 random(1);
  ExtentMap map;
  int64_t usage = 0;
  for (uint64_t sequence = 1; sequence <= 3000; ++sequence) {
    const uint64_t length = 1 + random() % (sequence % 50 == 1 ? 60'000 : 300);
    map.Write(MakeExtent(random() % 100'000, length, sequence + random() % 20, sequence * 64 * kKiB),
              [&](uint64_t, int64_t delta) { usage += delta; });
    std::map<uint64_t, uint64_t> block_lengths;
    map.VisitExtents(0, kMaxFileSize, SIZE_MAX, [&](const StoredExtent& extent) {
      const DiskRange blocks = extent.GetBlocks();
      for (uint64_t offset = 0; offset < blocks.length; offset += kChecksumBlockSize) {
        block_lengths[blocks.address + offset] =
            std::min<uint64_t>(kChecksumBlockSize, blocks.length - offset);
      }
    });
    int64_t expected = 0;
    for (const auto& [address, block_length] : block_lengths) expected += block_length;
    ASSERT_EQ(usage, expected);
  }
}

TEST(ExtentMapTest, RelocationSkipsOverwrittenAndDiscardedBytes) {
  ExtentMap map;
  map.Write(MakeExtent(0, 12'288, 1, 100'000), IgnoreUsage);
  map.Write(MakeExtent(0, 100, 1, 200'000), IgnoreUsage);  // A repair, with the same version.
  map.Discard({4096, 4096, {Epoch{1}, 1}}, IgnoreUsage);
  map.Relocate({.offset = 0, .source_address = 100'000, .length = 12'288}, 300'000, IgnoreUsage);

  std::map<uint64_t, uint64_t> addresses;
  map.VisitExtents(0, kMaxFileSize, SIZE_MAX,
                   [&](const StoredExtent& extent) { addresses[extent.offset] = extent.address; });
  EXPECT_EQ(addresses, (std::map<uint64_t, uint64_t>{{0, 200'000}, {100, 300'100}, {8192, 308'192}}));
}

Result<ExtentMap> DecodePage(std::string_view base, std::string_view delta) {
  ExtentMap::PageDecoder decoder(base, delta, kGeometry);
  Result<bool> is_complete = false;
  while (is_complete && !*is_complete) is_complete = decoder.DecodeSomeExtents(IgnoreUsage);
  FAIRFS_RETURN_IF_ERROR(is_complete);
  return std::move(decoder.map());
}

TEST(ExtentMapTest, PageRoundTripsAndRejectsTruncation) {
  ExtentMap map;
  map.Write(MakeExtent(5, 20'000, 1, 100'000), IgnoreUsage);
  map.Write(MakeExtent(9000, kMaxFileSize - 9000, 2, 0), IgnoreUsage);
  const std::string base = map.EncodeBase();
  EXPECT_EQ(base.size(), map.GetEncodedBytes());
  map.Write(MakeExtent(100, 100, 3, 200'000), IgnoreUsage);
  map.Discard({8000, 1000, {Epoch{1}, 1}}, IgnoreUsage);
  map.Relocate({.offset = 4101, .source_address = 104'096, .length = 4096}, 300'000, IgnoreUsage);
  const std::string delta = map.EncodeDelta();

  Result<ExtentMap> decoded = DecodePage(base, delta);
  ASSERT_OK(decoded);
  EXPECT_EQ(decoded->GetDataEnd(), 8000);
  EXPECT_EQ(decoded->EncodeDelta(), delta);
  EXPECT_EQ(decoded->EncodeBase(), map.EncodeBase());
  for (size_t length = 0; length < base.size(); ++length) {
    EXPECT_ERROR(DecodePage(base.substr(0, length), {}), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace fairfs::store
