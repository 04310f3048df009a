# `volume map` ignored `--timeout` while its host was paused

An independent tester (a model; part: drivers) found it. Script: `volume_map_ignores_timeout`.

The command still ran after 30 s, and held the mapping's lock.

**Cause.** `nbd_connect_uri` has no deadline.

**Fix.** The handshake is polled until the command's deadline, and for 10 s in `serve-file`.

**Test.** `test_map_ends_at_its_timeout_while_the_host_is_paused`.

**Cost.** None.
