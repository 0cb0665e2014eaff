// The binary encoding of wire messages and disk records.
//
// An aggregate is its fields in declaration order. Numbers, enums, durations and time points are
// fixed-width little-endian. A string or vector is a 32-bit count and its elements. A bool is one byte.
// An optional is a bool and its value. A variant is a one-byte index and its value.
//
// An aggregate that declares `static constexpr size_t kRequiredFieldCount` is extensible: later releases may
// append fields to it. Its encoding may end after any field from that count on, which leaves the others at
// their defaults. Inside another value it has a 32-bit size prefix, and unknown fields are skipped.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace fairfs {
namespace codec_internal {

static_assert(std::endian::native == std::endian::little);

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> class Template, typename... Args>
inline constexpr bool kIsInstance<Template<Args...>, Template> = true;

template <typename T>
concept FixedWidth = (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>) || std::is_enum_v<T> ||
                     kIsInstance<T, std::chrono::duration> || kIsInstance<T, std::chrono::time_point>;

template <typename T>
concept Sequence = std::is_same_v<T, std::string> || kIsInstance<T, std::vector>;

template <typename T>
concept Extensible = requires {
  T::kRequiredFieldCount;
};

template <typename T>
inline constexpr bool kIsArray = false;
template <typename T, size_t Size>
inline constexpr bool kIsArray<std::array<T, Size>> = true;

inline bool ConsumeBytes(std::string_view& input, void* destination, size_t size) {
  if (input.size() < size) return false;
  if (size != 0) std::memcpy(destination, input.data(), size);
  input.remove_prefix(size);
  return true;
}

struct SizeCounter {
  size_t total_size = 0;

  void operator()(const void*, size_t size) { total_size += size; }
};

template <typename T, typename Writer>
void WriteUnprefixed(const T& value, Writer& write);

// Calls `write(data, size)` for each part of the encoding of `value`, in order.
template <typename T, typename Writer>
void WriteEncoding(const T& value, Writer& write) {
  if constexpr (FixedWidth<T> || std::is_same_v<T, bool>) {
    write(&value, sizeof(value));
  } else if constexpr (Sequence<T> || kIsArray<T>) {
    if constexpr (Sequence<T>) WriteEncoding(static_cast<uint32_t>(value.size()), write);
    if constexpr (FixedWidth<typename T::value_type>) {
      if (!value.empty()) write(value.data(), value.size() * sizeof(value[0]));
    } else {
      for (const auto& element : value) WriteEncoding(element, write);
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    WriteEncoding(value.has_value(), write);
    if (value) WriteEncoding(*value, write);
  } else if constexpr (kIsInstance<T, std::variant>) {
    WriteEncoding(static_cast<uint8_t>(value.index()), write);
    std::visit([&](const auto& alternative) { WriteEncoding(alternative, write); }, value);
  } else if constexpr (Extensible<T>) {
    SizeCounter counter;
    WriteUnprefixed(value, counter);
    WriteEncoding(static_cast<uint32_t>(counter.total_size), write);
    WriteUnprefixed(value, write);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { WriteEncoding(field, write); });
  }
}

template <typename T, typename Writer>
void WriteUnprefixed(const T& value, Writer& write) {
  if constexpr (Extensible<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { WriteEncoding(field, write); });
  } else {
    WriteEncoding(value, write);
  }
}

struct MemoryWriter {
  char* position = nullptr;

  void operator()(const void* data, size_t size) {
    std::memcpy(std::exchange(position, position + size), data, size);
  }
};

template <typename WriteValue>
void AppendWith(WriteValue write_value, std::string& output) {
  SizeCounter counter;
  write_value(counter);
  const size_t old_size = output.size();
  output.resize(old_size + counter.total_size);
  MemoryWriter writer{output.data() + old_size};
  write_value(writer);
}

}  // namespace codec_internal

// Appends `value` as one part of `output`. ConsumeEncoded is the inverse.
template <typename T>
void AppendEncoded(const T& value, std::string& output) {
  codec_internal::AppendWith([&](auto& write) { codec_internal::WriteEncoding(value, write); }, output);
}

