package com.nivaro.velocity.client;

import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.Hashes;
import com.nivaro.velocity.protocol.input.StrictText;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The secret with which a client authenticates. No message and no {@link #toString} contains it. Immutable. */
public final class Credential {
    public static final String ENVIRONMENT_VARIABLE = "VELOCITY_CREDENTIAL";

    /** Lets secret scanners recognize a credential. */
    private static final String PREFIX = "velocity_";

    private static final int RANDOM_BYTES = 32;
    private static final Pattern FORMAT = Pattern.compile(PREFIX + "[0-9a-f]{64}");

    private final String secret;
    private final boolean allowsPlaintext;

    private Credential(String secret, boolean allowsPlaintext) {
        this.secret = secret;
        this.allowsPlaintext = allowsPlaintext;
    }

    /** Parses the output of {@code velocity credential create}. Surrounding white space is ignored. */
    public static Credential parse(String text) {
        return parse(text, "the credential");
    }

    public static Credential fromFile(Path file) {
        try {
            return parse(StrictText.removeByteOrderMark(Files.readString(file)), "the content of " + file);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot read the credential file %s as UTF-8 text".formatted(file), exception);
        }
    }

    /** Returns the credential in {@value #ENVIRONMENT_VARIABLE}, or null if the variable is unset or empty. */
    public static @Nullable Credential fromEnvironment() {
        String text = System.getenv(ENVIRONMENT_VARIABLE);
        return text == null || text.isEmpty() ? null : parse(text, ENVIRONMENT_VARIABLE);
    }

    /** Returns a new random credential, which nodes accept once its hash is in their credentials file. */
    public static Credential generate() {
        byte[] bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return fromBytes(bytes);
    }

    /** Returns the credential for 32 unpredictable bytes. */
    public static Credential fromBytes(byte[] bytes) {
        return parse(PREFIX + HexFormat.of().formatHex(bytes));
    }

    /** Returns the form in which nodes store {@code secretText}. 256 random bits need no salt and no slow hash. */
    public static String computeHash(String secretText) {
        byte[] digest = Hashes.computeSha256(secretText.getBytes(StandardCharsets.UTF_8));
        return "sha256:" + HexFormat.of().formatHex(digest);
    }

    /** Returns a copy that a client without TLS also sends to other hosts, where anyone on the path can read it. */
    public Credential allowPlaintext() {
        return new Credential(secret, true);
    }

    /** Throws {@link ErrorCode#UNAUTHENTICATED} unless this may be sent to {@code receiver} without TLS. */
    public void requirePlaintextAllowed(InetAddress receiver) {
        if (!allowsPlaintext && !receiver.isLoopbackAddress()) {
            throw new VelocityException(
                    ErrorCode.UNAUTHENTICATED,
                    ("the credential was not sent to %s, because the connection has no TLS; set tls (--ca-file), or"
                                    + " use Credential.allowPlaintext() (--allow-plaintext)")
                            .formatted(receiver.getHostAddress()));
        }
    }

    /** Returns the text to send, such as after {@code Authorization: Bearer}. */
    public String getSecret() {
        return secret;
    }

    @Override
    public String toString() {
        return "Credential[redacted]";
    }

    private static Credential parse(String text, String description) {
        String secret = text.strip();
        if (!FORMAT.matcher(secret).matches()) {
            throw new VelocityException(
                    ErrorCode.INVALID_INPUT,
                    "%s must be '%s' and 64 lowercase hexadecimal digits".formatted(description, PREFIX));
        }
        return new Credential(secret, false);
    }
}
