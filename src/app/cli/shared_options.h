#pragma once

// Options that several groups of commands have.

#include <google/protobuf/map.h>

#include "app/cli/command.h"

namespace twinblk {

void add_label_option(Command command, std::string description,
                      google::protobuf::Map<std::string, std::string>& labels);
Result<std::uint64_t> parse_interval_seconds(std::string_view text);

}  // namespace twinblk
