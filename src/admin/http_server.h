// A read-only HTTP server on one event loop, in which an idle connection occupies no thread.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "common/result.h"

namespace fairfs {

struct HttpRoute {
  const char* content_type;
  std::function<std::string()> build_body;
};

// Answers GET and HEAD for the paths in `routes`. Prints the URL once it listens. Returns only on failure.
Result<void> ServeHttp(const std::string& address, std::map<std::string, HttpRoute> routes);

}  // namespace fairfs
