#include "storage_server/file_measurer.h"

#include <random>

#include "store/chunk_harness.h"

namespace fairfs {
namespace {

TEST(FileMeasurerTest, CountsTheObjectsAndChunksOfTheRequestedFiles) {
  ChunkHarness harness(256 * kMiB);
  ASSERT_OK(harness.Open());
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  MeasureFilesRequest request{.may_have_chunks = true};
  std::map<FileId, uint64_t> expected;
  for (uint64_t number = 1; number <= 60; ++number) {
    const FileId file{number};
    uint64_t byte_count = 0;
    for (uint32_t segment = random() % 3 == 0 ? 50 : random() % 3; segment != 0; --segment) {
      const ObjectId object{GroupId{static_cast<uint32_t>(random() % 2)}, file, segment};
      ASSERT_OK(harness.Write(object, {segment * kGiB, 4 * kKiB, {Epoch{1}, 1}}));
      byte_count += 4 * kKiB;
    }
    if (random() % 2 == 0) {
      ASSERT_OK(harness.WriteChunk(DescribeTestChunk(number, 64 * kKiB)));
      byte_count += 64 * kKiB;
    }
    if (random() % 2 == 0) continue;
    request.files.push_back(file);
    if (byte_count != 0) expected[file] = byte_count;
  }
  const Result<MeasureFilesReply> reply = WaitForResult<MeasureFilesReply>(harness.executor, [&](auto done) {
    MeasureFiles(harness.executor, *harness.store, request, std::move(done));
  });
  ASSERT_OK(reply);
  std::map<FileId, uint64_t> measured;
  for (const auto& [file, byte_count] : reply->files) measured[file] = byte_count;
  EXPECT_EQ(measured, expected);
  EXPECT_EQ(reply->free_bytes, harness.store->GetUsage().free_bytes);
}

}  // namespace
}  // namespace fairfs
