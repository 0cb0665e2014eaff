// The page report.html.
#pragma once

#include "admin/history.h"
#include "bench/report.h"

namespace fairfs {

// Returns the page for the `history` of a run. The bandwidth and latency of the workload's jobs come from the
// trace, as in report.json: servers lose their counters in a crash, and never see a request that times out.
std::string RenderReportPage(const Workload& workload, const RunResults& results, History history);

}  // namespace fairfs
