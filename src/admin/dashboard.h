// The web page of fairfs monitor, which is also the report of fairfs bench run.
#pragma once

#include "admin/health.h"

namespace fairfs {

// Returns a self-contained page for History::DescribePage. A live page fetches newer data by itself.
std::string RenderDashboard(const Json& page_data);

}  // namespace fairfs
