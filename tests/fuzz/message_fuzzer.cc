// Decodes the input as every request and reply. Whatever decodes must encode to the same bytes, apart from
// the absent and unknown fields of extensible structs.
#include "request_list.h"
#include "security/handshake_messages.h"

namespace fairfs {
namespace {

template <typename T>
constexpr bool ContainsExtensible() {
  if constexpr (codec_internal::Extensible<T>) {
    return true;
  } else if constexpr (requires { typename T::value_type; }) {
    return ContainsExtensible<typename T::value_type>();
  } else if constexpr (std::is_aggregate_v<T> && !std::is_empty_v<T>) {
    return []<size_t... Index>(std::index_sequence<Index...>) {
      return (ContainsExtensible<boost::pfr::tuple_element_t<Index, T>>() || ...);
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  } else {
    return false;
  }
}

template <typename Body>
void CheckRoundTrip(std::string_view input) {
  Body body{};
  std::string_view rest = input;
  if (!ConsumeKnownFields(rest, body)) return;
  const std::string encoded = Encode(body);
  FAIRFS_CHECK(Encode(Decode<Body>(encoded).value()) == encoded);
  FAIRFS_CHECK(ContainsExtensible<Body>() || encoded == input.substr(0, input.size() - rest.size()));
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
