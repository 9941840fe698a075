# Running the tests concurrently

## Problem

`.ci/run` took 28 to 40 minutes on 32 cores, most of which were idle. Maven's `verify` orders the tests by compile dependencies, so `simulator`, `fuzz` and `cli`
waited for the tests of `server`, and the distribution was built and tested after all of them. A change in one module ran every upstream module's tests too.

## Options

Only the last was built.

| Option | Result |
|---|---|
| More Surefire forks in the one reactor build | It leaves the chain `storage`, `server`, `cli` in series, and forks share one set of ports |
| Install the jars, and then one Maven process per module | Each module needs a fixed share of the CPUs, and a process inside a network namespace cannot download a plugin |
| **Compile once, and run JUnit's console launcher as jobs of one pool** | Chosen. One pool balances all modules, lint and the distribution |

## Design

- The POMs stay the only definition of a test JVM: the runner reads Surefire's options from them, so `./mvnw verify` and an IDE run the same thing.
- A job is a batch of classes of about 90 s, or one longer class. Recorded durations order the jobs, longest first.
- Each job has a network namespace, which replaced the disjoint sets of ports. Without root the jobs run in series.
- The compilation is unchecked. Error Prone and NullAway compile again in another directory, as one job beside the tests.
- One job runs per four CPUs. Most long tests wait for a cluster, and their timeouts assume that it gets CPU time. No timeout or seed was changed.

## Runs

All on 32 vCPUs, and all but the last beside other builds and clusters.

| Schedule | Load average | `.ci/run` | Result |
|---|---|---|---|
| No recorded durations, so all of `cli` was one job; 10 jobs at a time | 25 to 35 | 15.6 min | Two tests needed an address outside the loopback range, which the namespace now has |
| Recorded durations, 8 jobs at a time | About 85 | 10.2 min | It found a real defect: a busy node halted |
| The same | Up to 130 | 14.2 min | `MetricsTest` assumed that no append is redirected. It was wrong, and now accounts for refusals |
| The same | Idle apart from one build | 8.9 min | 3,122 tests passed |
