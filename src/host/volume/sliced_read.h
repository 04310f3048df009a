#pragma once

// Reads in slices, each of which waits for its volume's ReadWindow.

#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>

#include "host/frontend/block_volume.h"
#include "qos/admission/volume_admission.h"

namespace twinblk {

using SliceReads = absl::InlinedVector<Future<Result<BufferList>>, 1>;
using SliceReader = absl::AnyInvocable<Future<Result<BufferList>>(ByteRange, ReadWindow::Permit)>;

Future<Result<BufferList>> join_slices(SliceReads reads);
// Releases `permit` when `read` completes.
Future<Result<BufferList>> hold_permit(Future<Result<BufferList>> read, ReadWindow::Permit permit);
// Returns the blocks that cover `range`, as `read_slice` must for each slice.
Future<Result<BufferList>> read_in_slices(VolumeAdmission& admission, ByteRange range,
                                          std::uint64_t slice_bytes, TimePoint now,
                                          SliceReader read_slice);

}  // namespace twinblk
