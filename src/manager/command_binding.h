#pragma once

// What keeps a late or repeated call from acting on a later state; see docs/reference/api.md.

#include <cstdint>
#include <string>

#include "manager/operation.h"
#include "proto/admin.pb.h"

namespace twinblk {

Future<Result<admin::v1::CommandBinding>> try_bind_command(
    Operation& operation, const admin::v1::BindCommandRequest& request);
Future<Result<admin::v1::CommandBinding>> bind_restore(ManagerContext& context);

// Commits `transaction`, which deletes the name or image record `key` of the object `id`, together
// with a tombstone.
Future<Result<Revision>> commit_deletion(ManagerContext& context, std::string key, std::uint64_t id,
                                         Transaction transaction);

// Call it before creating the name or image record `key`. It fails if an object of that name was
// created and deleted after the command was bound. The result holds the comparison that keeps the
// check valid.
Future<Result<Transaction>> check_tombstones(Operation& operation, std::string key);

// In an unverified generation, makes `transaction` write `update_key`, so that a lift keeps the
// command's effect (I22).
void mark_update(const ManagerContext& context, std::string update_key, Transaction& transaction);
// In an unverified generation, makes `transaction` keep every lift from using the name `key` (I22).
void mark_deleted_name(const ManagerContext& context, const std::string& key,
                       Transaction& transaction);

// Call it before a deletion reports that `key` does not exist. It fails while the lift of a refusal
// may bring that key back (I22), unless the command repeats a deletion.
Future<Status> validate_absence(ManagerContext& context, std::string key);

}  // namespace twinblk
