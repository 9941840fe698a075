package com.nivaro.velocity.objectstore;

import com.nivaro.velocity.storage.backup.ObjectStoreException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** Reads one version of an object. If a response ends early or stalls, a request for a range continues it. */
final class ObjectDownload extends InputStream {
    private final Bucket bucket;
    private final String name;
    private final long objectBytes;
    private final String entityTag;
    private ResponseInputStream<GetObjectResponse> response;
    private long offset;

    ObjectDownload(Bucket bucket, String name) throws IOException {
        this.bucket = bucket;
        this.name = name;
        response = bucket.sendRequest(
                "read",
                name,
                client -> client.getObject(
                        request -> request.bucket(bucket.name()).key(bucket.prefix() + name)));
        if (response.response().contentLength() == null) {
            response.abort();
            throw createFailure("the answer has no Content-Length");
        }
        objectBytes = response.response().contentLength();
        entityTag = response.response().eTag();
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return readNBytes(single, 0, 1) == 1 ? Byte.toUnsignedInt(single[0]) : -1;
    }

    @Override
    public int read(byte[] target, int targetOffset, int length) throws IOException {
        if (offset == objectBytes) {
            return -1;
        }
        for (int attempt = 1; ; attempt++) {
            try {
                int readBytes = response.read(target, targetOffset, (int) Math.min(length, objectBytes - offset));
                if (readBytes < 0) {
                    throw new EOFException("the connection was closed");
                }
                offset += readBytes;
                return readBytes;
            } catch (IOException | SdkException failure) {
                if (attempt == BucketSettings.MAX_ATTEMPT_COUNT) {
                    throw createFailure("the answer ends after %s of %s bytes: %s"
                            .formatted(offset, objectBytes, failure.getMessage()));
                }
                requestRest();
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (offset < objectBytes) {
            response.abort();
        } else {
            response.close();
        }
    }

    private void requestRest() throws IOException {
        response.abort();
        response = bucket.sendRequest(
                "read",
                name,
                client -> client.getObject(request -> request.bucket(bucket.name())
                        .key(bucket.prefix() + name)
                        .range("bytes=" + offset + "-")
                        .ifMatch(entityTag)));
        String range = response.response().contentRange();
        if (offset > 0 && (range == null || !range.startsWith("bytes " + offset + "-"))) {
            throw createFailure("the store has ignored the range from offset=" + offset);
        }
    }

    private ObjectStoreException createFailure(String reason) {
        return new ObjectStoreException("cannot read %s: %s".formatted(bucket.formatLocation(name), reason), null);
    }
}
