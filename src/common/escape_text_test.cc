#include "common/escape_text.h"

#include <gtest/gtest.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/ostream_sink.h>

#include <map>
#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

#include "common/log_formatter.h"

namespace fairfs {
namespace {

TEST(EscapeTextTest, KeepsPrintableText) {
  for (const char* text : {"", "a \"b\" 'c' <d>", "größe", "数据", "🌊"}) EXPECT_EQ(EscapeText(text), text);
}

TEST(EscapeTextTest, EscapesControlAndFormatCharactersAndInvalidBytes) {
  EXPECT_EQ(EscapeText("\x1b[2J\n\x7f\\"), R"(\x1b[2J\n\x7f\\)");
  EXPECT_EQ(EscapeText("\xc2\x9b"), R"(\xc2\x9b)");
  EXPECT_EQ(EscapeText(std::string{'\xe2', '\x80', '\xae'}), R"(\xe2\x80\xae)");  // Right-to-left override.
  EXPECT_EQ(EscapeText("\xe2\x80z\xff"), R"(\xe2\x80z\xff)");
  EXPECT_EQ(EscapeText("\xc0\xaf\xed\xa0\x80"), R"(\xc0\xaf\xed\xa0\x80)");  // Overlong, and a surrogate.
}

TEST(EscapeTextTest, RandomInputsGiveDistinctValidUtf8) {
  constexpr std::string_view kAlphabet = "\\x9bn\n\x1b\x80\x9b\xae\xc2\xe2\xf0\xff";
  std::mt19937 random(1);
  std::map<std::string, std::string> inputs_by_result;
  for (int iteration = 0; iteration < 50'000; ++iteration) {
    std::string input(random() % 6, ' ');
    for (char& byte : input) byte = kAlphabet[random() % kAlphabet.size()];
    const std::string result = EscapeText(input);
    ASSERT_NO_THROW(nlohmann::json(result).dump());
    ASSERT_EQ(inputs_by_result.emplace(result, input).first->second, input);
  }
}

TEST(EscapeTextTest, LogMessageStaysOnOneLine) {
  std::ostringstream output;
  spdlog::logger logger("test", std::make_shared<spdlog::sinks::ostream_sink_st>(output));
  logger.set_formatter(std::make_unique<EscapingLogFormatter>("%l %v"));
  logger.warn("cannot open {}", "a\nerror \x1b");
  EXPECT_EQ(output.str(), "warning cannot open a\\nerror \\x1b\n");
}

}  // namespace
}  // namespace fairfs
