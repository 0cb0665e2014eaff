#include "common/escape_text.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/locale/utf.hpp>

namespace fairfs {
namespace {

// `character` is one valid code point. fmt's debug format only adds quotes to a printable one.
bool IsPrintable(std::string_view character) {
  if (character.size() == 1) return character[0] >= ' ' && character[0] <= '~';
  return fmt::formatted_size("{:?}", character) == character.size() + 2;
}

}  // namespace

std::string EscapeText(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string escaped;
  while (!text.empty()) {
    const char* end = text.data();
    const utf::code_point code_point = utf::utf_traits<char>::decode(end, text.data() + text.size());
    const bool is_valid = code_point != utf::illegal && code_point != utf::incomplete;
    const std::string_view character = text.substr(0, is_valid ? end - text.data() : 1);
    if (is_valid && code_point != '\\' && IsPrintable(character)) {
      escaped += character;
    } else {
      escaped += absl::CHexEscape({character.data(), character.size()});
    }
    text.remove_prefix(character.size());
  }
  return escaped;
}

}  // namespace fairfs
