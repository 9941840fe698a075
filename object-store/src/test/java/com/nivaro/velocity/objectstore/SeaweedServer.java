package com.nivaro.velocity.objectstore;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketAlreadyExistsException;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;

/** A SeaweedFS process on the loopback address, without telemetry, and with one bucket. */
public final class SeaweedServer implements AutoCloseable {
    public static final String BUCKET = "backups";
    public static final String ACCESS_KEY = "test-access-key";
    public static final String SECRET_KEY = "test-secret-key";

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final Process process;
    private final URI endpoint;

    static {
        // Commands that run in this JVM use the SDK's default sources, which must find nothing but these credentials.
        System.getProperties()
                .putAll(Map.of(
                        "aws.accessKeyId", ACCESS_KEY,
                        "aws.secretAccessKey", SECRET_KEY,
                        "aws.disableEc2Metadata", "true",
                        "aws.configFile", "/dev/null",
                        "aws.sharedCredentialsFile", "/dev/null"));
    }

    /** Skips the test if SeaweedFS is not installed. */
    public SeaweedServer(Path directory) throws IOException, InterruptedException {
        Optional<Path> program = findProgram();
        assumeTrue(program.isPresent(), "SeaweedFS (`weed`) is not installed; conda-forge has it as `seaweedfs`");
        Path credentials = Files.writeString(
                Files.createDirectories(directory).resolve("s3.json"), """
                {"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}],
                  "actions": ["Admin", "Read", "Write", "List"]}]}""".formatted(ACCESS_KEY, SECRET_KEY));
        List<String> command = new ArrayList<>(List.of(
                program.get().toString(),
                "server",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=1000",
                "-volume.max=30",
                "-volume.minFreeSpace=10MiB",
                "-dir=" + directory,
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.iam=false",
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.config=" + credentials));
        List<Integer> ports = findFreePorts(8);
        List<String> services = List.of("s3", "master", "volume", "filer");
        for (int index = 0; index < services.size(); index++) {
            command.add("-%s.port=%s".formatted(services.get(index), ports.get(2 * index)));
            command.add("-%s.port.grpc=%s".formatted(services.get(index), ports.get(2 * index + 1)));
        }
        endpoint = URI.create("http://127.0.0.1:" + ports.getFirst());
        Path log = directory.resolve("weed.log");
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            waitUntilWritable();
        } catch (SdkException failure) {
            close();
            throw new IOException("SeaweedFS has not started:\n" + Files.readString(log), failure);
        }
    }

    public URI getEndpoint() {
        return endpoint;
    }

    /** Gives a process the server's credentials, and no other source. */
    public static void setEnvironment(Map<String, String> environment) {
        environment.keySet().removeIf(name -> name.startsWith("AWS_"));
        environment.putAll(Map.of(
                "AWS_ACCESS_KEY_ID", ACCESS_KEY,
                "AWS_SECRET_ACCESS_KEY", SECRET_KEY,
                "AWS_EC2_METADATA_DISABLED", "true",
                "AWS_CONFIG_FILE", "/dev/null",
                "AWS_SHARED_CREDENTIALS_FILE", "/dev/null"));
    }

    static BucketSettings createSettings(URI endpoint, String secretKey, Duration timeout) {
        return new BucketSettings(
                endpoint,
                "us-east-1",
                StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secretKey)),
                timeout);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static Optional<Path> findProgram() {
        return Stream.of(System.getenv("PATH").split(":"))
                .map(directory -> Path.of(directory, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
    }

    private static List<Integer> findFreePorts(int count) throws IOException {
        List<ServerSocket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < count) {
                sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
            }
            return sockets.stream().map(ServerSocket::getLocalPort).toList();
        } finally {
            for (ServerSocket socket : sockets) {
                socket.close();
            }
        }
    }

    private void waitUntilWritable() throws InterruptedException {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        try (S3Client client =
                createSettings(endpoint, SECRET_KEY, Duration.ofSeconds(10)).createClient()) {
            while (true) {
                try {
                    createBucket(client);
                    client.putObject(request -> request.bucket(BUCKET).key("probe"), RequestBody.fromString("probe"));
                    return;
                } catch (SdkException failure) {
                    if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
                        throw failure;
                    }
                    Thread.sleep(100);
                }
            }
        }
    }

    private static void createBucket(S3Client client) {
        try {
            client.createBucket(request -> request.bucket(BUCKET));
        } catch (BucketAlreadyExistsException | BucketAlreadyOwnedByYouException exists) {
            // An earlier attempt has created it.
        }
    }
}
