#include "admin/dashboard.h"

#include <absl/strings/str_replace.h>

#define FAIRFS_EMBED_FILE(symbol, path)                                                 \
  asm(".pushsection .rodata\n" #symbol ": .incbin \"" path "\"\n.byte 0\n.popsection"); \
  extern "C" [[gnu::visibility("hidden")]] const char symbol[]  // NOLINT(bugprone-macro-parentheses)

FAIRFS_EMBED_FILE(kDashboardPage, FAIRFS_DASHBOARD_PATH);
FAIRFS_EMBED_FILE(kChartLibrary, FAIRFS_CHART_LIBRARY_PATH);

namespace fairfs {

std::string RenderDashboard(const Json& page_data) {
  // Without "<", a job's name cannot end the script element.
  const std::string data = absl::StrReplaceAll(FormatJson(page_data), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(kDashboardPage, {{"/*CHART_LIBRARY*/", kChartLibrary}, {"/*DATA*/", data}});
}

}  // namespace fairfs
