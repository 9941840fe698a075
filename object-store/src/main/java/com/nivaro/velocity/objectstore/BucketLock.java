package com.nivaro.velocity.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * The object {@code lock}, which its holder keeps rewriting with conditional writes. Another process takes it over once it has not changed for
 * the timeout, and the former holder's next write of it then fails.
 */
final class BucketLock implements ObjectStore.Lock {
    private static final String NAME = "lock";
    private static final int RENEWALS_PER_TIMEOUT = 5;

    private final Bucket bucket;
    private final String holderId = UUID.randomUUID().toString();
    private final ScheduledExecutorService renewalThread;
    private long writeCount;
    private @Nullable String entityTag;
    private boolean isLost;

    BucketLock(Bucket bucket, Duration timeout) throws IOException {
        this.bucket = bucket;
        Duration interval = timeout.dividedBy(RENEWALS_PER_TIMEOUT);
        if (!tryWrite(null) && !tryWrite(waitForAbandonment(interval))) {
            throw createConflict();
        }
        requireConditionalWrites();
        renewalThread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().name("bucket-lock").factory());
        var _ = renewalThread.scheduleWithFixedDelay(
                this::renewLock, interval.toMillis(), interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public synchronized void requireHeld() throws IOException {
        if (isLost || !tryWrite(entityTag)) {
            isLost = true;
            throw new IOException("another backup or prune has taken %s over".formatted(bucket.formatLocation("")));
        }
    }

    @Override
    public boolean canExpire() {
        return true;
    }

    /** A lock that cannot be released only delays the next writer. */
    @Override
    public synchronized void close() {
        renewalThread.shutdown();
        try {
            requireHeld();
            bucket.sendRequest(
                    "delete",
                    NAME,
                    client -> client.deleteObject(
                            request -> request.bucket(bucket.name()).key(bucket.prefix() + NAME)));
        } catch (IOException _) {
            // See above.
        }
        isLost = true;
    }

    private void renewLock() {
        try {
            requireHeld();
        } catch (IOException _) {
            // The holder's own next call reports it.
        }
    }

    /** A server that ignores the condition would make neither this lock nor the fence of an archive exclude anyone. */
    private void requireConditionalWrites() throws IOException {
        try {
            ObjectUpload.putObject(bucket, NAME, createContent(), request -> request.ifNoneMatch("*"));
        } catch (ObjectStoreException failure) {
            if (Bucket.getStatus(failure) == S3Store.PRECONDITION_FAILED) {
                return;
            }
            throw failure;
        }
        throw new IOException("the server of %s ignores If-None-Match, but backups need conditional writes"
                .formatted(bucket.formatLocation("")));
    }

    /** Returns the entity tag of a lock that nobody renews, or null if it has been released. */
    private @Nullable String waitForAbandonment(Duration interval) throws IOException {
        try {
            String firstTag = readLock().response().eTag();
            for (int count = 0; count < RENEWALS_PER_TIMEOUT; count++) {
                Thread.sleep(interval);
                if (!readLock().response().eTag().equals(firstTag)) {
                    throw createConflict();
                }
            }
            return firstTag;
        } catch (NoSuchFileException _) {
            return null;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the command was interrupted");
        }
    }

    /** Replaces the version {@code expectedTag}, or creates the object if that is null. */
    private boolean tryWrite(@Nullable String expectedTag) throws IOException {
        try {
            entityTag = ObjectUpload.putObject(
                    bucket,
                    NAME,
                    createContent(),
                    request -> request.ifMatch(expectedTag).ifNoneMatch(expectedTag == null ? "*" : null));
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (ObjectStoreException failure) {
            int status = Bucket.getStatus(failure);
            if (status != S3Store.PRECONDITION_FAILED && status != S3Store.CONFLICT) {
                throw failure;
            }
            return tryAdoptOwnWrite();
        }
    }

    /** An earlier attempt can have succeeded without an answer. */
    private boolean tryAdoptOwnWrite() throws IOException {
        try {
            ResponseBytes<GetObjectResponse> stored = readLock();
            boolean isOwn = new String(stored.asByteArray(), UTF_8).startsWith(holderId);
            entityTag = isOwn ? stored.response().eTag() : entityTag;
            return isOwn;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private Bucket.Payload createContent() {
        byte[] content = (holderId + " " + ++writeCount + "\n").getBytes(UTF_8);
        return new Bucket.Payload(content, content.length);
    }

    private ResponseBytes<GetObjectResponse> readLock() throws IOException {
        return bucket.sendRequest(
                "read",
                NAME,
                client -> client.getObjectAsBytes(
                        request -> request.bucket(bucket.name()).key(bucket.prefix() + NAME)));
    }

    private IOException createConflict() {
        return new IOException(bucket.formatLocation("") + " is in use by another backup or prune");
    }
}
