# A rebuild in memory ignored the cgroup's limit

**Found by** reading.

**Showed as** nothing so far. In a container, the kernel would have killed the node at each start, without a message.

**Cause.** The limit of a store in memory came from `/proc/meminfo`, which describes the host, and was at least 1 GiB.

**Fix.** It is also at most three quarters of what the limits of the process's cgroup and its ancestors leave, in either version of cgroups. The page cache counts as free.

**Test.** `progress/rebuild_in_memory_exceeds_cgroup` and `store/memory_limit.rs`. Both simulate the cgroup's files; no real limit was tried.

**Cost.** A node whose store would have fitted in the last quarter does not start until the disk has space. The boards' memory is still not limited.
