package com.nivaro.velocity.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThatCode;

import com.nivaro.velocity.processor.format.RecordExpiry;
import com.nivaro.velocity.protocol.codec.ByteReader;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Expires {@link StoreFixture}'s records of the checkpoints through {@code logTime}, and runs a hook on the first record. */
final class IndexExpiry implements RecordExpiry {
    private final long logTime;
    private @Nullable Callable<?> hook;
    private boolean isRetentionShortened;

    IndexExpiry(long logTime, @Nullable Callable<?> hook) {
        this.logTime = logTime;
        this.hook = hook;
    }

    static IndexExpiry createShortened(long logTime) {
        IndexExpiry expiry = new IndexExpiry(logTime, null);
        expiry.isRetentionShortened = true;
        return expiry;
    }

    @Override
    public boolean isRetentionShortened() {
        return isRetentionShortened;
    }

    @Override
    public long logTime() {
        return logTime;
    }

    @Override
    public boolean isExpired(byte[] key, byte[] value) {
        Callable<?> pending = hook;
        hook = null;
        if (pending != null) {
            assertThatCode(pending::call).doesNotThrowAnyException();
        }
        return getPurgeTime(key, value) <= logTime;
    }

    @Override
    public long getPurgeTime(byte[] key, byte[] value) {
        return key.length == 1 ? NEVER : new ByteReader(value).readLong();
    }
}
