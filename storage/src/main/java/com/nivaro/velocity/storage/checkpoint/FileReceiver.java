package com.nivaro.velocity.storage.checkpoint;

import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.codec.MalformedDataException;
import com.nivaro.velocity.storage.file.DamagedStoreException;
import com.nivaro.velocity.storage.file.Pacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Requests, receives and verifies the files of one transfer that the receiver lacks. Confined to one thread. */
final class FileReceiver {
    private final int partition;
    private final IncomingFiles incoming;
    private final @Nullable CheckpointSnapshot own;
    private final TransferStream stream;
    private final long reserveBytes;
    private final Pacer pacer;

    /** The files of {@link #own} that never change. */
    private final Set<Offer> linkableOffers = new HashSet<>();

    private final Queue<Offer> requestedOffers = new ArrayDeque<>();

    FileReceiver(
            int partition,
            IncomingFiles incoming,
            @Nullable CheckpointSnapshot own,
            TransferStream stream,
            long reserveBytes,
            Pacer pacer)
            throws IOException {
        this.partition = partition;
        this.incoming = incoming;
        this.own = own;
        this.stream = stream;
        this.reserveBytes = reserveBytes;
        // A file is written, and read again to verify it.
        this.pacer = pacer.createMultiPassView(2);
        if (own != null) {
            for (Offer offer : Offer.listOffers(own)) {
                if (own.immutableNames().contains(offer.getName())
                        || Manifest.WindowSegment.isFileName(offer.getName())) {
                    linkableOffers.add(offer);
                }
            }
        }
    }

    /** Returns the size of the segments, dictionaries and index files among {@code offers} that the receiver lacks. */
    long countHistoryBytes(List<Offer> offers) throws IOException {
        Set<String> verifiedNames = incoming.listVerifiedNames(offers);
        return offers.stream()
                .filter(offer -> offer.isHistoryFile()
                        && !linkableOffers.contains(offer)
                        && !verifiedNames.contains(offer.getName()))
                .mapToLong(offer -> offer.file().byteCount())
                .sum();
    }

    /** Answers {@code offers}. It deletes the incoming files that are not needed, and links those of the receiver's store. */
    void requestFiles(List<Offer> offers, Predicate<Offer> isNeeded) throws IOException {
        List<Offer> neededOffers = offers.stream().filter(isNeeded).toList();
        List<Offer> copiedOffers = neededOffers.stream()
                .filter(offer -> !linkableOffers.contains(offer))
                .toList();
        incoming.retainFiles(copiedOffers);
        Set<String> verifiedNames = incoming.listVerifiedNames(copiedOffers);
        var requests = new ByteWriter();
        for (Offer offer : offers) {
            boolean isRequested = false;
            if (isNeeded.test(offer) && own != null && linkableOffers.contains(offer)) {
                incoming.linkFile(own.directory().resolve(offer.getName()));
            } else if (isNeeded.test(offer) && !verifiedNames.contains(offer.getName())) {
                isRequested = requestedOffers.add(offer);
            }
            requests.writeBoolean(isRequested);
        }
        stream.sendMessage(requests.toByteArray());
    }

    /** Verifies each file as soon as the manifest has arrived, which release 0.3.0 sends last. */
    void receiveFiles() throws IOException {
        long missingBytes = 0;
        for (Offer offer : requestedOffers) {
            missingBytes += incoming.countMissingBytes(offer.file());
        }
        Path directory = incoming.getDirectory();
        Manifest manifest = null;
        List<Offer> unverifiedOffers = new ArrayList<>();
        for (Offer offer; (offer = requestedOffers.poll()) != null; ) {
            // Other transfers and checkpoints use the disk meanwhile.
            requireSpace(missingBytes);
            missingBytes -= incoming.countMissingBytes(offer.file());
            offer.file().receiveContent(stream, directory.resolve(offer.getName()), pacer);
            unverifiedOffers.add(offer);
            try {
                manifest =
                        offer.getName().equals(Manifest.FILE_NAME) ? Manifest.readFrom(directory, partition) : manifest;
                if (manifest != null) {
                    Set<String> names =
                            unverifiedOffers.stream().map(Offer::getName).collect(Collectors.toSet());
                    FileVerifier.verifyContent(directory, manifest, names::contains, pacer);
                    incoming.markVerified(unverifiedOffers);
                    unverifiedOffers.clear();
                }
            } catch (DamagedStoreException cause) {
                stream.reportDamage(
                        requestedOffers.stream().anyMatch(next -> next.file().byteCount() > 0));
                throw new DamagedSourceException(cause);
            }
        }
        if (manifest == null) {
            throw new MalformedDataException("the sender has offered no manifest");
        }
    }

    /** Throws, and deletes the incoming files, unless {@code missingBytes} fit the disk beside its reserve. */
    void requireSpace(long missingBytes) throws IOException {
        Path directory = incoming.getDirectory();
        long usableBytes = Files.getFileStore(directory.resolveSibling(".")).getUsableSpace();
        if (missingBytes > Math.max(0, usableBytes - reserveBytes)) {
            incoming.deleteFiles();
            throw new InsufficientSpaceException(
                    "checkpoint needs %s more bytes, but %s has %s, of which %s are reserved"
                            .formatted(missingBytes, directory, usableBytes, reserveBytes));
        }
    }
}
