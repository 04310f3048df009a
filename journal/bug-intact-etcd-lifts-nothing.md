# etcd's intact disk lifts no refusal without half of the keepers

Found by an independent tester (a model), whose part was "review of the restore fixes". The script is
`intact_etcd_lifts_nothing.py`. Two of four storage nodes were lost, and a restore without that disk refused
every volume. The next one, with the disk, kept the refusals and overwrote its records.

## Cause

[A lift](bug-refusal-is-permanent.md) must know every deletion since the refusal, so it needs a majority of
the refusing generation's replicas.

## Status

Open, and no fix was tried. Without that proof, a volume whose data was released could return and read as
zeroes. The journals of the remaining storage nodes might replace it.

## Test

`UnprovenRestoreTest.ReturningEtcdLiftsTheRefusalsWithoutHalfOfTheKeepers` is an expected failure.
