# A simulated client wrote to a freed coroutine frame

**Found by** the simulator: seed 5001665 of cd8e8948 ended with a segmentation fault among 3,000 others, and passed alone. valgrind showed the cause at once.

The fault that fills the cluster gave a reference to its own variable to a client. On a paused host that client started after the fault had ended. The variable is now shared.
The bug was in the test support, and the fix changes no schedule. valgrind reports nothing for that seed afterwards.
