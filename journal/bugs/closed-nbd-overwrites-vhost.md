# A closed NBD connection overwrote a vhost-user write

Found by an independent tester (a model), whose part was "clients". The script is
`closed_nbd_overwrites_vhost.py`. An NBD client exited under backpressure. Its unread write later replaced a
block that a vhost-user guest had written since.

## Cause

Each server kept I11 only among its own connections.

## Fix

The connections of an export form one `ConnectionGroup`, with two rules.

- Before a connection submits a modification, it checks that its peer is still there, if any other connection
  has had a request since its last check. So a write is never submitted after a request that was sent after
  the close, whatever delayed it.
- A request waits for the admitted writes of closed connections, and drops their other requests.

## Test

`ConnectionGroupTest`, on real sockets with a server that runs only while the test waits.

## Costs and alternatives

A client with several connections pays one `poll` call for a write that follows another connection's request.
A single connection pays nothing.

Checking all other connections before each request would cost one call for each of them. The check is for
`POLLHUP` and not `POLLRDHUP`, because a client may shut down its sending side and still await its replies.
