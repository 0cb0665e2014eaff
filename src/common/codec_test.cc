#include "common/codec.h"

#include "common/checksum.h"
#include "common/ids.h"
#include "common/test_support.h"

namespace fairfs {
namespace {

struct Inner {
  FileId file;
  bool flag = false;
  bool operator==(const Inner&) const = default;
};

struct Outer {
  std::string name;
  std::vector<Inner> items;
  std::optional<Duration> timeout;
  std::variant<uint32_t, std::vector<uint16_t>> choice;
  std::array<uint8_t, 3> tag{};
  bool operator==(const Outer&) const = default;
};

const Outer kSample{
    "name", {{FileId{7}, true}, {FileId{8}, false}}, 5ms, std::vector<uint16_t>{1, 2}, {4, 5, 6}};

TEST(CodecTest, RoundTripPreservesEveryField) {
  const Result<Outer> decoded = Decode<Outer>(Encode(kSample));
  ASSERT_OK(decoded);
  EXPECT_EQ(*decoded, kSample);
}

TEST(CodecTest, RejectsTruncatedAndOverlongInput) {
  const std::string encoded = Encode(kSample);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_ERROR(Decode<Outer>(encoded.substr(0, size)), ErrorCode::kProtocolError);
  }
  EXPECT_ERROR(Decode<Outer>(encoded + "x"), ErrorCode::kProtocolError);
}

TEST(CodecTest, RejectsCountLargerThanInput) {
  EXPECT_ERROR(Decode<std::vector<uint64_t>>("\xff\xff\xff\xff"), ErrorCode::kProtocolError);
}

TEST(ChecksumTest, MatchesStandardCheckValue) {
  EXPECT_EQ(ComputeChecksum("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeChecksum("6789", ComputeChecksum("12345")), 0xe3069283);
}

}  // namespace
}  // namespace fairfs
