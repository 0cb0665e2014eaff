// The web page of fairfs monitor, which is also the report of fairfs bench run.
#pragma once

#include "admin/health.h"

namespace fairfs {

// Returns a self-contained page for Monitor::GetHistory. A live page fetches newer samples by itself.
std::string RenderDashboard(const Json& history, bool is_live);

}  // namespace fairfs
