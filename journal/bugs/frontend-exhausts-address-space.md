# One frontend exhausted the host's address space

Found by an independent tester (a model), whose part was "clients". The script is
`frontend_exhausts_address_space.py`. Eight connections mapped 128 TiB of sparse files, and the next
allocation aborted the host.

## Cause

The limit of 8 TiB applied to each mapping and each memory table, and not to their sum.

## Fix

`MappingBudget` limits the bytes and the number of mappings of each export and of the process. A mapping
counts until it is really unmapped.

## Test

`VhostUserIsolationTest.ConnectionsOfOneVolumeShareItsAddressSpaceLimit`, and `MappingBudgetTest`.

## Costs and alternatives

With one limit for the process, the frontends of six volumes could have every further guest refused. The limit now falls
as a volume's usage rises, which reserves a part for each volume. Volumes above 1 TiB share 48 TiB instead of 96.
Revoking the largest user's mappings would guarantee an equal share, but lets one tenant end another's running disk.
