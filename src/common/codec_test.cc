#include "common/codec.h"

#include <gmock/gmock.h>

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

struct OldRecord {
  static constexpr size_t kRequiredFieldCount = 2;
  uint32_t id = 0;
  std::string name;
  bool operator==(const OldRecord&) const = default;
};

struct NewRecord {
  static constexpr size_t kRequiredFieldCount = 2;
  uint32_t id = 0;
  std::string name;
  uint16_t limit = 9;
  bool operator==(const NewRecord&) const = default;
};

TEST(CodecTest, AbsentAppendedFieldKeepsItsDefault) {
  EXPECT_EQ(Decode<NewRecord>(Encode(OldRecord{1, "a"})).value(), (NewRecord{1, "a", 9}));
  EXPECT_THAT(Decode<std::vector<NewRecord>>(Encode(std::vector<OldRecord>{{1, "a"}, {2, "b"}})).value(),
              testing::ElementsAre(NewRecord{1, "a", 9}, NewRecord{2, "b", 9}));
}

TEST(CodecTest, MessageSkipsUnknownFields) {
  const std::vector<NewRecord> records{{1, "a", 5}, {2, "b", 6}};
  EXPECT_THAT(DecodeMessage<std::vector<OldRecord>>(Encode(records) + "later").value(),
              testing::ElementsAre(OldRecord{1, "a"}, OldRecord{2, "b"}));
  EXPECT_ERROR(Decode<OldRecord>(Encode(records[0])), ErrorCode::kProtocolError);
}

TEST(CodecTest, ExtensibleRecordRejectsAbsentRequiredFieldAndPartialField) {
  const std::string encoded = Encode(NewRecord{1, "a", 5});
  EXPECT_ERROR(Decode<NewRecord>(encoded.substr(0, sizeof(uint32_t))), ErrorCode::kProtocolError);
  EXPECT_ERROR(Decode<NewRecord>(encoded.substr(0, encoded.size() - 1)), ErrorCode::kProtocolError);
}

TEST(ChecksumTest, MatchesStandardCheckValue) {
  EXPECT_EQ(ComputeChecksum("123456789"), 0xe3069283);
  EXPECT_EQ(ComputeChecksum("6789", ComputeChecksum("12345")), 0xe3069283);
}

}  // namespace
}  // namespace fairfs
