package com.nivaro.velocity.server.security;

import com.nivaro.velocity.protocol.access.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One line of a credentials file: {@code NAME sha256:HEX STREAM=ROLE,ROLE ...}. No error message quotes the input,
 * which could be a secret that was pasted by mistake.
 */
public record CredentialEntry(String name, String hash, List<String> grants) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}");
    private static final Pattern HASH = Pattern.compile("sha256:[0-9a-f]{64}");
    private static final Pattern GRANT = Pattern.compile("(\\*|[^\\s=*#]+)=[a-z_]+(,[a-z_]+)*");

    /** Throws {@link IllegalArgumentException} if a component is malformed. */
    public CredentialEntry {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a name must be 1 to 64 letters, digits and the characters _.@-");
        }
        if (!HASH.matcher(hash).matches()) {
            throw new IllegalArgumentException("the hash must be sha256: and 64 lowercase hexadecimal digits");
        }
        grants = List.copyOf(grants);
        parseGrants(grants);
    }

    /** Parses a file, in which # starts a comment. Throws {@link IllegalArgumentException} naming the line. */
    public static List<CredentialEntry> parseFile(String text, String sourceName) {
        List<CredentialEntry> entries = new ArrayList<>();
        Set<String> namesAndHashes = new HashSet<>();
        List<String> lines = text.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            List<String> words = splitLine(lines.get(index));
            if (words.getFirst().isEmpty()) {
                continue;
            }
            try {
                if (words.size() < 3) {
                    throw new IllegalArgumentException("expected NAME HASH STREAM=ROLE,... ...");
                }
                CredentialEntry entry = new CredentialEntry(words.get(0), words.get(1), words.subList(2, words.size()));
                if (!namesAndHashes.add(entry.name) || !namesAndHashes.add(entry.hash)) {
                    throw new IllegalArgumentException("an earlier line has the same name or hash");
                }
                entries.add(entry);
            } catch (IllegalArgumentException exception) {
                throw new IllegalArgumentException(
                        "%s:%s: %s".formatted(sourceName, index + 1, exception.getMessage()), exception);
            }
        }
        return entries;
    }

    /** Returns whether {@code line} of a credentials file declares the credential {@code name}. */
    public static boolean declaresName(String line, String name) {
        return !name.isEmpty() && splitLine(line).getFirst().equals(name);
    }

    public String formatLine() {
        return name + " " + hash + " " + String.join(" ", grants);
    }

    Principal toPrincipal() {
        return new Principal(name, parseGrants(grants));
    }

    private static List<String> splitLine(String line) {
        return List.of(line.replaceFirst("#.*", "").strip().split("\\s+", -1));
    }

    private static Map<String, Integer> parseGrants(List<String> grants) {
        Map<String, Integer> roleMasksByStream = new HashMap<>();
        for (String grant : grants) {
            if (!GRANT.matcher(grant).matches()) {
                throw new IllegalArgumentException("a grant must be STREAM=ROLE,... or *=ROLE,...");
            }
            String[] parts = grant.split("[=,]", -1);
            for (int index = 1; index < parts.length; index++) {
                roleMasksByStream.merge(parts[0], Role.parse(parts[index]).getBit(), (left, right) -> left | right);
            }
        }
        return Map.copyOf(roleMasksByStream);
    }
}
