package com.nivaro.velocity.testkit.cluster;

import com.nivaro.velocity.testkit.os.Programs;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A certificate authority for a local cluster, made with the JDK's {@code keytool}. Only the permissions of its
 * directory protect its keys, so it is not for production.
 */
public record LocalAuthority(Path directory) {
    private static final String CA_ALIAS = "ca";
    private static final String STORE_PASSWORD = "velocity";
    private static final String COMMON_OPTIONS = "-J-XX:TieredStopAtLevel=1 -J-XX:+UseSerialGC -genkeypair -keyalg EC"
            + " -groupname secp256r1 -sigalg SHA256withECDSA -startdate -1d -validity 3650 -storepass "
            + STORE_PASSWORD;

    public Path getCaFile() {
        return getCertificateFile(CA_ALIAS);
    }

    public Path getCertificateFile(String name) {
        return directory.resolve(name + ".pem");
    }

    public Path getKeyFile(String name) {
        return directory.resolve(name + "-key.pem");
    }

    /** Writes a node certificate and its key under {@code name}, unless they exist. The first call creates the CA. */
    public void issueCertificate(String name, String ipAddress) {
        try {
            if (!Files.exists(getCaFile())) {
                Files.createDirectories(
                        directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
                Files.deleteIfExists(getStoreFile());
                generateKeyPair(CA_ALIAS, "-dname CN=velocity-local-ca -ext bc:c -ext ku:c=keyCertSign");
            }
            if (!Files.exists(getCertificateFile(name))) {
                generateKeyPair(
                        name,
                        "-dname CN=%s -signer %s -ext san=ip:%s -ext eku=serverAuth,clientAuth"
                                .formatted(name, CA_ALIAS, ipAddress));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write certificates to " + directory, exception);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot read " + getStoreFile(), exception);
        }
    }

    /** Returns a context that trusts {@link #getCaFile}, and presents the certificate {@code name} if that is not null. */
    public SSLContext createSslContext(@Nullable String name) {
        try {
            char[] password = STORE_PASSWORD.toCharArray();
            KeyStore selected = KeyStore.getInstance(KeyStore.getDefaultType());
            selected.load(null, null);
            try (InputStream input = Files.newInputStream(getCaFile())) {
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                    selected.setCertificateEntry(CA_ALIAS + selected.size(), certificate);
                }
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(selected);
            if (name != null) {
                KeyStore issued = loadStore();
                selected.setKeyEntry(name, issued.getKey(name, password), password, issued.getCertificateChain(name));
            }
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(selected, password);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException exception) {
            throw new IllegalStateException("cannot read the certificates in " + directory, exception);
        }
    }

    private void generateKeyPair(String alias, String options) throws IOException, GeneralSecurityException {
        if (!Files.exists(getStoreFile()) || !loadStore().containsAlias(alias)) {
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                    "-keystore",
                    getStoreFile().toString(),
                    "-alias",
                    alias));
            command.addAll(1, List.of((COMMON_OPTIONS + " " + options).split(" ")));
            Programs.runProgram(command.toArray(String[]::new));
        }
        KeyStore store = loadStore();
        writePem(
                getKeyFile(alias),
                "PRIVATE KEY",
                store.getKey(alias, STORE_PASSWORD.toCharArray()).getEncoded());
        writePem(
                getCertificateFile(alias),
                "CERTIFICATE",
                store.getCertificate(alias).getEncoded());
    }

    private KeyStore loadStore() throws IOException, GeneralSecurityException {
        return KeyStore.getInstance(getStoreFile().toFile(), STORE_PASSWORD.toCharArray());
    }

    private Path getStoreFile() {
        return directory.resolve("authority.p12");
    }

    private static void writePem(Path file, String label, byte[] content) throws IOException {
        String text = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        Files.writeString(file, "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n");
    }
}
