# Two managers restarted each other's image copy

Found by an independent tester (a model), whose part was "operator". The script is `image_create_livelock.py`.
After the CLI's link to one manager failed, the copy restarted over 200 times in 60 s.

## Cause

The guard against mutual restarts compared `request_id`, which two calls of one command share. The server sent
no pings, so it never noticed that its client had left.

## Fix

A call replaces another call's build at most once. If its own build is replaced, it returns `UNAVAILABLE`: a
client that still waits repeats it, and an abandoned call ends. The server also pings its clients.

## Test

`CommandBindingTest.TwoCallsOfOneImageCreationDoNotRestartEachOther`.
