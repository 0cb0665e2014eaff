#include "common/parse.h"

#include "common/test_support.h"

namespace fairfs {
namespace {

TEST(ParseTest, AcceptsSizesAsUsersTypeThem) {
  const std::pair<std::string_view, uint64_t> cases[] = {
      {"47008", 47008},         {"47008B", 47008},
      {"64k", 65536},           {" 64 KiB\r", 65536},
      {"1.5gib", 3 * kGiB / 2}, {"2MB", 2'000'000},
      {"40TiB", 40 * kTiB},     {"18446744073709551615", UINT64_MAX}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(ParseSize(text).value_or(0), expected) << text;
}

TEST(ParseTest, RejectsMalformedSizes) {
  for (const char* text : {"", ".", "KiB", "-1", "1.2.3", "1,5M", "1e3", "64 KiBs", "0.5",
                           "18446744073709551616", "99999999999999999999999P"}) {
    EXPECT_ERROR(ParseSize(text), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(ParseTest, AcceptsRatesWithAndWithoutSuffix) {
  EXPECT_EQ(ParseRate("500MiB/s").value_or(0), 500 * kMiB);
  EXPECT_EQ(ParseRate("2g").value_or(0), 2 * kGiB);
  EXPECT_ERROR(ParseRate("5MiB/h"), ErrorCode::kInvalidArgument);
}

TEST(ParseTest, AddressesRoundTrip) {
  for (const char* text : {"10.0.0.1:7000", "storage-1.example.org:1", "[fd00::1]:65535"}) {
    const Result<HostPort> address = ParseAddress(text);
    ASSERT_OK(address);
    EXPECT_EQ(FormatAddress(address->host, address->port), text);
  }
  for (const char* text : {"host", ":1", "host:0", "host:65536", "fd00::1:80", "http://host:80", "a b:1"}) {
    EXPECT_ERROR(ParseAddress(text), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace fairfs
