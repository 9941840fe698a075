# One record per key

**Problem.** With 60 aggregates on five keys, every column had its own hash table and tree. A card took 43 KB for 90 days, an event touched about 70 tables on each
replica, and a start replayed every entry at 35 CPU s per GiB. [The window store](../../docs/internals/window-store.md) describes the result.

`WindowStoreBenchmark` measures one partition of one replica. After `bin/test processor`, in `processor`:

```sh
java -XX:+UseZGC -Xmx6g --enable-native-access=ALL-UNNAMED --add-exports=java.base/jdk.internal.misc=ALL-UNNAMED \
    -cp target/classes:target/test-classes:$(cat target/test-class-path.txt) \
    com.nivaro.velocity.processor.WindowStoreBenchmark ../examples/scorer.yaml 20000 90 /tmp/history.bin
```

## Wrong guesses

- The first sweep visited 0.25 records per millisecond of log time, which is negligible in real time. A preload compresses 90 days into minutes, and spent two thirds of its time there.
  The pace now follows the share of the visited bytes that the sweep frees.
