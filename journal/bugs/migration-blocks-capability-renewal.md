# A prepared migration blocked the renewal of capabilities

Found by an independent tester (a model), whose part was the fixes of frontends, commands and access control.
The script is `migration_blocks_capability_renewal.py`. It brought
[the hang after a rotation](rotation-needs-manager.md) back.

## Cause

The first fix renewed one capability after another, each until a manager answered. A host also keeps the
capabilities of its former leases, and a manager defers the request of a migration's destination until the move.

## Fix

The requests run concurrently, and those without an answer are repeated each second.

## Test

`test_volume_needs_no_manager_after_the_authority_is_replaced` now prepares such a migration. There is no cost.
