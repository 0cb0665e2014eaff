#include "metadata/key_value_store.h"

#include "common/codec.h"

namespace fairfs {
namespace {

void AppendBytes(std::string_view bytes, std::string& output) {
  AppendEncoded(static_cast<uint32_t>(bytes.size()), output);
  output.append(bytes);
}

bool ConsumeBytes(std::string_view& input, std::string_view& bytes) {
  uint32_t size = 0;
  if (!ConsumeEncoded(input, size) || size > input.size()) return false;
  bytes = input.substr(0, size);
  input.remove_prefix(size);
  return true;
}

}  // namespace

void AppendChange(std::string_view key, std::optional<std::string_view> value, std::string& changes) {
  AppendBytes(key, changes);
  AppendEncoded(value.has_value(), changes);
  if (value) AppendBytes(*value, changes);
}

Result<std::vector<Change>> ParseChanges(std::string_view changes) {
  std::vector<Change> parsed;
  while (!changes.empty()) {
    Change& change = parsed.emplace_back();
    bool has_value = false;
    if (!ConsumeBytes(changes, change.key) || !ConsumeEncoded(changes, has_value) ||
        (has_value && !ConsumeBytes(changes, change.value.emplace()))) {
      return MakeError(ErrorCode::kCorrupt, "change {} of a change set is malformed", parsed.size());
    }
  }
  return parsed;
}

Result<std::vector<LoadedValue>> KeyValueStore::LoadNow(std::vector<std::string> keys, LinkFinder find_link) {
  std::vector<LoadedValue> values;
  for (size_t index = 0; index < keys.size(); ++index) {
    Result<std::optional<std::string>> loaded = Get(keys[index]);
    if (!loaded) return ForwardError(loaded);
    std::optional<std::string>& value = *loaded;
    std::string link = value ? find_link(keys[index], *value) : std::string();
    values.push_back({std::move(keys[index]), std::move(value)});
    if (!link.empty()) keys.push_back(std::move(link));
  }
  return values;
}

}  // namespace fairfs
