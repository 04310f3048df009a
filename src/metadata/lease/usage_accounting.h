#pragma once

// A volume's lifetime counters. Hosts send cumulative counters, and the record keeps the latest
// ones that it has added, so a repeated or late request adds nothing. Lost requests can make the
// totals too low, but never too high.

#include "proto/control.pb.h"

namespace twinblk {

// The stored report of the same counters as `report`, or null.
const proto::UsageReport* find_usage_report(const proto::UsageRecord& usage,
                                            const proto::UsageReport& report);

// Adds the increase since the stored report or, if there is none, since `previous`.
void add_usage_report(proto::UsageRecord& usage, proto::UsageReport report,
                      const proto::UsageReport& previous);

}  // namespace twinblk
