# Storms: failed API calls and slowed bystanders (K16)

Known from the documents and from earlier testing. In fleet runs, 555 of 3,000 API clients failed to
reconnect, and some bystanders fell below 90% during a rack loss or a boot storm.

## Cause

A client gave a connection attempt or a ping 2 s, and gave up after 3 s without a connection. Overloaded
managers therefore got more handshakes, and then lost their clients. The cause of the bystanders' misses is
not known.

## Fix

A client gives up early only if every manager refuses it. Otherwise it tries until its deadline, and doubles
both timeouts after each round.

## Test

`AdminTest.ClientWaitsUntilItsDeadlineForAManagerThatIsSlowToAccept`. `StormTest` loses a rack, boots and
migrates twelve guests with backlogs on a saturated simulated backend; its bystanders keep 90%, so it does not
reproduce that part. The fleet runs were not repeated. The script `k16_storms` runs all three events, and a tenant that offers
1.5 GB/s, on 19 real nodes with verifying guests. No command failed in 11 runs. Bystanders kept 0.90 to 0.98, except for one window
of 0.89 after a lost rack. Its reads and its writes both waited 110 to 150 ms once. The five cores had almost no idle time, which is the likely cause but was not proven.

## Costs and alternatives

A command to managers that are all paused or cut off now takes its whole timeout.

## Slow CPUs (open)

The simulator shows the bystanders' miss once CPU time is scarce. With 10 times a real core's cost for each event, three seeds give
0.93 to 0.96. With 30 times they give 0.80 to 0.87, although all rates held before the loss. The queue that delays them was not traced, and no fix
was tried. `StormTest.LostRackSparesBystandersOnSlowCpus` is the expected failure.
