// The escaping of user-chosen text for terminals, logs, web pages and metric labels.
#pragma once

#include <string>
#include <string_view>

namespace fairfs {

// Returns printable UTF-8. Backslashes, the bytes of invalid UTF-8 and those of control, format and separator
// characters become C escapes, so distinct inputs give distinct results.
//
// Call it once, at the output. Error and log messages contain raw text, and are escaped when they are
// printed.
std::string EscapeText(std::string_view text);

}  // namespace fairfs
