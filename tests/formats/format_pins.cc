#include "formats/format_pins.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <set>

namespace fairfs {

std::string ParseArgumentName(std::string_view signature) {
  signature = signature.substr(0, signature.find_last_not_of(")}]") + 1);
  const std::string_view name = signature.substr(signature.find_last_of(":.) ") + 1);
  return absl::ascii_isalpha(name[0]) ? std::string(name) : "";
}

void FormatPins::AddText(const std::string& name, std::string text) {
  pins_[absl::StrReplaceAll(name, {{"fairfs::", ""}})] = std::move(text);
}

void FormatPins::AddBytes(const std::string& name, std::string_view bytes) {
  AddText(name, absl::BytesToHexString(std::string(bytes)));
}

void FormatPins::AddEnum(const std::string& name, std::span<const char* const> signatures) {
  std::vector<std::string> enumerators;
  for (size_t value = 0; value < signatures.size(); ++value) {
    const std::string enumerator = ParseArgumentName(signatures[value]);
    if (!enumerator.empty()) enumerators.push_back(fmt::format("{}={}", enumerator, value));
  }
  AddText(name + " values", fmt::format("{}", fmt::join(enumerators, " ")));
}

void FormatPins::ExpectFileMatches(std::string_view format, uint32_t version) const {
  std::set<std::string> actual_lines;
  for (const auto& [name, text] : pins_)
    actual_lines.insert(fmt::format("{}:{}{}", name, text.empty() ? "" : " ", text));
  const std::string path = fmt::format("{}/{}-{}.txt", FAIRFS_PINS_DIRECTORY, format, version);
  if (std::getenv("FAIRFS_REWRITE_PINS") != nullptr)
    std::ofstream(path) << fmt::format("{}\n", fmt::join(actual_lines, "\n"));

  std::string differences;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (actual_lines.erase(line) == 0) differences += fmt::format("\n- {}", line);
  }
  for (const std::string& line : actual_lines) differences += fmt::format("\n+ {}", line);
  EXPECT_TRUE(differences.empty()) << "the " << format << " format differs from " << path
                                   << "; see \"Formats\" in CONTRIBUTING.md" << differences;
}

}  // namespace fairfs
