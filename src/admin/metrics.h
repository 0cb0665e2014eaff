// The Prometheus view of a sample.
#pragma once

#include "admin/health.h"

namespace fairfs {

// Returns the text format. Only the jobs in `sample` have series, so their number is bounded.
std::string FormatMetrics(const Json& sample);

}  // namespace fairfs
