#pragma once

#include "backend/api/group_directory.h"
#include "manager/operation.h"

namespace twinblk {

// Deletes the volumes that a restore did not list, once an operator has abandoned its refusal. It
// keeps the ancestors of listed volumes. It never completes.
Future<> delete_abandoned_volumes(AdminServices& services, stripe::GroupDirectory& groups);

}  // namespace twinblk
