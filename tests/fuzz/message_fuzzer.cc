// Decodes the input as every request and reply. Whatever decodes must encode to the same bytes.
#include "request_list.h"
#include "security/handshake_messages.h"

namespace fairfs {
namespace {

template <typename Body>
void CheckRoundTrip(std::string_view input) {
  Body body{};
  std::string_view rest = input;
  if (ConsumeEncoded(rest, body)) FAIRFS_CHECK(Encode(body) == input.substr(0, input.size() - rest.size()));
}

template <typename... Requests>
void CheckRequests(std::string_view input, std::type_identity<std::tuple<Requests...>>) {
  static_assert(sizeof...(Requests) > 0);
  (CheckRoundTrip<Requests>(input), ...);
  (CheckRoundTrip<typename Requests::Reply>(input), ...);
}

}  // namespace
}  // namespace fairfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  fairfs::CheckRequests(input, std::type_identity<RequestList>());
  fairfs::CheckRoundTrip<fairfs::ClientHello>(input);
  fairfs::CheckRoundTrip<fairfs::ServerChallenge>(input);
  return 0;
}
