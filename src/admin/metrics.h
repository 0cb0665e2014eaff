// The Prometheus view of a sample.
#pragma once

#include "admin/interval.h"

namespace fairfs {

// `sample` is DescribeHealth's document. A stale sample gives only its age.
std::string FormatMetrics(const Json& sample, const Interval& interval, Duration sample_age);

}  // namespace fairfs
