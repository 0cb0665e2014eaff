#include "common/toml_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <set>
#include <sstream>

#include "common/file_io.h"
#include "common/parse.h"
#include "common/units.h"

namespace fairfs {
namespace {

constexpr size_t kMaxDocumentSize = 16 * kMiB;
constexpr size_t kMaxQuotedValueLength = 80;
// toml++ recurses once for each component of a dotted key and has no limit of its own for them.
constexpr size_t kMaxDotsPerLine = 2000;

std::string FormatNode(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  std::string text = stream.str();
  std::ranges::replace(text, '\n', ' ');
  return text;
}

Result<void> CheckKeyDepth(std::string_view text, const std::string& source_name) {
  size_t line = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      return MakeError(ErrorCode::kInvalidArgument, "{}:{}: the line has more than the limit of {} dots",
                       source_name, line, kMaxDotsPerLine);
    }
  }
  return {};
}

Result<void> ApplyOverride(toml::table& root, const std::string& assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string::npos || !CheckKeyDepth(assignment, "")) {
    return MakeError(ErrorCode::kInvalidArgument, "setting '{}' is not of the form KEY=VALUE", assignment);
  }
  const std::vector<std::string> keys = absl::StrSplit(assignment.substr(0, separator), '.');
  toml::node* node = &root;
  for (const std::string& key : std::span(keys).first(keys.size() - 1)) {
    size_t index = 0;
    if (node != nullptr && node->is_table()) {
      node = &node->as_table()->emplace<toml::table>(key).first->second;
    } else {
      const bool is_element = node != nullptr && node->is_array() && absl::SimpleAtoi(key, &index);
      node = is_element ? node->as_array()->get(index) : nullptr;
    }
  }
  if (node == nullptr || !node->is_table()) {
    return MakeError(ErrorCode::kInvalidArgument, "the key of setting '{}' is not in a table", assignment);
  }
  const std::string value = assignment.substr(separator + 1);
  try {
    const toml::table parsed = toml::parse("value = " + value);
    node->as_table()->insert_or_assign(keys.back(), parsed.at("value"));
  } catch (const toml::parse_error&) {
    node->as_table()->insert_or_assign(keys.back(), value);
  }
  return {};
}

}  // namespace

struct TomlTable::Document {
  struct VisitedTable {
    const toml::table* table;
    std::string prefix;  // The table's path and a dot; empty for the root.
    std::set<std::string, std::less<>> known_keys;
  };

  // Returns the node of `key`, or null, and records `key` as known.
  const toml::node* FindNode(size_t index, std::string_view key) {
    tables[index].known_keys.emplace(key);
    return tables[index].table->get(key);
  }

  size_t VisitTable(const toml::table& table, std::string prefix) {
    tables.push_back({&table, std::move(prefix), {}});
    return tables.size() - 1;
  }

  Error BuildError(const VisitedTable& visited, std::string_view key, std::string_view reason) const {
    const toml::node* node = visited.table->get(key);
    const uint32_t line = (node != nullptr ? node : visited.table)->source().begin.line;
    std::string value = node != nullptr && !node->is_table() ? " = " + FormatNode(*node) : "";
    if (value.size() > kMaxQuotedValueLength) value = value.substr(0, kMaxQuotedValueLength) + "...";
    return {ErrorCode::kInvalidArgument,
            fmt::format("{}{}: {}{}{}: {}", source_name, line != 0 ? fmt::format(":{}", line) : "",
                        visited.prefix, key, value, reason)};
  }

  std::string source_name;
  toml::table root;
  toml::table empty_table;
  std::deque<VisitedTable> tables;
  std::optional<Error> first_error;
};

Result<TomlTable> TomlTable::Parse(std::string_view text, const std::string& source_name,
                                   std::span<const std::string> overrides) {
  FAIRFS_RETURN_IF_ERROR(CheckKeyDepth(text, source_name));
  auto document = std::make_shared<Document>();
  document->source_name = source_name;
  try {
    document->root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return MakeError(ErrorCode::kInvalidArgument, "{}:{}: {}", source_name, error.source().begin.line,
                     error.description());
  }
  for (const std::string& assignment : overrides) {
    FAIRFS_RETURN_IF_ERROR(ApplyOverride(document->root, assignment));
  }
  return TomlTable(document, document->VisitTable(document->root, ""));
}

Result<TomlTable> TomlTable::Load(const std::string& path, std::span<const std::string> overrides) {
  const Result<std::string> text = ReadSmallFile(path, kMaxDocumentSize);
  if (!text) return ForwardError(text);
  return Parse(*text, path, overrides);
}

bool TomlTable::Contains(std::string_view key) const { return document_->FindNode(index_, key) != nullptr; }

bool TomlTable::HoldsString(std::string_view key) const {
  const toml::node* node = document_->FindNode(index_, key);
  return node != nullptr && node->is_string();
}

void TomlTable::Require(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (!Contains(key)) Reject(key, "this key is required");
  }
}

void TomlTable::Ignore(std::string_view key) const { document_->FindNode(index_, key); }

