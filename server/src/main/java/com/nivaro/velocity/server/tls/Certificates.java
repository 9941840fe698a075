package com.nivaro.velocity.server.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.PSSParameterSpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/** Parses and checks certificates and keys. */
final class Certificates {
    private static final Pattern PRIVATE_KEY =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END PRIVATE KEY-----");

    // Types of subject alternative names, from RFC 5280.
    private static final Integer DNS_NAME = 2;
    private static final Integer IP_ADDRESS = 7;

    /** TLS 1.3 has no key exchange names, so this is what the JDK passes to a trust manager. */
    private static final String AUTHENTICATION_TYPE = "UNKNOWN";

    /** The JDK accepts 1,024 bits, but OpenSSL at its default security level does not. */
    private static final int MIN_RSA_BIT_COUNT = 2048;

    private Certificates() {}

    static X509Certificate[] parseCertificates(String pem) throws CertificateException {
        X509Certificate[] certificates = CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(pem.getBytes(ISO_8859_1)))
                .toArray(X509Certificate[]::new);
        if (certificates.length == 0) {
            throw new CertificateException("the file holds no PEM certificate");
        }
        return certificates;
    }

    /** Returns each certificate of {@code pem} once, followed by its issuer, which is the only order that Netty takes. */
    static X509Certificate[] parseChain(String pem) throws CertificateException {
        List<X509Certificate> remaining =
                new ArrayList<>(Arrays.stream(parseCertificates(pem)).distinct().toList());
        List<X509Certificate> chain = new ArrayList<>();
        Optional<X509Certificate> next = remaining.stream()
                .filter(leaf -> remaining.stream().noneMatch(other -> !other.equals(leaf) && isIssuedBy(other, leaf)))
                .findFirst()
                .or(() -> Optional.of(remaining.getFirst()));
        while (next.isPresent()) {
            X509Certificate certificate = next.get();
            chain.add(certificate);
            remaining.remove(certificate);
            next = remaining.stream()
                    .filter(issuer -> issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                    .findFirst();
        }
        if (!remaining.isEmpty()) {
            throw new CertificateException(
                    "%s is not in the chain of %s; keep only the node's certificate and its issuers"
                            .formatted(
                                    remaining.getFirst().getSubjectX500Principal(),
                                    chain.getFirst().getSubjectX500Principal()));
        }
        return chain.toArray(X509Certificate[]::new);
    }

    /** Returns the key in {@code pem}, if it is the counterpart of {@code publicKey}. */
    static PrivateKey parsePrivateKey(String pem, PublicKey publicKey) throws GeneralSecurityException {
        Matcher matcher = PRIVATE_KEY.matcher(pem);
        if (!matcher.find()) {
            throw new InvalidKeyException(
                    "expected an unencrypted PKCS#8 key (BEGIN PRIVATE KEY); convert with `openssl pkcs8 -topk8 -nocrypt`");
        }
        Signature signature = Signature.getInstance(
                switch (publicKey.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default ->
                        throw new InvalidKeyException("expected an RSA or EC key, not " + publicKey.getAlgorithm());
                });
        PrivateKey key = KeyFactory.getInstance(publicKey.getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(publicKey);
        if (!signature.verify(signed)) {
            throw new InvalidKeyException("the key does not belong to the certificate");
        }
        return key;
    }

    /** Throws unless a holder of {@code authorities} accepts {@code chain} now, from both a server and a client. */
    static void verifyChain(X509Certificate[] chain, X509Certificate[] authorities)
            throws GeneralSecurityException, IOException {
        X509TrustManager trustManager = createTrustManager(authorities);
        chain[0].checkValidity();
        trustManager.checkServerTrusted(chain, AUTHENTICATION_TYPE);
        trustManager.checkClientTrusted(chain, AUTHENTICATION_TYPE);
    }

    /** Throws unless one path from {@code chain} through {@code authorities} has no short RSA key and no SHA-1 signature. */
    static void requireStrongAlgorithms(X509Certificate[] chain, X509Certificate[] authorities)
            throws GeneralSecurityException, IOException {
        requireStrongPath(
                chain[0],
                Stream.concat(Arrays.stream(chain), Arrays.stream(authorities)).toList());
    }

    private static void requireStrongPath(X509Certificate certificate, List<X509Certificate> candidates)
            throws GeneralSecurityException, IOException {
        if (certificate.getPublicKey() instanceof RSAPublicKey key
                && key.getModulus().bitLength() < MIN_RSA_BIT_COUNT) {
            throw new CertificateException("the RSA key of %s has %s bits; expected at least %s"
                    .formatted(
                            certificate.getSubjectX500Principal(),
                            key.getModulus().bitLength(),
                            MIN_RSA_BIT_COUNT));
        }
        // No caller verifies the signature of a root.
        if (isIssuedBy(certificate, certificate)) {
            return;
        }
        String algorithm = getSignatureHashName(certificate);
        if (algorithm.startsWith("SHA1") || algorithm.equals("SHA-1")) {
            throw new CertificateException("%s is signed with %s; expected SHA-256 or stronger"
                    .formatted(certificate.getSubjectX500Principal(), algorithm));
        }
        List<X509Certificate> others =
                candidates.stream().filter(other -> !other.equals(certificate)).toList();
        CertificateException weakness = null;
        for (X509Certificate issuer : others) {
            if (isIssuedBy(certificate, issuer)) {
                try {
                    requireStrongPath(issuer, others);
                    return;
                } catch (CertificateException failure) {
                    weakness = failure;
                }
            }
        }
        if (weakness != null) {
            throw weakness;
        }
    }

    /** Returns a name that starts with the hash function's. RSASSA-PSS has that in its parameters. */
    private static String getSignatureHashName(X509Certificate certificate)
            throws GeneralSecurityException, IOException {
        if (!certificate.getSigAlgName().equals("RSASSA-PSS")) {
            return certificate.getSigAlgName();
        }
        AlgorithmParameters parameters = AlgorithmParameters.getInstance("RSASSA-PSS");
        parameters.init(certificate.getSigAlgParams());
        return parameters.getParameterSpec(PSSParameterSpec.class).getDigestAlgorithm();
    }

    static X509ExtendedTrustManager createTrustManager(X509Certificate[] authorities)
            throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry("ca-" + store.size(), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    }

    /** Returns when {@code chain} stops being accepted: at its first expiry, or at the last of its issuer's versions. */
    static Instant findExpiry(X509Certificate[] chain, X509Certificate[] authorities) {
        Stream<Instant> issuerExpiry = Arrays.stream(authorities)
                .filter(authority -> isIssuedBy(chain[chain.length - 1], authority))
                .map(authority -> findExpiry(
                        new X509Certificate[] {authority},
                        // Excluding the subject ends the search at a root, and in a cycle of cross-signed CAs.
                        Arrays.stream(authorities)
                                .filter(other ->
                                        !other.getSubjectX500Principal().equals(authority.getSubjectX500Principal()))
                                .toArray(X509Certificate[]::new)))
                .max(Comparator.naturalOrder())
                .stream();
        return Stream.concat(
                        Arrays.stream(chain)
                                .map(certificate -> certificate.getNotAfter().toInstant()),
                        issuerExpiry)
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** A replacement CA often has its predecessor's subject, so only the signature identifies the issuer. */
    private static boolean isIssuedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    static void requireHost(X509Certificate certificate, String host) throws CertificateException {
        if (!namesHost(certificate, host)) {
            throw new CertificateException(
                    "the certificate lacks the subject alternative name %s; a wildcard or a common name does not identify a node"
                            .formatted(host));
        }
    }

    /** Returns whether {@code host} is a subject alternative name. A wildcard identifies no node, so it never matches. */
    static boolean namesHost(X509Certificate certificate, String host) throws CertificateParsingException {
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return names != null
                && names.stream()
                        .anyMatch(name -> name.get(1) instanceof String value
                                && (address == null
                                        ? DNS_NAME.equals(name.getFirst()) && value.equalsIgnoreCase(host)
                                        : IP_ADDRESS.equals(name.getFirst())
                                                && Arrays.equals(
                                                        address, NetUtil.createByteArrayFromIpAddressString(value))));
    }
}
