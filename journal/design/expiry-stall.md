# The disk stall after expiry starts

At 1,000,000 authorizations/s with a retention of 5 minutes, an independent fsync rose from 3 ms to 15 to 79 ms, 345 s into two runs of three. Three things begin in those seconds:

| Time | Event | Load |
|---|---|---|
| 300 s and 327 s | The first window files and segments expire | Discards, at the rate at which files are written |
| 345 s | The segment after that one starts a new dictionary, and the old one left memory | A refund of an older charge took up to 4.7 reads instead of 2 |
| 350 s | A tenth of the index entries are dead | Every replica rewrote its largest run, and again with each further tenth |
