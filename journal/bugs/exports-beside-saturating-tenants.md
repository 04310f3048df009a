# A snapshot export stalls, or takes the tenants' rates (open)

One `volume export` had stalled on a saturated host. An export has `paid_iops=1` and weight 1,000.

## Simulation

An `OverloadScenario` had four tenants that read 4 KiB at depth 64. An export on their host then read 64 KiB at depth 256 for 6 s.
This is one run with one seed, of a test that is not in the suite. Windows are the tenants' worst second, as a fraction of the paid rate.

| Bottleneck | Paid rates / peak | Export's paid I/Os a second, last 4 s | Window before | With the export |
|---|---|---|---|---|
| Drives | 0.7 | **0** | 1.14 | 1.09 |
| Drives | 1.4 | **0** | 0.50 | 0.50 |
| Host CPU | 0.7 | 5,134 | 1.52 | **0.19** |
| Host CPU | 1.4 | 5,573 | 0.78 | **0.10** |
| Storage CPUs | 0.7 | 1,421 | 1.40 | **0.80** |
| Storage CPUs | 1.4 | 3,536 | 0.71 | **0.17** |

I expected only the stall, and meant to give exports a small floor. That would not protect the tenants. The likely causes, from reading:

- `SnapshotVolume::read` takes no `ReadWindow` permit, so nothing limits its share of a shard.
- With one paid I/O a second, a piece of 64 KiB costs 4 s of reservation or up to 2 s of spare rate.

## Throughput at 2 GiB

The figures at 320 MiB are largely the key derivation, which takes 0.5 s and runs twice in a first backup. With 2 GiB on tmpfs and 16 cores, unchanged code took these
seconds. The first run is `bench/backups.py --size-mib 2048`; the others used its commands with larger caches, the second under `perf`.

| Command | Cache of 256 MiB | 1 GiB | 4 GiB | Busiest threads |
|---|---|---|---|---|
| `backup create` | 3.43 | 3.17 | 5.61 | The relaying shard (1.9 s) and back thread (1.7 s); TLS is the largest part of each |
| `backup restore` | 5.78 | 4.54 | 4.28 | The owner's shard, its back thread and the mirror's shard, each about 3.8 s |

Four successive exports after an import took 5.4, 2.7, 2.3 and 2.6 s. The first needed about 4 s to reach the others' rate of nearly 1 GB/s.
A price that remained from the import is the unverified guess.

## Tests

The scripts are `backup_starves_on_saturated_drives` and `snapshot_export_takes_tenants_paid_rates`. No fix was tried yet.

`ExportOverloadTest.ExportProgressesOnOversubscribedDrives` is an expected failure, at 4 to 5 paid I/Os a second. The loss of the
tenants' rates has no expected failure: four variants of `TenantsKeepTheirPaidRatesOnASaturatedHost` (4 or 64 KiB, a depth of 256 or
2,048, with and without small volumes) left windows of 1.18 to 1.29, so that test asserts the target.
