# A metadata backup destroyed FILE.tmp, and a large one could not be restored

**Found by** an independent tester (a model; part: operator's tools), with `metadata_backup_destroys_tmp_file`.
`metadata backup FILE` truncated an unrelated `FILE.tmp`. Another tester (a model; part: upgrade) had read that the
managers accept only 128 MiB, while a backup has no limit.

**Cause.** Atomic replacement used the fixed name `FILE.tmp`, as `key generate` does too. The request limit was below
the command's own limit of 1 GiB.

**Fix.** The suffix is `.twinblk.tmp`; it stays fixed, so that the next attempt reuses the space of one that crashed.
The managers accept 1 GiB. A larger backup still cannot be restored, and none above 128 MiB with real records was tried.

**Test.** `test_metadata_backup_files.py`. `FileDeviceTest` uses the new suffix.
