package com.nivaro.velocity.objectstore;

import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ReplicationStatus;
import software.amazon.awssdk.services.s3.model.S3Object;

/** An {@link ObjectStore} in an S3-compatible bucket. {@code docs/internals/backup.md} lists what it needs from the server. */
public final class S3Store implements ObjectStore {
    public static final String SCHEME_PREFIX = "s3://";

    static final int PRECONDITION_FAILED = 412;

    /** Another conditional write of the same key was in progress. */
    static final int CONFLICT = 409;

    private static final int MAX_PAGE_KEYS = 1000;

    private static final Pattern LOCATION = Pattern.compile("s3://([\\w.-]{3,255})(?:/((?:[^/?#]+/)*[^/?#]*))?");

    private final Bucket bucket;
    private final Duration timeout;
    private final AtomicReference<@Nullable String> deletionWarning = new AtomicReference<>();

    /** Sends no request. */
    public S3Store(String location, BucketSettings settings) throws IOException {
        Matcher parts = LOCATION.matcher(location);
        String path = parts.matches() ? Objects.requireNonNullElse(parts.group(2), "") : "..";
        if (Arrays.stream(path.split("/")).anyMatch(List.of(".", "..")::contains)) {
            // The message omits the value, because a URL can contain a password.
            throw new IllegalArgumentException("a location in a bucket must have the form s3://BUCKET/PATH");
        }
        timeout = settings.timeout();
        try {
            bucket = new Bucket(
                    settings.createClient(), parts.group(1), path.isEmpty() || path.endsWith("/") ? path : path + "/");
        } catch (SdkClientException failure) {
            throw new ObjectStoreException(
                    "cannot create a client for %s; give --s3-region or --s3-endpoint".formatted(location), failure);
        }
    }

    @Override
    public String formatLocation(String name) {
        return bucket.formatLocation(name);
    }

    @Override
    public @Nullable Path findLocalPath(String name) {
        return null;
    }

    @Override
    public InputStream openObject(String name) throws IOException {
        return new ObjectDownload(bucket, name);
    }

    @Override
    public SortedMap<String, Long> listObjects(String directory) throws IOException {
        return listObjectsAfter(directory, "", Integer.MAX_VALUE);
    }

    @Override
    public SortedMap<String, Long> listObjectsAfter(String directory, String afterName, int maxCount)
            throws IOException {
        String prefix = bucket.prefix() + (directory.isEmpty() ? "" : directory + "/");
        SortedMap<String, Long> sizeByName = new TreeMap<>();
        ListObjectsV2Request.Builder request = ListObjectsV2Request.builder()
                .bucket(bucket.name())
                .prefix(prefix)
                .startAfter(afterName.isEmpty() ? null : prefix + afterName)
                .maxKeys(maxCount < MAX_PAGE_KEYS ? maxCount : null)
                .delimiter("/");
        while (true) {
            ListObjectsV2Response page =
                    bucket.sendRequest("list", directory, client -> client.listObjectsV2(request.build()));
            for (S3Object object : page.contents()) {
                String name = object.key().substring(prefix.length());
                if (name.compareTo(afterName) > 0 && sizeByName.size() < maxCount) {
                    sizeByName.put(name, object.size());
                }
            }
            if (Boolean.FALSE.equals(page.isTruncated()) || sizeByName.size() == maxCount) {
                return sizeByName;
            }
            // The SDK's paginator would take such a page for the last one, and a prune would then delete needed files.
            String token = page.nextContinuationToken();
            if (token == null || token.equals(request.build().continuationToken())) {
                throw new ObjectStoreException(
                        "cannot list %s: the answer is incomplete, and has no new continuation token"
                                .formatted(formatLocation(directory)),
                        null);
            }
            request.continuationToken(token);
        }
    }

    /** Replication keeps the time and the version, but not the location and the replication status. Endpoints have aliases. */
    @Override
    public @Nullable Identity findIdentity(String name) throws IOException {
        try {
            GetObjectResponse object = bucket.sendRequest(
                            "read",
                            name,
                            client -> client.getObjectAsBytes(
                                    request -> request.bucket(bucket.name()).key(bucket.prefix() + name)))
                    .response();
            return new Identity(
                    "%s %s version=%s replica=%s"
                            .formatted(
                                    formatLocation(name),
                                    object.lastModified(),
                                    // An object has this id once versioning is enabled after its creation.
                                    Objects.requireNonNullElse(object.versionId(), "null"),
                                    object.replicationStatus() == ReplicationStatus.REPLICA),
                    String.valueOf(object.eTag()));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    @Override
    public void writeObject(String name, Content content) throws IOException {
        try (var upload = new ObjectUpload(bucket, name)) {
            content.writeTo(upload);
            upload.commitObject();
        }
    }

    /** An object with equal content counts as created, because the SDK repeats a request whose answer was lost. */
    @Override
    public boolean tryCreateObject(String name, byte[] content) throws IOException {
        var payload = new Bucket.Payload(content, content.length);
        for (int attempt = 1; ; attempt++) {
            try {
                ObjectUpload.putObject(bucket, name, payload, request -> request.ifNoneMatch("*"));
                return true;
            } catch (ObjectStoreException failure) {
                // A server can close the connection before it has read the body, and its 412 is then lost.
                try {
                    return hasContent(name, content);
                } catch (NoSuchFileException | ObjectStoreException readFailure) {
                    failure.addSuppressed(readFailure);
                }
                if (Bucket.getStatus(failure) != CONFLICT || attempt == BucketSettings.MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
            }
        }
    }

    @Override
    public void deleteObject(String name) throws IOException {
        try {
            DeleteObjectResponse response = bucket.sendRequest(
                    "delete",
                    name,
                    client -> client.deleteObject(
                            request -> request.bucket(bucket.name()).key(bucket.prefix() + name)));
            if (Boolean.TRUE.equals(response.deleteMarker())) {
                deleteVersions(name);
            }
        } catch (NoSuchFileException _) {
            // AWS answers with 204 here, and some other servers with 404.
        }
    }

    @Override
    public @Nullable String takeDeletionWarning() {
        return deletionWarning.getAndSet(null);
    }

    @Override
    public void deleteUnfinishedWrites() throws IOException {
        List<MultipartUpload> uploads = bucket.sendRequest(
                "list the uploads of",
                "files",
                client -> client
                        .listMultipartUploadsPaginator(
                                request -> request.bucket(bucket.name()).prefix(bucket.prefix() + "files/partition-"))
                        .uploads()
                        .stream()
                        .toList());
        for (MultipartUpload upload : uploads) {
            ObjectUpload.abortUpload(
                    bucket, upload.key().substring(bucket.prefix().length()), upload.uploadId());
        }
    }

    @Override
    public Lock lockStore() throws IOException {
        return new BucketLock(bucket, timeout);
    }

    @Override
    public void close() {
        bucket.client().close();
    }

    /** A bucket's policy or object lock can forbid that on purpose. */
    private void deleteVersions(String name) {
        try {
            VersionDeletion.deleteVersions(bucket, name);
        } catch (IOException failure) {
            deletionWarning.set(
                    "the bucket has versioning, and keeps the deleted content, with any erased key, until a lifecycle rule expires it: "
                            + failure.getMessage());
        }
    }

    private boolean hasContent(String name, byte[] content) throws IOException {
        try (InputStream stored = openObject(name)) {
            return Arrays.equals(stored.readNBytes(content.length + 1), content);
        }
    }
}
