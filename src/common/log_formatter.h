// Keeps each log message on one line of printable text, whatever names it contains.
#pragma once

#include <spdlog/pattern_formatter.h>

#include "common/escape_text.h"

namespace fairfs {

class EscapingLogFormatter final : public spdlog::formatter {
 public:
  // `pattern` is an spdlog pattern.
  explicit EscapingLogFormatter(const std::string& pattern = "%+") : pattern_(pattern), formatter_(pattern) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const std::string payload = EscapeText({message.payload.data(), message.payload.size()});
    spdlog::details::log_msg escaped_message = message;
    escaped_message.payload = payload;
    formatter_.format(escaped_message, output);
  }

  std::unique_ptr<spdlog::formatter> clone() const override {
    return std::make_unique<EscapingLogFormatter>(pattern_);
  }

 private:
  const std::string pattern_;
  spdlog::pattern_formatter formatter_;
};

}  // namespace fairfs
