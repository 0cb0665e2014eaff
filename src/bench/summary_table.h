// The table that a run prints.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "bench/report.h"

namespace fairfs {

// `report` is the content of report.json.
void PrintSummary(const Workload& workload, const RunResults& results, const nlohmann::json& report);

}  // namespace fairfs
