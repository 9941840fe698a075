package com.nivaro.velocity.objectstore;

import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/**
 * How to reach a bucket.
 *
 * @param endpoint null for AWS, or for the endpoint in the SDK's own settings
 * @param region null for that of the SDK's own settings
 * @param credentials null for the SDK's default sources
 * @param timeout the longest silence of the server in one attempt at a request
 */
public record BucketSettings(
        @Nullable URI endpoint,
        @Nullable String region,
        @Nullable AwsCredentialsProvider credentials,
        Duration timeout) {
    static final int MAX_ATTEMPT_COUNT = 5;

    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** An attempt that takes this many timeouts is aborted, because a blocked write to a socket has no timeout. */
    private static final int TIMEOUTS_PER_ATTEMPT = 12;

    public BucketSettings {
        if (endpoint != null
                && (endpoint.getHost() == null
                        || endpoint.getUserInfo() != null
                        || !String.valueOf(endpoint.getScheme()).matches("https?"))) {
            // The message omits the value, because a URL can contain a password.
            throw new IllegalArgumentException(
                    "the S3 endpoint must have the form https://HOST[:PORT] or http://HOST[:PORT]");
        }
    }

    public static BucketSettings createDefault(@Nullable URI endpoint, @Nullable String region) {
        return new BucketSettings(endpoint, region, null, DEFAULT_TIMEOUT);
    }

    /** Many compatible servers reject the SDK's trailing checksums, so {@link S3Store} sends {@code Content-MD5} instead. */
    S3Client createClient() {
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(timeout)
                        .socketTimeout(timeout))
                .credentialsProvider(
                        credentials != null
                                ? credentials
                                : DefaultCredentialsProvider.builder().build())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(
                        service -> service.chunkedEncodingEnabled(false).expectContinueEnabled(false))
                .overrideConfiguration(
                        client -> client.apiCallAttemptTimeout(timeout.multipliedBy(TIMEOUTS_PER_ATTEMPT))
                                .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                        .maxAttempts(MAX_ATTEMPT_COUNT)
                                        .circuitBreakerEnabled(false)
                                        .build()));
        if (endpoint != null) {
            builder.endpointOverride(endpoint).forcePathStyle(true).region(findConfiguredRegion());
        }
        return (region == null ? builder : builder.region(Region.of(region))).build();
    }

    /** The region of the machine says nothing about another endpoint, so no metadata service is asked. */
    private static Region findConfiguredRegion() {
        try {
            return new AwsRegionProviderChain(new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
                    .getRegion();
        } catch (SdkClientException _) {
            return Region.US_EAST_1;
        }
    }
}
