package com.nivaro.velocity.objectstore;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Writes one object: with one request if it fits a part, and otherwise as a multipart upload. Closing it without a commit discards it. */
final class ObjectUpload extends OutputStream {
    /** S3 needs at least 5 MiB, and allows 10,000 parts. */
    static final int PART_BYTES = 16 << 20;

    private final Bucket bucket;
    private final String name;
    private final List<CompletedPart> parts = new ArrayList<>();
    private byte[] buffer = new byte[64 << 10];
    private int bufferedBytes;

    /** Of the multipart upload that is neither completed nor aborted. */
    private @Nullable String uploadId;

    ObjectUpload(Bucket bucket, String name) {
        this.bucket = bucket;
        this.name = name;
    }

    /** Returns the new entity tag. */
    static String putObject(
            Bucket bucket, String name, Bucket.Payload payload, Consumer<PutObjectRequest.Builder> condition)
            throws IOException {
        PutObjectRequest request = PutObjectRequest.builder()
                .bucket(bucket.name())
                .key(bucket.prefix() + name)
                .contentMD5(payload.computeMd5())
                .applyMutation(condition)
                .build();
        return bucket.sendRequest("write", name, client -> client.putObject(request, payload.createBody()))
                .eTag();
    }

    static void abortUpload(Bucket bucket, String name, String uploadId) throws IOException {
        bucket.sendRequest(
                "abort the upload of",
                name,
                client -> client.abortMultipartUpload(request -> request.bucket(bucket.name())
                        .key(bucket.prefix() + name)
                        .uploadId(uploadId)));
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int end = offset + length; offset < end; ) {
            if (bufferedBytes == PART_BYTES) {
                uploadPart();
            } else if (bufferedBytes == buffer.length) {
                buffer = Arrays.copyOf(buffer, 4 * buffer.length);
            }
            int copiedBytes = Math.min(end - offset, buffer.length - bufferedBytes);
            System.arraycopy(bytes, offset, buffer, bufferedBytes, copiedBytes);
            bufferedBytes += copiedBytes;
            offset += copiedBytes;
        }
    }

    void commitObject() throws IOException {
        if (uploadId == null) {
            putObject(bucket, name, new Bucket.Payload(buffer, bufferedBytes), _ -> {});
            return;
        }
        uploadPart();
        bucket.sendRequest(
                "write",
                name,
                client -> client.completeMultipartUpload(request -> request.bucket(bucket.name())
                        .key(bucket.prefix() + name)
                        .uploadId(uploadId)
                        .multipartUpload(upload -> upload.parts(parts))));
        uploadId = null;
    }

    @Override
    public void close() throws IOException {
        if (uploadId != null) {
            abortUpload(bucket, name, uploadId);
        }
    }

    private void uploadPart() throws IOException {
        String key = bucket.prefix() + name;
        if (uploadId == null) {
            uploadId = bucket.sendRequest(
                            "write",
                            name,
                            client -> client.createMultipartUpload(
                                    request -> request.bucket(bucket.name()).key(key)))
                    .uploadId();
        }
        var payload = new Bucket.Payload(buffer, bufferedBytes);
        int partNumber = parts.size() + 1;
        String entityTag = bucket.sendRequest(
                        "write",
                        name,
                        client -> client.uploadPart(
                                request -> request.bucket(bucket.name())
                                        .key(key)
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(payload.computeMd5()),
                                payload.createBody()))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
        bufferedBytes = 0;
    }
}
