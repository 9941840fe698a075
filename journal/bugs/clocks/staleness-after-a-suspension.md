# `staleness_ms` was too low after a suspension

## How it showed

The previous release's journal admitted it. If a machine is suspended and both of its clocks stop, a bounded-stale read afterwards reports too low a staleness, and can exceed its bound.
A review of the project's history found that the simulator excused a whole day of staleness, for the whole run, once a node had had two slow clocks.

## Cause and fix

A replica compared only its own two clocks. It now also compares its monotonic clock with the wall clocks in its peers' clock requests and replies (`SuspensionDetector`). If every peer that it hears has gained more than 4 ms,
its proofs are void. One fast peer has no such effect while another answers.

The simulator now excuses only the time that both clocks lost within the age of the answer. `ClockScenariosTest.servesNoStaleReadAfterASuspensionThatAPeersClockShows` shows the fix.

## What remains

Until the replica hears a peer, its clocks and its input are those of a run without a suspension, in which it must answer. No rule can tell the two apart; that would need a time in the request.
`UndetectableClockFaultsTest.refusesAStaleReadAfterASuspensionWhileCutOff` shows it. `stale=false` depends on no clock.
