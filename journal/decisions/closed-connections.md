# Writes of a closed connection

## Problem

A new connection waits for the writes of closed ones, so that no block changes between two of its
reads (I11). On a full backend such a write waited for the dirty budget, which only a discard could
free, and the new connection could not send one. It got no reply for the 20 s of the experiment.

## Options

| Option | Assessment |
|---|---|
| Let the new connection pass | Breaks I11 |
| Drop a write whose `Future` was destroyed | The frontend needs that `Future` to wait for the admitted writes |
| Drop all waiting writes of the volume | Fails the writes of NBD connections that are still open |
| Tag each piece with its submitter (chosen) | One more word in a piece. Only the cancellation searches the queue |

vhost-user cancels when the connection closes. NBD cancels once a new connection has waited for 2 s,
because a client that sent `NBD_CMD_DISC` expects its outstanding writes to finish, and under ordinary
backpressure they do.

A request of several pieces used to fail at its first failed piece. A later piece of a discard can
have passed the queue by then, so the request now waits for all of them.
