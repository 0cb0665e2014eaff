#include "admin/http_server.h"

#include <microhttpd.h>

#include <cstdio>
#include <memory>

#include "rpc/socket.h"

namespace fairfs {
namespace {

constexpr unsigned kMaxConnectionCount = 10'000;
constexpr unsigned kIdleTimeoutS = 10;

MHD_Result SendResponse(MHD_Connection* connection, unsigned status, const char* content_type,
                        std::string body) {
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY), MHD_destroy_response);
  if (!response) return MHD_NO;
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CONTENT_TYPE, content_type);
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CACHE_CONTROL, "no-store");
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_ALLOW, "GET, HEAD");
  return MHD_queue_response(connection, status, response.get());
}

MHD_Result HandleRequest(void* context, MHD_Connection* connection, const char* path, const char* method,
                         const char* /*version*/, const char* /*upload*/, size_t* /*upload_size*/,
                         void** /*request_state*/) {
  if (std::string_view(method) != MHD_HTTP_METHOD_GET && std::string_view(method) != MHD_HTTP_METHOD_HEAD)
    return SendResponse(connection, MHD_HTTP_METHOD_NOT_ALLOWED, "text/plain",
                        "only GET and HEAD are allowed\n");
  const auto& routes = *static_cast<const std::map<std::string, HttpRoute>*>(context);
  const auto route = routes.find(path);
  if (route == routes.end()) return SendResponse(connection, MHD_HTTP_NOT_FOUND, "text/plain", "not found\n");
  return SendResponse(connection, MHD_HTTP_OK, route->second.content_type, route->second.build_body());
}

}  // namespace

Result<void> ServeHttp(const std::string& address, std::map<std::string, HttpRoute> routes) {
  RaiseDescriptorLimit();
  const Result<ListeningSocket> socket = OpenListeningSocket(address);
  FAIRFS_RETURN_IF_ERROR(socket);
  // The daemon closes its copy of the descriptor.
  const std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon(
      MHD_start_daemon(MHD_USE_EPOLL, 0, nullptr, nullptr, HandleRequest, &routes, MHD_OPTION_LISTEN_SOCKET,
                       dup(socket->descriptor.get()), MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,
                       MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutS, MHD_OPTION_END),
      MHD_stop_daemon);
  if (!daemon) return MakeSystemError(errno, "cannot serve HTTP on " + address);
  fmt::print("Serving http://{}/\n", socket->address);
  std::fflush(stdout);
  while (MHD_run_wait(daemon.get(), /*millisec=*/-1) == MHD_YES) continue;
  return MakeSystemError(errno, "cannot accept connections on " + address);
}

}  // namespace fairfs
