// Strict reading of hand-written TOML files.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace fairfs {

// A view of one table of a document. Each Read method leaves `value` unchanged if `key` is absent. The
// document records the first error, with the file, line, key and value, and Finish returns it, so callers
// need not check each call.
class TomlTable {
 public:
  // Each of `overrides` is "KEY=VALUE", where KEY is a dotted path such as "job.0.weight" and VALUE is a
  // TOML value or a bare string. `source_name` appears in error messages.
  static Result<TomlTable> Parse(std::string_view text, const std::string& source_name,
                                 std::span<const std::string> overrides = {});
  static Result<TomlTable> Load(const std::string& path, std::span<const std::string> overrides = {});

  bool Contains(std::string_view key) const;
  bool HoldsString(std::string_view key) const;
  void Require(std::initializer_list<std::string_view> keys) const;
  // Accepts `key` and anything below it without reading it.
  void Ignore(std::string_view key) const;

  void ReadString(std::string_view key, std::string& value) const;
  void ReadBool(std::string_view key, bool& value) const;
  void ReadNumber(std::string_view key, double& value, double minimum, double maximum) const;
  // Accepts an integer or a string for ParseSize.
  void ReadSize(std::string_view key, uint64_t& value, uint64_t minimum, uint64_t maximum) const;
  void ReadStringList(std::string_view key, std::vector<std::string>& values) const;
  void ReadIntegerList(std::string_view key, std::vector<uint32_t>& values, uint32_t maximum) const;

  template <typename Integer>
  void ReadInteger(std::string_view key, Integer& value, int64_t minimum, int64_t maximum) const {
    value = static_cast<Integer>(GetInteger(key, static_cast<int64_t>(value), minimum, maximum));
  }

  // `names[i]` is the name of the enumerator with the value i. Letter case is ignored.
  template <typename Enum>
  void ReadEnum(std::string_view key, Enum& value, std::span<const std::string_view> names) const {
    value = static_cast<Enum>(GetChoice(key, static_cast<size_t>(value), names));
  }

  // Returns an empty table if `key` is absent.
  TomlTable GetTable(std::string_view key) const;
  std::vector<TomlTable> GetTableList(std::string_view key, size_t max_count) const;

  // Records the error "<file>:<line>: <key> = <value>: <reason>".
  void Reject(std::string_view key, std::string_view reason) const;

  // Returns an error for any key of a visited table that was never read, or else the first recorded error.
  Result<void> Finish() const;

 private:
  struct Document;

  TomlTable(std::shared_ptr<Document> document, size_t index)
      : document_(std::move(document)), index_(index) {}

  int64_t GetInteger(std::string_view key, int64_t fallback, int64_t minimum, int64_t maximum) const;
  size_t GetChoice(std::string_view key, size_t fallback, std::span<const std::string_view> names) const;

  std::shared_ptr<Document> document_;
  size_t index_;  // In the document's list of visited tables.
};

// Returns `text` as a TOML string literal.
std::string QuoteTomlString(const std::string& text);

}  // namespace fairfs
