package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.storage.file.Pacer;
import com.nivaro.velocity.storage.history.HistoryResources;
import java.util.random.RandomGenerator;

/** What the partition stores of one node share. */
record StoreContext(
        HistoryResources history,
        CheckpointOptions options,
        Pacer writePacer,
        Pacer transferPacer,
        DeferredFileDeleter fileDeleter,
        RandomGenerator random) {}
