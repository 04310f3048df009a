# One silent name server or dead address prevented every connection

An independent tester (a model) found it in its part `environment`. The script is `host_name_blocks_connections`. A restarted
host never reached the nodes that advertised host names.

**Cause.** The lookup and all addresses shared a timeout of 2 s. A late result was discarded, and addresses were tried one at
a time, so every attempt failed in the same way.

**Fix.** A process has one lookup in progress for each name, and keeps its result. A connection waits 100 ms for a new result
and then uses the previous one. It tries the next address after 100 ms, without giving up the first.

**Test.** `test_host_names.py`.

**Cost.** While the name service is slow, a changed address is used one attempt later.
