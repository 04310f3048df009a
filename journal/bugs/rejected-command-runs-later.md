# A rejected command ran later on a resumed manager

Found by an independent tester (a model), whose part was "the command fixes". The script is
`rejected_command_runs_later.py`. `attach --force` was rejected because its host was draining. After `node
undrain`, the abandoned call moved the volume.

## Cause

A binding ended only when its object changed, and a rejection changes nothing. [The first
fix](abandoned-delete-hits-new-volume.md) had wrongly accepted that.

## Fix

A client whose command fails after an unanswered call writes the command's fence key, which the command's
transactions compare. If it cannot, its error says that the command may still take effect.

## Test

`CommandBindingTest.LateCallsOfEndedCommandsChangeNothing` and
`AdminTest.CommandIsBoundAgainOnlyIfNoCallWasAbandoned`.

## Costs and alternatives

Each transaction of a command has one more comparison. There are 4,096 keys, so such a failure also ends one
in 4,096 concurrent commands.
