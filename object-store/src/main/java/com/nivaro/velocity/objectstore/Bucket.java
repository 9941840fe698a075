package com.nivaro.velocity.objectstore;

import com.nivaro.velocity.storage.backup.ObjectStoreException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.function.Function;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * A client, and the part of a bucket that it uses.
 *
 * @param prefix is empty or ends with a slash
 */
record Bucket(S3Client client, String name, String prefix) {
    /** The first {@code length} bytes of {@code array}, as the body of a request. */
    record Payload(byte[] array, int length) {
        RequestBody createBody() {
            return RequestBody.fromContentProvider(
                    () -> new ByteArrayInputStream(array, 0, length), length, "application/octet-stream");
        }

        String computeMd5() {
            try {
                MessageDigest digest = MessageDigest.getInstance("MD5");
                digest.update(array, 0, length);
                return Base64.getEncoder().encodeToString(digest.digest());
            } catch (NoSuchAlgorithmException failure) {
                throw new IllegalStateException("the JDK lacks MD5", failure);
            }
        }
    }

    String formatLocation(String objectName) {
        return "s3://" + name + "/" + prefix + objectName;
    }

    /** Returns the HTTP status of the refusal that has caused {@code failure}, or 0. */
    static int getStatus(IOException failure) {
        return failure.getCause() instanceof AwsServiceException refusal ? refusal.statusCode() : 0;
    }

    /** Runs {@code request}, with the SDK's retries. {@code action} is the verb of the error message. */
    <T> T sendRequest(String action, String objectName, Function<S3Client, T> request) throws IOException {
        try {
            return request.apply(client);
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(formatLocation(objectName));
        } catch (SdkException | UncheckedIOException failure) {
            throw new ObjectStoreException(
                    "cannot %s %s: %s".formatted(action, formatLocation(objectName), describeFailure(failure)),
                    failure);
        }
    }

    private static String describeFailure(RuntimeException failure) {
        if (failure instanceof AwsServiceException refusal && refusal.awsErrorDetails() != null) {
            return "the store answered with status=%s code=%s: %s"
                    .formatted(
                            refusal.statusCode(),
                            refusal.awsErrorDetails().errorCode(),
                            refusal.awsErrorDetails().errorMessage());
        }
        String message = String.valueOf(failure.getMessage());
        return message.startsWith("Unable to load credentials")
                ? "no credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE"
                : message;
    }
}
