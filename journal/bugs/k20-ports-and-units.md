# Idle scrapers, log floods and the systemd unit (K20)

Known from the documents and from earlier testing. Eight idle connections blocked a metrics scrape. Each
malformed NBD connection wrote a log line. A crashed etcd stayed down, and a cache file outside the state
directory was read-only.

## Cause

prometheus-cpp's server gives each connection one of two threads. The NBD server limited only the errors of
requests. The unit prevents restarts after exit code 2, which is also that of a Go panic, and it had
`ProtectSystem=strict`.

## Fix

The metrics endpoint runs on an event loop, where a new connection replaces the oldest of 64. NBD connection
errors are logged at powers of two. A drop-in restarts `twinblk@etcd` after any exit, and the unit has
`ProtectSystem=full`.

## Test

`test_idle_connections_do_not_block_a_scrape`, `test_malformed_nbd_connections_do_not_fill_the_log`, and the
unit's text in `test_package.py`. The units have not run under a real systemd.

## Costs and alternatives

Scrapes are no longer compressed, and the `exposer_` series are gone. An etcd member with an invalid
configuration restarts each second. More threads would only have moved the threshold.
