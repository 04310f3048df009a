#pragma once

// What the commands share that copy a volume's data through this process.

#include "app/cli/admin_session.h"
#include "app/transfer/staging_volume.h"

namespace twinblk {

inline constexpr Duration kTransferTimeout = std::chrono::hours(24);

// Without `deadline`, the timeout starts now.
Result<std::unique_ptr<TransferSession>> open_transfer_session(
    const Invocation& invocation, const std::optional<backup::Deadline>& deadline = std::nullopt);
// Shows `activity` with the copied size until the last copy of the result is destroyed.
backup::ProgressCallback show_progress(const std::string& activity);
void add_host_option(Command command, std::string& host);
void add_staging_options(Command command, StagingOptions& options);

}  // namespace twinblk
