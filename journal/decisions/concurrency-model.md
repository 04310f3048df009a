# Concurrency model: eager coroutines that are cancelled by destruction

**Problem.** The protocol has long sequences (fence, compare, load, wait, seal, open) that any
event may invalidate, and the simulator must crash a process between any two steps.

| Option | For | Against |
|---|---|---|
| State machines that return effects | No hidden suspension | Recovery alone has about ten waiting states, each with timeouts and stale replies to reject by hand |
| Callbacks | No compiler risk | Every callback needs a liveness token and an epoch check; a missed one is a use after free |
| Lazy coroutines with cancellation tokens | Conventional | Each loop must poll its token, and a crash cannot wait for that |
| **Eager coroutines; destroying the future destroys the frame** | Losing a lease is `session.reset()`, and a crash is a destructor. No stale completion can arrive | A coroutine must not destroy itself; kernel I/O must own its buffers |

These were compared on paper only. The last one was chosen because it turns "a completion carries
its epoch; revalidate it" from a convention into one that ownership enforces.

Completion never resumes a waiter inline but queues it. That costs a list operation, and removes
re-entrancy: code may complete promises while it iterates over its own containers.

g++ 12 mishandles some temporaries in statements with `co_await`. `src/base/future.h` lists the forms
to avoid, and the sanitizer build is the check.
