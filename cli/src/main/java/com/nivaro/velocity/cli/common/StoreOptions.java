package com.nivaro.velocity.cli.common;

import com.nivaro.velocity.objectstore.BucketSettings;
import com.nivaro.velocity.objectstore.EncryptedStore;
import com.nivaro.velocity.objectstore.EncryptionKey;
import com.nivaro.velocity.objectstore.S3Store;
import com.nivaro.velocity.server.config.LocalPaths;
import com.nivaro.velocity.storage.backup.DirectoryStore;
import com.nivaro.velocity.storage.backup.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of every command that reads or writes backups. */
public final class StoreOptions {
    @Option(
            names = "--key-file",
            paramLabel = "F",
            description = "The key that encrypts the backups: 32 bytes in Base64.")
    private @Nullable Path keyFile;

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The server of an s3:// location (default: AWS).")
    private @Nullable String endpoint;

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            description = "Default: AWS_REGION, or that of the AWS profile.")
    private @Nullable String region;

    /** Accepts a local path or an {@code s3://} URL, and refuses any other remote location. */
    public static final class LocationConverter implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            try {
                return isBucket(text) ? text : LocalPaths.parsePath(text).toString();
            } catch (IllegalArgumentException refusal) {
                throw new TypeConversionException(refusal.getMessage() + ", or give s3://BUCKET/PATH");
            }
        }
    }

    public static boolean isBucket(String location) {
        return location.startsWith(S3Store.SCHEME_PREFIX);
    }

    public boolean hasKey() {
        return keyFile != null;
    }

    /** Throws if the store is encrypted, and {@code --key-file} does not have its key. */
    public ObjectStore openStore(String location) throws IOException {
        EncryptionKey key = keyFile == null ? null : EncryptionKey.readFile(keyFile);
        if (!isBucket(location) && (endpoint != null || region != null)) {
            throw new IllegalArgumentException("--s3-endpoint and --s3-region need a location s3://BUCKET/PATH");
        }
        ObjectStore store = isBucket(location)
                ? new S3Store(
                        location, BucketSettings.createDefault(endpoint == null ? null : URI.create(endpoint), region))
                : new DirectoryStore(Path.of(location));
        return EncryptedStore.applyKey(store, key);
    }
}
