// The names of types, fields and enumerators, for tests. Works with GCC and Clang.
#pragma once

#include <array>
#include <boost/core/demangle.hpp>
#include <boost/pfr/core.hpp>
#include <string>
#include <string_view>
#include <typeinfo>
#include <utility>

namespace fairfs {

// Returns the identifier that ends the template argument in a result of GetSignature, or an empty string if
// the argument ends with a number, as an enum value without an enumerator does.
std::string ParseArgumentName(std::string_view signature);

template <auto Argument>
constexpr const char* GetSignature() {
  return __PRETTY_FUNCTION__;
}

template <typename T>
std::string GetTypeName() {
  return boost::core::demangle(typeid(T).name());
}

// Clang accepts the address of a subobject as a template argument only inside a struct.
template <typename Field>
struct FieldAddress {
  const Field* address;
};

template <typename T>
inline const T kFieldOwner{};

template <typename T, size_t Index>
std::string GetFieldName() {
  using Field = boost::pfr::tuple_element_t<Index, T>;
  return ParseArgumentName(GetSignature<FieldAddress<Field>{&boost::pfr::get<Index>(kFieldOwner<T>)}>());
}

// Element i is the GetSignature of the value i. No enum of a format has a higher value.
template <typename Enum>
inline constexpr auto kEnumSignatures = []<size_t... Value>(std::index_sequence<Value...>) {
  return std::array{GetSignature<static_cast<Enum>(Value)>()...};
}
(std::make_index_sequence<sizeof(Enum) == 1 ? 128 : 256>());

}  // namespace fairfs
