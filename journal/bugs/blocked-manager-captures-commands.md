# A manager with a blocked thread captured every command

Found by an independent tester (a model), whose part was "environment". The script is
`blocked_manager_captures_commands.py`. With its log reader paused, the first manager made all commands time
out although two others ran.

## Cause

gRPC's own threads answered the client's pings, and the client changed managers only after `UNAVAILABLE`.

## Fix

During a call, the client sends `GetLiveness` each second, which the manager's event loop answers. Without an
answer in 3 s it cancels the call and tries the next manager. That timeout grows with the time already spent,
so a command that itself occupies every manager's loop still completes.

## Test

`AdminTest.CallLeavesManagerWhoseThreadIsBlocked`.
