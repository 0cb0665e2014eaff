#include <gtest/gtest.h>

#include "formats/format_pins.h"
#include "request_list.h"
#include "rpc/frame.h"
#include "security/handshake_messages.h"

namespace fairfs {
namespace {

template <typename... Requests>
void AddRequests(FormatPins& pins, std::type_identity<std::tuple<Requests...>>) {
  pins.AddTypes<Requests..., typename Requests::Reply...>();
  (pins.AddText(GetTypeName<Requests>() + " type",
                fmt::format("{}, reply {}", Requests::kType, GetTypeName<typename Requests::Reply>())),
   ...);
}

void AddFrame(FormatPins& pins, const std::string& name, const Frame& frame) {
  pins.AddBytes(name, Encode(EncodeFrameHeader(frame)) + frame.message.body);
}

TEST(FormatPinsTest, WireFormatIsUnchanged) {
  FormatPins pins;
  AddRequests(pins, std::type_identity<RequestList>());
  pins.AddTypes<FrameKind, ErrorCode, ClientHello, ServerChallenge, HandshakeRole, HandshakeTranscript>();
  AddFrame(pins, "frame of a request",
           {FrameKind::kRequest, /*call_id=*/2, {3, "body", Buffer::Allocate(5)}});
  AddFrame(pins, "frame of an error", EncodeErrorFrame(/*call_id=*/2, {ErrorCode::kNotFound, "text"}));
  pins.AddBytes("text of a handshake proof", HandshakeTranscript().EncodeFor(HandshakeRole::kServer));
  pins.AddBytes("id of a job", Encode(MakeJobId("job")));
  pins.ExpectFileMatches("wire", kWireVersion);
}

}  // namespace
}  // namespace fairfs
