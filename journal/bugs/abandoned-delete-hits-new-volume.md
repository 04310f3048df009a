# A resumed manager ran a command that had completed elsewhere

Found by an independent tester (a model), whose part was "operator". The script is
`abandoned_delete_hits_new_volume.py`. The CLI left a paused manager and completed `volume delete` on another.
The first manager resumed and deleted a new volume of that name. A late `detach` ended a restarted VM's
attachment. `abandoned_call_after_pause.py` shows the same by chance.

## Cause

Requests had only names, which a manager resolved when it read them. gRPC's deadline also starts only then,
and the cancellation races with the command.

## Fix

The client calls `BindCommand` once, and sends the ids and generations that it returns with every call. Each
command compares them with the record whose revision its transaction compares.

- Attachments and migrations already had generations. Updates and node flags now store the id of the last
  command, because their values can return to an earlier state.
- A late creation would revive a deleted name, and a missing key has no generation. So deletions leave
  tombstones, four in each of 1,024 keys.
- `node abandon` counts its completions in the cluster record, which its transaction already compared.
- `attach --force` clears a migration without a new generation, so the record would have matched the binding
  of `migrate --to` again. It stores its command id too.
- Two concurrent commands would now reject each other. A client whose only call changed nothing binds the
  command again.

## Test

`CommandBindingTest.LateCallsOfCompletedCommandsChangeNothing` runs 1,500 random commands of 12 kinds in the
simulator and repeats completed calls later. `LateCallsOfEveryMethodTakeEffectWithoutBindings` shows that each
kind fails that check without a binding. The script's proxy now freezes the manager at `BindCommand`, which
proves nothing, so `abandoned_delete_after_binding.py` freezes it at the command.

The random test found a hole in the first version of the fix: a late `migrate --to` that had found its
migration already prepared started a new one after `--abort`. The binding now says whether it was aborted.

## Costs and alternatives

A command takes one more call and one more barrier in etcd. A deletion writes one more key. API clients that
send no binding behave as before.

A fence key for each manager, raised by a client that leaves it, would have needed no field in any record. It
does not stop a repeated call whose first reply was lost, so it was not built.
