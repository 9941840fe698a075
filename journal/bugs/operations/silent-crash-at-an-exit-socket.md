# A node could crash without a message when a peer began to watch its process

**Found** in CI: in 2 of about 12 runs, a test JVM with in-process nodes ended right after `node 1 watches the process of node 2`. There was no output and no `hs_err` file, and 78 more starts did not repeat it.

**Cause.** The `exit-socket` thread closed every descriptor of its private table but the standard streams and its socket, and then linked a native call, which generates four classes.
The code assumed that only jars need a descriptor. `strace` shows that HotSpot also reads each JDK class outside its shared archive with `pread` on its descriptor of `lib/modules`.
Such a load is lazy, so it can fall to any thread. On this one it fails, and so does the load of the error's class. In `gdb`, `Exceptions::_throw_msg` and `SystemDictionary::resolve_or_fail`
then call each other until the native stack overflows. No signal handler can run on that stack, so the process ends with status 139 and prints nothing.

A program that loads JDK classes on such a thread ended that way in 12 of 12 runs. Which class the two CI runs loaded is unknown: 6,220 takeovers of the old code in 240 fresh JVMs, with four sets of JVM options, did not crash.

**Wrong guesses.** A signal to a reused pid, which can also name a thread: every `kill` of the test kit first checks the command line. A halt whose log message failed: the logger's classes are loaded by then.

**Fix.** `DescriptorTable` keeps the descriptor of `lib/modules`, and links `poll` before anything is closed. If it cannot find that descriptor, the node refuses to be watched, and its peers use the timeout.

**Test.** `DescriptorTableTest` loads a JDK class on a thread with a private table. 12,000 takeovers in 40 fresh JVMs passed too.

**Cost.** One scan of `/proc/self/fd` per process. No release had the defect.
