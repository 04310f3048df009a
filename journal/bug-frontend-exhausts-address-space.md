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

`VhostUserIsolationTest.ConnectionsOfOneVolumeShareItsAddressSpaceLimit`.

## Costs and alternatives

The frontends of six volumes together can still use the host's limit. Further vhost-user guests are then
refused, but the host keeps running.
