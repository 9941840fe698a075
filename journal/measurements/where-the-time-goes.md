# Where the time goes

## The question for separate machines

One machine holds 80 GB for three replicas, so it cannot run the main job at its full size: 200 GB per zone, 40 million cards and 250,000 authorizations/s.
At that size, on 12 nodes per zone, where does an authorization's time go, which machines are last, and what do a restart, a lost zone and a rebuild cost?
A test machine has 32 GiB of disk, so 12 nodes per zone is the smallest cluster that holds the state with its log and room for one copy.
