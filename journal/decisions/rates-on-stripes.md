# Paid rates on stripes

The controller was tuned for writes of 4 KiB to three replicas. A stripe has 4 MiB, so one unit occupies a
modelled drive of 1,000 IOPS for up to 256 ms. The rate tests keep that size, because the daemons use it:
the simulator's stripes of 128 KiB would have hidden most of what follows. All figures are simulated, with one seed,
and several changes usually shared a build, so a row's gain is not always its own.

## Large units

These options were compared on paper. Only the last was built.

| Option | Objection |
|---|---|
| Smaller stripes under throttling | They cost more operations and a later merge, exactly while the backend is saturated |
| Pay first, and let the drive spread the write | The price reaches the host once a stripe, about 50 control intervals late. Links still see bursts |
| Send each unit in paced parts | The server holds partial units. They are invisible, and the last part is checked like a whole write, so B2 and I16 are unchanged |

## What the ported tests found

| Symptom | Cause | Change | Afterwards |
|---|---|---|---|
| Reads used 50% of six drives, worst window 0.66 | A cluster as wide as its code had one group, so three drives held only parity | As many groups as members, with the data units spread | 98%, 1.19 |
| Writers' weights had no effect | Parts of 32 ms, and a backlog target of eight operations of any size | Parts of 8 ms without a price, and a target of 10 ms | Within 10% |
| Tenfold overload delivered 237 of 600 IOPS | Every queued read was hedged, and a hedged read left its window | It stays in the window, and hedges need credit | Above 540 |
| 60 cold boots took 4.6 times the limit | The credit counted hedges, but one costs eight reads | It counts paid I/Os | 1.96 |
| A node at half speed left a reader 0.20 | Writers ignored the price of a straggler | Only a far slower drive is ignored | Above 0.9 |
| Large volumes got 0.59 on an overloaded backend | Collection began at four times the floor with a full window | A quarter of the window, and it yields at the first divisor | 1.17 |
| Misaligned zeroing got 0.23 | One merge of 3 s blocked the commits at 56 undersized stripes | Merges start at 24 and take stripes of similar size | 1.02 |
| Each attach wrote an extra key to etcd | The first anchor preceded the open fragment | An owner waits for that fragment | 350 reads for 200 attaches |

## Wrong guesses

- Decoding around an expensive drive was blamed for the slow boots. Restricting it gained only 4.8 to 4.6.
- Failing a stripe whose group changes during its parts, instead of sending its units again, did not fix
  the writers' window after a node's loss. Neither did rotating the sources of a rebuild. Both were dropped.
- Parts sized by a drive's throughput under a price raised the utilization of saturated links from 63-73% to 89-94%. But on a
  saturated host CPU they cut the small volumes from 0.94 to 0.63-0.84, so parts follow only the device's speed.
- Making maintenance yield whenever destage is urgent starved it: the commits then waited for it, and large volumes got 0.00 to 0.02.
  Yielding only above 85% of the budget raised them from 0.37 to 0.58 on a saturated host CPU. But small volumes on a saturated
  backend then had latencies of about a second, so it was dropped too.

## For one control law

- Charge floors in the guest's units and prices in the resource's. That one rule covers partial blocks, map pages, decoding and
  small writes; today three meters implement it.
- Overhead needs an order. When collection and a guest's edges lost their floors at the same divisor, collection's bursts cut the guest to 0.27.
- Every misjudged load above was a burst at a zero price. The windows, not the price, bound the damage, so a law on windows may need no price for that.
- The control interval is 32 completions, which is 32 ms or more on slow drives, and prices of equally loaded drives differ tenfold by chance.
  Do not choose between drives by one sample.
- A commit is three serial round trips, and the next cannot start meanwhile. With a budget of a few commits, this limits weights, a lone writer's utilization
  and the rates on saturated storage CPUs. Pipelining commits probably gains more than any tuning.
- The map makes commits wait at fixed counts. Those waits are invisible to admission until the budget is full; they should slow it gradually.
- A coded block has one drive. Readers at depth 1 can no longer avoid a noisy divisor, which costs them about 3% when the floors do not fit.
