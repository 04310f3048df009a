#pragma once

#include <functional>
#include <optional>

#include "app/transfer/transfer_client.h"

namespace twinblk {

struct StagingOptions {
  admin::v1::CreateVolumeRequest volume;
  std::string host;  // Empty lets the managers choose.
  // Identifies immutable contents and the meaning of the cursor. With it, a failed call keeps its
  // staging volume, and a repeated call continues there.
  std::optional<std::string> resume_key;
};

// Creates a volume under a name that cannot be attached, lets `write_contents` fill it, and then
// renames it. It deletes the staging volumes of other calls for the same name, which then fail.
Status create_filled_volume(TransferSession& session, const StagingOptions& options,
                            const std::function<Status(TransferClient&)>& write_contents);

}  // namespace twinblk