// Decodes the result of Encode, and leaves in `input` the bytes that follow the last known field.
template <typename T>
[[nodiscard]] bool ConsumeKnownFields(std::string_view& input, T& value);

// Decodes `value` from the front of `input` and removes those bytes. Returns false if `input` is
// malformed. Memory use is proportional to the bytes consumed. Enum values are not range-checked.
template <typename T>
[[nodiscard]] bool ConsumeEncoded(std::string_view& input, T& value) {
  using namespace codec_internal;
  if constexpr (FixedWidth<T>) {
    return ConsumeBytes(input, &value, sizeof(value));
  } else if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!ConsumeEncoded(input, byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  } else if constexpr (kIsArray<T>) {
    static_assert(FixedWidth<typename T::value_type>);
    return ConsumeBytes(input, value.data(), sizeof(value));
  } else if constexpr (Sequence<T>) {
    using Element = typename T::value_type;
    uint32_t count = 0;
    if (!ConsumeEncoded(input, count) || count > input.size()) return false;
    if constexpr (FixedWidth<Element>) {
      if (count > input.size() / sizeof(Element)) return false;
      value.resize(count);
      return ConsumeBytes(input, value.data(), count * sizeof(Element));
    } else {
      value.clear();
      value.reserve(std::min<size_t>(count, 2 * input.size() / sizeof(Element)));
      while (value.size() < count) {
        if (!ConsumeEncoded(input, value.emplace_back())) return false;
      }
      return true;
    }
  } else if constexpr (kIsInstance<T, std::optional>) {
    bool has_value = false;
    value.reset();
    return ConsumeEncoded(input, has_value) && (!has_value || ConsumeEncoded(input, value.emplace()));
  } else if constexpr (kIsInstance<T, std::variant>) {
    uint8_t index = 0;
    return ConsumeEncoded(input, index)&& [&]<size_t... Index>(std::index_sequence<Index...>) {
      return ((index == Index && ConsumeEncoded(input, value.template emplace<Index>())) || ...);
    }
    (std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (Extensible<T>) {
    uint32_t size = 0;
    if (!ConsumeEncoded(input, size) || size > input.size()) return false;
    std::string_view fields = input.substr(0, size);
    input.remove_prefix(size);
    return ConsumeKnownFields(fields, value);
  } else if constexpr (std::is_empty_v<T>) {
    return true;
  } else {
    bool is_valid = true;
    boost::pfr::for_each_field(value,
                               [&](auto& field) { is_valid = is_valid && ConsumeEncoded(input, field); });
    return is_valid;
  }
}

template <typename T>
bool ConsumeKnownFields(std::string_view& input, T& value) {
  if constexpr (codec_internal::Extensible<T>) {
    static_assert(T::kRequiredFieldCount > 0 && T::kRequiredFieldCount <= boost::pfr::tuple_size_v<T>);
    bool is_valid = true;
    size_t index = 0;
    boost::pfr::for_each_field(value, [&](auto& field) {
      if (index++ < T::kRequiredFieldCount || !input.empty())
        is_valid = is_valid && ConsumeEncoded(input, field);
    });
    return is_valid;
  } else {
    return ConsumeEncoded(input, value);
  }
}

// Returns `value` as a whole record or message body, which needs no size prefix.
template <typename T>
std::string Encode(const T& value) {
  std::string output;
  codec_internal::AppendWith([&](auto& write) { codec_internal::WriteUnprefixed(value, write); }, output);
  return output;
}

enum class UnknownFields : uint8_t { kReject, kSkip };

// The inverse of Encode. Returns kProtocolError if `input` is malformed.
template <typename T>
Result<T> Decode(std::string_view input, UnknownFields unknown_fields = UnknownFields::kReject) {
  const size_t input_size = input.size();
  T value{};
  if (!ConsumeKnownFields(input, value) || (!input.empty() && unknown_fields == UnknownFields::kReject)) {
    return MakeError(ErrorCode::kProtocolError, "malformed encoding at byte {} of {}",
                     input_size - input.size(), input_size);
  }
  return value;
}

// A peer of a later release may append fields to any request or reply.
template <typename T>
Result<T> DecodeMessage(std::string_view body) {
  return Decode<T>(body, UnknownFields::kSkip);
}

}  // namespace fairfs
