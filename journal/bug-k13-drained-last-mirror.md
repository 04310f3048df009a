# Writes waited although a drained host could mirror

The documents already had this limit. The script is `k13_drained_last_mirror.py`. With three hosts, one
drained and one dead, writes waited for `node undrain`.

## Cause

No new copy could name a draining host, so that it could be switched off.

## Fix

An owner that has had no mirror for 6 s may use a draining host that answers and is not removed. It leaves
that host as soon as another can mirror.

## Cost

A completed drain can become incomplete. Switching that host off is then the failure of a mirror, which loses
nothing by itself. The random injector's check of a completed drain permits this one case.

## Test

`LogLivenessTest.DrainedHostMirrorsOnlyWhileNoOtherHostCan`.
