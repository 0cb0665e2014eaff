// Describes the encoding of structures as text, and compares it with a file in tests/formats/pins.
#pragma once

#include <fmt/format.h>

#include <map>
#include <span>

#include "common/codec.h"
#include "common/ids.h"
#include "formats/reflection.h"

namespace fairfs {

// Gives each number, bool and character inside `value` a value derived from the next `ordinal`. Every
// optional and vector gets one element, and a variant holds its first alternative.
template <typename T>
void FillValue(T& value, uint32_t& ordinal) {
  using namespace codec_internal;
  if constexpr (std::is_same_v<T, bool>) {
    value = ++ordinal % 2 == 1;
  } else if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T>) {
    value = static_cast<T>(++ordinal);
  } else if constexpr (FixedWidth<T>) {
    value = T() + std::chrono::nanoseconds(++ordinal);
  } else if constexpr (Sequence<T> || kIsArray<T>) {
    if constexpr (Sequence<T>) value.resize(1);
    for (auto& element : value) FillValue(element, ordinal);
  } else if constexpr (kIsInstance<T, std::optional>) {
    FillValue(value.emplace(), ordinal);
  } else if constexpr (kIsInstance<T, std::variant>) {
    FillValue(value.template emplace<0>(), ordinal);
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { FillValue(field, ordinal); });
  }
}

class FormatPins {
 public:
  // Adds each of `Types`, and every struct, enum and variant alternative that it contains.
  template <typename... Types>
  void AddTypes() {
    (AddType<Types>(), ...);
  }

  void AddText(const std::string& name, std::string text);
  void AddBytes(const std::string& name, std::string_view bytes);

  // Fails the test unless the file of this version of `format` has exactly the added pins. If
  // FAIRFS_REWRITE_PINS is set, writes the file first.
  void ExpectFileMatches(std::string_view format, uint32_t version) const;

 private:
  template <typename T>
  static constexpr bool kIsId = requires(T id) {
    []<typename Tag, typename Integer>(StrongId<Tag, Integer>) {}(id);
  };

  template <typename T>
  void AddType() {
    using namespace codec_internal;
    if constexpr (std::is_enum_v<T>) {
      AddEnum(GetTypeName<T>(), kEnumSignatures<T>);
    } else if constexpr (kIsInstance<T, std::variant>) {
      AddAlternatives<T>(std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (requires { typename T::value_type; }) {
      AddType<typename T::value_type>();
    } else if constexpr (std::is_empty_v<T>) {
      AddStruct<T>(std::index_sequence<>());
    } else if constexpr (std::is_aggregate_v<T> && !kIsId<T>) {
      AddStruct<T>(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
    }
  }

  template <typename T, size_t... Index>
  void AddStruct(std::index_sequence<Index...>) {
    const std::string name = GetTypeName<T>();
    AddText(name + " fields",
            fmt::format("{}", fmt::join(std::vector<std::string>{GetFieldName<T, Index>()...}, " ")));
    if constexpr (codec_internal::Extensible<T>)
      AddText(name + " required", std::to_string(T::kRequiredFieldCount));
    T value{};
    AddBytes(name + " default", Encode(value));
    uint32_t ordinal = 0;
    FillValue(value, ordinal);
    AddBytes(name + " filled", Encode(value));
    AddTypes<boost::pfr::tuple_element_t<Index, T>...>();
  }

  template <typename T, size_t... Index>
  void AddAlternatives(std::index_sequence<Index...>) {
    (AddBytes(GetTypeName<std::variant_alternative_t<Index, T>>() + " alternative",
              Encode(T(std::in_place_index<Index>))),
     ...);
    AddTypes<std::variant_alternative_t<Index, T>...>();
  }

  void AddEnum(const std::string& name, std::span<const char* const> signatures);

  std::map<std::string, std::string> pins_;
};

}  // namespace fairfs
