package com.nivaro.velocity.objectstore;

import static com.nivaro.velocity.objectstore.FaultyProxy.createError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nivaro.velocity.storage.backup.ObjectStore;
import com.nivaro.velocity.storage.backup.ObjectStoreException;
import com.nivaro.velocity.storage.backup.ParallelTasks;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** A real server, behind a proxy that makes it slow, down, full, or wrong. */
final class S3StoreTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);
    private static final byte[] CONTENT = createContent(300_000);

    @TempDir
    static Path directory;

    private static SeaweedServer server;

    private final String location = "s3://%s/%s".formatted(SeaweedServer.BUCKET, UUID.randomUUID());
    private final AtomicInteger requestCount = new AtomicInteger();
    private FaultyProxy proxy;
    private ObjectStore store;

    /** Not before all tests, so that each is reported as skipped without SeaweedFS. */
    @BeforeEach
    void openStore() throws IOException, InterruptedException {
        server = server == null ? new SeaweedServer(directory) : server;
        proxy = new FaultyProxy(server.getEndpoint());
        store = createStore(TIMEOUT);
    }

    @AfterEach
    void closeProxy() throws IOException {
        if (proxy != null) {
            proxy.close();
        }
    }

    @AfterAll
    static void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @Test
    void deletesEveryVersionInABucketWithVersioningOrSaysThatItCannot() throws IOException {
        BucketSettings settings = SeaweedServer.createSettings(proxy.getEndpoint(), SeaweedServer.SECRET_KEY, TIMEOUT);
        try (S3Client client = settings.createClient();
                var versioned = new S3Store("s3://versioned/target", settings)) {
            client.createBucket(request -> request.bucket("versioned"));
            client.putBucketVersioning(request -> request.bucket("versioned")
                    .versioningConfiguration(versioning -> versioning.status(BucketVersioningStatus.ENABLED)));
            for (String name : List.of("a", "a", "ab")) {
                versioned.writeObject(name, output -> output.write(1));
            }
            versioned.deleteObject("a");
            assertThat(versioned.takeDeletionWarning()).isNull();
            assertThat(client.listObjectVersions(request -> request.bucket("versioned"))
                            .versions())
                    .extracting(ObjectVersion::key)
                    .containsExactly("target/ab");

            proxy.setFault((head, upstream) -> head.contains("versionId=")
                    ? FaultyProxy.createError(403, "AccessDenied", "denied")
                    : upstream.forwardRequest());
            versioned.deleteObject("ab");
            assertThat(versioned.takeDeletionWarning()).contains("versioning", "AccessDenied");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, ObjectUpload.PART_BYTES, ObjectUpload.PART_BYTES + 1})
    void writesReadsListsAndDeletes(int byteCount) throws IOException {
        byte[] content = createContent(byteCount);
        store.writeObject("files/a", output -> output.write(content));
        store.writeObject("files/deeper/b", output -> output.write(1));

        assertThat(store.readObject("files/a")).isEqualTo(content);
        assertThat(store.listObjects("files")).containsOnlyKeys("a").containsValue((long) byteCount);
        store.deleteObject("files/a");
        store.deleteObject("files/a");
        assertThatThrownBy(() -> store.openObject("files/a")).isInstanceOf(NoSuchFileException.class);
    }

    @Test
    void listsEveryPageAndRefusesOneWithoutItsToken() throws IOException {
        List<String> names =
                IntStream.range(1000, 2010).mapToObj(Integer::toString).toList();
        ParallelTasks.runForEach(names, 8, name -> store.writeObject("log/" + name, _ -> {}));
        assertThat(store.listObjects("log").keySet()).containsExactlyElementsOf(names);
        assertThat(store.listObjectsAfter("log", "1004", 1002).keySet())
                .containsExactlyElementsOf(names.subList(5, 1007));
        proxy.setFault((_, upstream) -> {
            requestCount.incrementAndGet();
            return upstream.forwardRequest();
        });
        assertThat(store.listObjectsAfter("log", "2007", 1000)).containsOnlyKeys("2008", "2009");
        assertThat(store.listObjectsAfter("log", "", 1)).containsOnlyKeys("1000");
        assertThat(requestCount).hasValue(2);

        proxy.setFault(
                (_, upstream) -> upstream.forwardRequest().replace("NextContinuationToken", "LostContinuationToken"));
        assertThatThrownBy(() -> store.listObjects("log")).hasMessageContaining("the answer is incomplete");
        proxy.setFault((_, upstream) -> upstream.forwardRequest().substring(0, 5000));
        assertThatThrownBy(() -> store.listObjects("log")).isInstanceOf(ObjectStoreException.class);
    }

    @Test
    void givesACopyAndAReplicaAnotherIdentity() throws IOException {
        assertThat(store.findIdentity("a")).isNull();
        store.writeObject("a", output -> output.write(1));
        store.writeObject("b", output -> output.write(1));
        ObjectStore.Identity original = store.findIdentity("a");
        assertThat(store.findIdentity("a")).isEqualTo(original);
        assertThat(store.findIdentity("b").fileId()).isNotEqualTo(original.fileId());

        for (String headers : List.of(
                "Last-Modified: Mon, 01 Jan 2001 00:00:00 GMT",
                "$0\r\nx-amz-replication-status: REPLICA",
                "$0\r\nx-amz-version-id: 2")) {
            proxy.setFault((_, upstream) -> upstream.forwardRequest().replaceFirst("Last-Modified: [^\r]*", headers));
            assertThat(store.findIdentity("a").fileId()).as(headers).isNotEqualTo(original.fileId());
        }
    }

    @Test
    void continuesTruncatedAnswers() throws IOException {
        store.writeObject("a", output -> output.write(CONTENT));
        proxy.setFault((_, upstream) -> {
            String response = upstream.forwardRequest();
            return response.substring(0, Math.min(response.length(), 20_000));
        });
        assertThat(store.readObject("a")).isEqualTo(CONTENT);

        proxy.setFault((_, upstream) -> upstream.forwardRequest().replaceFirst("(?s)\r\n\r\n.*", "\r\n\r\n"));
        assertThatThrownBy(() -> store.readObject("a"))
                .isInstanceOf(ObjectStoreException.class)
                .hasMessageContaining(location + "/a: the answer ends after 0 of 300000 bytes");
    }

    @Test
    void repeatsRequestsAfterServerErrors() throws IOException {
        proxy.setFault((_, upstream) -> switch (requestCount.incrementAndGet() % 3) {
            case 1 -> createError(500, "InternalError", "Please try again.");
            case 2 -> "";
            default -> upstream.forwardRequest();
        });
        store.writeObject("a", output -> output.write(CONTENT));
        assertThat(store.readObject("a")).isEqualTo(CONTENT);
    }

    @Test
    void keepsTheOldObjectAndAbortsTheUploadIfTheStoreIsFull() throws IOException {
        store.writeObject("files/partition-0/a", output -> output.write(CONTENT));
        List<String> heads = new CopyOnWriteArrayList<>();
        proxy.setFault((head, upstream) -> heads.add(head) && head.contains("partNumber=2")
                ? createError(507, "StorageFull", "The disk is full.")
                : upstream.forwardRequest());

        assertThatThrownBy(() -> store.writeObject(
                        "files/partition-0/a", output -> output.write(new byte[ObjectUpload.PART_BYTES + 1])))
                .hasMessage(
                        "cannot write %s/files/partition-0/a: the store answered with status=507 code=StorageFull: The disk is full.",
                        location);
        assertThat(heads.getLast()).startsWith("DELETE").contains("uploadId");
        assertThat(store.readObject("files/partition-0/a")).isEqualTo(CONTENT);
    }

    @Test
    void deletesTheUploadOfAKilledProcess() throws IOException {
        proxy.setFault((head, upstream) -> head.startsWith("DELETE") || head.contains("partNumber=2")
                ? createError(403, "AccessDenied", "")
                : upstream.forwardRequest());
        assertThatThrownBy(() -> store.writeObject(
                        "files/partition-0/a", output -> output.write(new byte[ObjectUpload.PART_BYTES + 1])))
                .isInstanceOf(ObjectStoreException.class);
        proxy.setFault((head, upstream) -> {
            requestCount.addAndGet(head.startsWith("DELETE") ? 1 : 0);
            return upstream.forwardRequest();
        });

        store.deleteUnfinishedWrites();
        store.deleteUnfinishedWrites();

        assertThat(requestCount).hasValue(1);
    }

    @Test
    void namesTheCauseIfTheStoreIsSlowOrDownOrRefusesTheCredentials() throws IOException {
        var wrongSecret = new S3Store(location, SeaweedServer.createSettings(server.getEndpoint(), "wrong", TIMEOUT));
        assertThatThrownBy(() -> wrongSecret.listObjects(""))
                .hasMessageContaining("status=403 code=SignatureDoesNotMatch");

        proxy.setFault((_, _) -> {
            Thread.sleep(TIMEOUT);
            return "";
        });
        assertThatThrownBy(() -> createStore(SHORT_TIMEOUT).listObjects(""))
                .hasMessageContainingAll("cannot list " + location, "timed out");
        proxy.close();
        assertThatThrownBy(() -> store.readObject("a"))
                .isInstanceOf(ObjectStoreException.class)
                .hasMessageContainingAll("cannot read " + location, "Connection refused");
    }

    @Test
    void letsOneOfManyWritersCreateAnObject() throws IOException {
        List<Integer> winners = new CopyOnWriteArrayList<>();
        ParallelTasks.runForEach(List.of(1, 2, 3, 4), 4, writer -> {
            if (store.tryCreateObject("a", createContent(writer))) {
                winners.add(writer);
            }
        });
        assertThat(winners).containsExactly(store.readObject("a").length);
    }

    @Test
    void recognizesItsOwnCreationAfterALostAnswerAndAConflict() throws IOException {
        proxy.setFault((_, upstream) -> switch (requestCount.incrementAndGet()) {
            case 1 -> createError(409, "ConditionalRequestConflict", "A conflicting operation is in progress.");
            case 2 -> upstream.forwardRequest().substring(0, 0);
            default -> upstream.forwardRequest();
        });
        assertThat(store.tryCreateObject("a", CONTENT)).isTrue();
        assertThat(store.tryCreateObject("a", new byte[1])).isFalse();
    }

    @Test
    void refusesAHeldLockAndTakesAnAbandonedOneOver() throws IOException {
        try (ObjectStore.Lock _ = createStore(Duration.ofSeconds(5)).lockStore()) {
            assertThatThrownBy(store::lockStore).hasMessageContaining("in use by another backup");
        }
        var pausedHolder = new S3Store(
                location,
                SeaweedServer.createSettings(server.getEndpoint(), SeaweedServer.SECRET_KEY, Duration.ofHours(1)));
        try (ObjectStore.Lock abandoned = pausedHolder.lockStore();
                ObjectStore.Lock taken = createStore(Duration.ofSeconds(3)).lockStore()) {
            assertThatThrownBy(abandoned::requireHeld).hasMessageContaining("has taken");
            taken.requireHeld();
        }
        assertThat(store.listObjects("")).isEmpty();
    }

    @Test
    void refusesAServerWithoutConditionalWrites() {
        proxy.setFault((_, upstream) -> upstream.forwardRequest().replaceFirst("^HTTP/1.1 412", "HTTP/1.1 200"));
        assertThatThrownBy(store::lockStore).hasMessageContaining("ignores If-None-Match");
    }

    private ObjectStore createStore(Duration timeout) throws IOException {
        return new S3Store(
                location, SeaweedServer.createSettings(proxy.getEndpoint(), SeaweedServer.SECRET_KEY, timeout));
    }

    private static byte[] createContent(int byteCount) {
        byte[] content = new byte[byteCount];
        new Random(byteCount).nextBytes(content);
        return content;
    }
}