void TomlTable::ReadString(std::string_view key, std::string& value) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return;
  const std::string text = node->is_string() ? node->as_string()->get() : "";
  if (text.empty() || std::ranges::any_of(text, absl::ascii_iscntrl)) {
    return Reject(key, "expected a non-empty string without control characters");
  }
  value = text;
}

void TomlTable::ReadBool(std::string_view key, bool& value) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return Reject(key, "expected true or false");
  value = node->as_boolean()->get();
}

void TomlTable::ReadNumber(std::string_view key, double& value, double minimum, double maximum) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return;
  const std::optional<double> number = node->is_number() ? node->value<double>() : std::nullopt;
  if (!number || !(*number >= minimum && *number <= maximum)) {
    return Reject(key, fmt::format("expected an unquoted number from {} to {}", minimum, maximum));
  }
  value = *number;
}

void TomlTable::ReadSize(std::string_view key, uint64_t& value, uint64_t minimum, uint64_t maximum) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return;
  const Result<uint64_t> size = ParseSize(node->is_string() ? node->as_string()->get() : FormatNode(*node));
  if (!size) return Reject(key, size.error().message);
  if (*size < minimum || *size > maximum) {
    return Reject(key,
                  fmt::format("expected a size from {} to {}", FormatSize(minimum), FormatSize(maximum)));
  }
  value = *size;
}

void TomlTable::ReadStringList(std::string_view key, std::vector<std::string>& values) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return;
  const toml::array* array = node->as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous(toml::node_type::string)))
    return Reject(key, "expected a list of quoted strings");
  values.clear();
  for (const toml::node& element : *array) values.push_back(element.as_string()->get());
}

void TomlTable::ReadIntegerList(std::string_view key, std::vector<uint32_t>& values, uint32_t maximum) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return;
  const auto is_valid = [&](const toml::node& element) {
    return element.is_integer() && element.as_integer()->get() >= 0 && element.as_integer()->get() <= maximum;
  };
  const toml::array* array = node->as_array();
  if (array == nullptr || !std::all_of(array->begin(), array->end(), is_valid)) {
    return Reject(key, fmt::format("expected a list of integers from 0 to {}", maximum));
  }
  values.clear();
  for (const toml::node& element : *array) values.push_back(element.as_integer()->get());
}

int64_t TomlTable::GetInteger(std::string_view key, int64_t fallback, int64_t minimum,
                              int64_t maximum) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return fallback;
  const auto* integer = node->as_integer();
  if (integer != nullptr && integer->get() >= minimum && integer->get() <= maximum) return integer->get();
  Reject(key, fmt::format("expected an unquoted integer from {} to {}", minimum, maximum));
  return fallback;
}

size_t TomlTable::GetChoice(std::string_view key, size_t fallback,
                            std::span<const std::string_view> names) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return fallback;
  const std::string text = absl::AsciiStrToLower(node->value_or(std::string()));
  const auto match = std::ranges::find(names, text);
  if (match != names.end()) return match - names.begin();
  Reject(key, fmt::format("expected one of {}", fmt::join(names, ", ")));
  return fallback;
}

TomlTable TomlTable::GetTable(std::string_view key) const {
  const toml::node* node = document_->FindNode(index_, key);
  const toml::table* table = node != nullptr ? node->as_table() : nullptr;
  if (node != nullptr && table == nullptr) Reject(key, "expected a table");
  return {document_, document_->VisitTable(table != nullptr ? *table : document_->empty_table,
                                           fmt::format("{}{}.", document_->tables[index_].prefix, key))};
}

std::vector<TomlTable> TomlTable::GetTableList(std::string_view key, size_t max_count) const {
  const toml::node* node = document_->FindNode(index_, key);
  if (node == nullptr) return {};
  const toml::array* array = node->as_array();
  if (array == nullptr || array->size() > max_count || !(array->empty() || array->is_array_of_tables())) {
    Reject(key, fmt::format("expected a list of at most {} tables, such as [[{}]]", max_count, key));
    return {};
  }
  std::vector<TomlTable> tables;
  for (const toml::node& element : *array) {
    std::string prefix = fmt::format("{}{}[{}].", document_->tables[index_].prefix, key, tables.size());
    tables.push_back({document_, document_->VisitTable(*element.as_table(), std::move(prefix))});
  }
  return tables;
}

void TomlTable::Reject(std::string_view key, std::string_view reason) const {
  if (document_->first_error) return;
  document_->first_error = document_->BuildError(document_->tables[index_], key, reason);
}

Result<void> TomlTable::Finish() const {
  // A misspelled key is reported in preference to the missing key that it causes.
  for (const Document::VisitedTable& visited : document_->tables) {
    for (const auto& entry : *visited.table) {
      if (visited.known_keys.contains(entry.first.str())) continue;
      const std::string reason =
          fmt::format("unknown key; expected one of {}", fmt::join(visited.known_keys, ", "));
      return tl::unexpected(document_->BuildError(visited, entry.first.str(), reason));
    }
  }
  if (document_->first_error) return tl::unexpected(*document_->first_error);
  return {};
}

std::string QuoteTomlString(const std::string& text) { return FormatNode(toml::value<std::string>(text)); }

}  // namespace fairfs
