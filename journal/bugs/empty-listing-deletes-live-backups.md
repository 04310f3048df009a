# `backup delete` destroyed the backups that a listing omitted

Found by an independent tester (a model), whose part was other systems' bug reports. The script is
`empty_listing_deletes_live_backups.py`. MinIO without file descriptors answered a listing with 200 and no keys, and the
collector freed all other backups' data.

## Cause

An object was garbage if no listed manifest named it.

## Fix

Each volume has a roster of its backups. The collector reads every backup that the roster or any of its listings names,
and only a read shows that one is gone. `backups/` also has a sentinel, and a listing without it is repeated and then
fails. The sentinel alone would miss a listing that omits only some keys.

## Test

`UnreliableStoreTest.BackupThatEveryListingOmitsKeepsItsDataAndIsVerified`, `CreationThatEveryListingOmitsKeepsItsData`
and `EmptyListingOfARepositoryIsAnError`. They fail on 4020294.

## Cost

About four reads for each backup of the volume in a deletion. A volume has no roster until its first backup or deletion
with this release; that first deletion is wrong only if all three of its listings omit a backup. The roster has no
compare-and-swap, so a lost update falls back to the listings too.
