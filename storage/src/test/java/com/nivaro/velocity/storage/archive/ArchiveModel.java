package com.nivaro.velocity.storage.archive;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.nivaro.velocity.storage.archive.ArchiveHeader.CutReference;
import com.nivaro.velocity.storage.archive.ArchiveHeader.Entries;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every interleaving of one charge's refunds, schema changes, followers, restores, acceptances and ends of an archive. It
 * uses the real {@link ArchiveClaims}. With faults, the target is also copied, or has a missing or damaged tail. No cluster ever stops, so each can return at any step. A refund is paid twice if two
 * different approvals are acknowledged, and the later was made without an operator's acceptance, by a restored cluster or as an archived decision.
 */
final class ArchiveModel {
    private static final long ARCHIVE_ID = 7;
    private static final int NO_APPROVAL = -1;

    /** A rule that the model leaves out. */
    enum Defect {
        NONE,
        ANSWER_BEFORE_ARCHIVE,
        UNCONDITIONAL_WRITE,
        CLAIM_AFTER_FOREIGN_FENCE,
        RESUME_FROM_ANY_CUT,
        RESUME_AFTER_ANY_OBJECT,
        RESUME_ANY_DECISION,
        RESUME_OVER_EARLIER_LOSS,
        USE_SCHEMA_BEFORE_ARCHIVE,
        RESTORE_FORGETS_ARCHIVE,
        COPY_KEEPS_PROOF,
        FOLLOW_A_COPY,
        REPORT_KEEPS_OLD_NONCE,
        END_KEEPS_NONCE;

        boolean needsFaults() {
            return compareTo(COPY_KEEPS_PROOF) >= 0;
        }
    }

    /** Whether a cluster may decide. {@code PROTECTED} waits for the archive's proof, and {@code BLOCKED} for the operator. */
    private enum Guard {
        OPEN,
        PROTECTED,
        RESUMED,
        BLOCKED
    }

    /** What a cut holds. {@code approval} indexes {@link State#approvals}, and {@code version} counts the changes of the schema.
     * An operator has accepted the loss of the approvals of the clusters before {@code acceptedIndex}. */
    private record Data(int version, int approval, boolean isArchived, Guard guard, int acceptedIndex) {}

    /** {@code header} is its last object, or null once another writer has followed. {@code stored} is a cut that it has yet to report. */
    private record Follower(
            @Nullable ArchiveHeader header, @Nullable Data stored) {}

    /** {@code heldVersion} is that of the last weakening of the schema that the archive lacks, or 0. */
    private record Cluster(
            Data data,
            int heldVersion,
            boolean hasArchive,
            long archiveId,
            long fence,
            boolean isAccepted,
            @Nullable Follower follower) {
        Cluster withData(int approval, boolean isArchived, Guard guard) {
            return new Cluster(
                    new Data(
                            data.version + (isArchived == data.isArchived ? 0 : 1),
                            approval,
                            isArchived,
                            guard,
                            data.acceptedIndex),
                    heldVersion,
                    hasArchive,
                    archiveId,
                    fence,
                    isAccepted,
                    follower);
        }

        Cluster withArchive(int newHeldVersion, boolean newHasArchive, @Nullable Follower newFollower) {
            return new Cluster(data, newHeldVersion, newHasArchive, archiveId, fence, isAccepted, newFollower);
        }
    }

    private record Approval(int clusterIndex, int acceptedIndex, boolean isGuaranteed, boolean isAcknowledged) {}

    /** A target that is not in use: the state of the archive at an earlier step, or the original of a copy that is in use. */
    private record Snapshot(ArchiveHeader newest, Map<Long, Data> cuts, List<Long> provenCuts, boolean isCopy) {}

    /** {@code provenCuts} are those whose nonces the target in use still has. */
    private record TargetFiles(
            List<Long> provenCuts, boolean isCopy, @Nullable Snapshot other, boolean hasFaultsLeft) {
        TargetFiles withProvenCuts(Stream<Long> cuts) {
            return new TargetFiles(cuts.toList(), isCopy, other, hasFaultsLeft);
        }

        TargetFiles retainProof(long cut) {
            return withProvenCuts(provenCuts.stream().filter(proven -> proven == cut));
        }
    }

    private record State(
            ArchiveHeader newest,
            Map<Long, Data> cuts,
            TargetFiles files,
            List<Cluster> clusters,
            List<Approval> approvals) {
        State withCluster(int index, Cluster cluster) {
            return new State(newest, cuts, files, replaceElement(clusters, index, _ -> cluster), approvals);
        }

        State withClaim(ArchiveHeader header) {
            return new State(header, cuts, files.retainProof(header.latestCut().sequence()), clusters, approvals);
        }

        State withFiles(TargetFiles newFiles) {
            return new State(newest, cuts, newFiles, clusters, approvals);
        }

        /** Stops every follower. */
        State withTarget(ArchiveHeader header, Map<Long, Data> newCuts, TargetFiles newFiles) {
            return new State(
                    header,
                    newCuts,
                    newFiles,
                    clusters.stream()
                            .map(cluster -> cluster.withArchive(cluster.heldVersion, cluster.hasArchive, null))
                            .toList(),
                    approvals);
        }

        /** Returns the newest header as {@link ArchiveLog#claimLog} passes it to a rule. */
        ArchiveHeader judgeNewest() {
            return files.provenCuts.contains(newest.latestCut().sequence()) ? newest : newest.toUnproven();
        }

        State withAcknowledgement(int approval) {
            return approval == NO_APPROVAL
                    ? this
                    : new State(
                            newest,
                            cuts,
                            files,
                            clusters,
                            replaceElement(
                                    approvals,
                                    approval,
                                    old -> new Approval(old.clusterIndex, old.acceptedIndex, old.isGuaranteed, true)));
        }

        State stopOvertakenFollowers() {
            return new State(
                    newest,
                    cuts,
                    files,
                    clusters.stream().map(this::stopIfOvertaken).toList(),
                    approvals);
        }

        private Cluster stopIfOvertaken(Cluster cluster) {
            Follower follower = cluster.follower;
            return follower == null || newest.equals(follower.header)
                    ? cluster
                    : cluster.withArchive(
                            cluster.heldVersion,
                            cluster.hasArchive,
                            follower.stored == null ? null : new Follower(null, follower.stored));
        }

        boolean paysTwice() {
            List<Approval> paid =
                    approvals.stream().filter(Approval::isAcknowledged).toList();
            return IntStream.range(0, paid.size())
                    .anyMatch(later -> paid.get(later).isGuaranteed
                            && paid.subList(0, later).stream()
                                    .anyMatch(earlier -> earlier.clusterIndex >= paid.get(later).acceptedIndex));
        }
    }

    private record Step(@Nullable Step previous, String action) {}

    /** {@code trace} is empty if no refund is paid twice. {@code resumedCount} counts the states after a payment without acceptance. */
    record Result(int stateCount, int resumedCount, List<String> trace) {}

    private final Defect defect;
    private final int maxObjectCount;
    private final int maxClusterCount;
    private final int maxVersion;
    private final boolean hasFaults;
    private final Map<SchemaWeakening, Boolean> isHeldByWeakening = new EnumMap<>(SchemaWeakening.class);

    ArchiveModel(Defect defect, int maxObjectCount, int maxClusterCount, int maxVersion, boolean hasFaults) {
        this.hasFaults = hasFaults;
        for (SchemaWeakening weakening : SchemaWeakening.values()) {
            isHeldByWeakening.put(weakening, weakening.isHeld() && defect != Defect.USE_SCHEMA_BEFORE_ARCHIVE);
        }
        this.defect = defect;
        this.maxObjectCount = maxObjectCount;
        this.maxClusterCount = maxClusterCount;
        this.maxVersion = maxVersion;
    }

    /** Starts from an archive with one cut, under either schema. */
    Result exploreStates() {
        // The hash codes of records of small numbers collide, so the keys are hashes of their text.
        Map<HashValue128, Step> steps = new HashMap<>();
        ArrayDeque<State> queue = new ArrayDeque<>();
        for (boolean isArchived : List.of(true, false)) {
            var data = new Data(0, NO_APPROVAL, isArchived, Guard.OPEN, 0);
            var header = new ArchiveHeader(1, 0, 0, ARCHIVE_ID, new CutReference(1, 0, true), createEntries(0, false));
            queue.add(new State(
                    header,
                    Map.of(1L, data),
                    new TargetFiles(List.of(1L), false, null, hasFaults),
                    List.of(new Cluster(data, 0, true, ARCHIVE_ID, 0, false, new Follower(header, null))),
                    List.of()));
            steps.put(hashState(queue.getLast()), new Step(null, "start with isArchived=" + isArchived));
        }
        int resumedCount = 0;
        while (!queue.isEmpty()) {
            State state = queue.remove();
            Step step = steps.get(hashState(state));
            if (state.paysTwice()) {
                List<String> trace = new ArrayList<>();
                for (Step earlier = step; earlier != null; earlier = earlier.previous) {
                    trace.addFirst(earlier.action);
                }
                return new Result(steps.size(), resumedCount, trace);
            }
            resumedCount += state.clusters.stream()
                            .anyMatch(cluster -> cluster.data.guard == Guard.RESUMED
                                    && cluster.data.approval != NO_APPROVAL
                                    && state.approvals.get(cluster.data.approval).isAcknowledged)
                    ? 1
                    : 0;
            BiConsumer<String, State> successors = (action, reached) -> {
                State next = defect == Defect.UNCONDITIONAL_WRITE ? reached : reached.stopOvertakenFollowers();
                if (next.newest.sequence() <= maxObjectCount
                        && next.clusters.stream()
                                        .mapToInt(cluster -> cluster.data.version)
                                        .sum()
                                <= maxVersion
                        && steps.putIfAbsent(hashState(next), new Step(step, action)) == null) {
                    queue.add(next);
                }
            };
            for (int index = 0; index < state.clusters.size(); index++) {
                String name = "cluster " + index + " ";
                addClusterSteps(state, index, (action, next) -> successors.accept(name + action, next));
                addFollowerSteps(
                        state, index, (action, next) -> successors.accept("follower of " + name + action, next));
            }
            addFaults(state, successors);
            if (state.clusters.size() < maxClusterCount) {
                state.cuts.keySet().forEach(cut -> successors.accept("restore cut " + cut, restoreCut(state, cut)));
            }
        }
        return new Result(steps.size(), resumedCount, List.of());
    }

    private void addClusterSteps(State state, int index, BiConsumer<String, State> successors) {
        Cluster cluster = state.clusters.get(index);
        Data data = cluster.data;
        boolean isAllowed = data.guard == Guard.OPEN
                || (data.guard == Guard.RESUMED && (data.isArchived || defect == Defect.RESUME_ANY_DECISION));
        if (data.approval == NO_APPROVAL && isAllowed && (data.isArchived || cluster.heldVersion == 0)) {
            // A cluster without this archive can have another, which acknowledges at any time.
            boolean isAnswered = !data.isArchived || !cluster.hasArchive || defect == Defect.ANSWER_BEFORE_ARCHIVE;
            boolean isRestored = data.guard != Guard.OPEN;
            // A cluster that has left the archive cannot be fenced by a later restore of it.
            boolean isGuaranteed = cluster.hasArchive
                    ? data.isArchived || isRestored
                    : isRestored && index == state.clusters.size() - 1;
            var approval = new Approval(index, data.acceptedIndex, !cluster.isAccepted && isGuaranteed, isAnswered);
            successors.accept(
                    "approves",
                    new State(
                                    state.newest,
                                    state.cuts,
                                    state.files,
                                    state.clusters,
                                    Stream.concat(state.approvals.stream(), Stream.of(approval))
                                            .toList())
                            .withCluster(index, cluster.withData(state.approvals.size(), data.isArchived, data.guard)));
        }
        Cluster changed = cluster.withData(data.approval, !data.isArchived, data.guard);
        isHeldByWeakening.forEach((weakening, isRefused) -> {
            boolean isHeld = cluster.hasArchive && (data.isArchived || cluster.heldVersion > 0) && isRefused;
            successors.accept(
                    "changes the schema: " + weakening,
                    state.withCluster(
                            index,
                            changed.withArchive(
                                    isHeld ? changed.data.version : 0, cluster.hasArchive, cluster.follower)));
        });
        if (data.guard != Guard.OPEN) {
            Data accepted = new Data(data.version, data.approval, data.isArchived, Guard.OPEN, index);
            successors.accept(
                    "is accepted",
                    state.withCluster(
                            index,
                            new Cluster(
                                    accepted,
                                    cluster.heldVersion,
                                    cluster.hasArchive,
                                    cluster.archiveId,
                                    cluster.fence,
                                    true,
                                    cluster.follower)));
        }
        if (cluster.hasArchive) {
            ArchiveHeader end = tryClaim(
                    state,
                    () -> ArchiveClaims.createEnd(state.judgeNewest(), isCopy(state), describeCluster(index, cluster)));
            if (end != null) {
                successors.accept(
                        "unfollows",
                        state.withClaim(end)
                                .withFiles(
                                        defect == Defect.END_KEEPS_NONCE
                                                ? state.files
                                                : state.files.withProvenCuts(Stream.empty()))
                                .withCluster(index, cluster.withArchive(0, false, cluster.follower)));
            }
        }
    }

    private void addFollowerSteps(State state, int index, BiConsumer<String, State> successors) {
        Cluster cluster = state.clusters.get(index);
        ArchiveClaims.Cluster description = defect == Defect.CLAIM_AFTER_FOREIGN_FENCE
                ? new ArchiveClaims.Cluster(new UUID(0, index), ARCHIVE_ID, true, state.newest.sequence())
                : describeCluster(index, cluster);
        ArchiveHeader claim = tryClaim(
                state,
                () -> ArchiveClaims.createFollowerClaim(state.judgeNewest(), isCopy(state), description, List.of()));
        // A restart of the newest writer changes nothing but the sequence number.
        if (claim != null && (cluster.follower == null || !state.newest.equals(cluster.follower.header))) {
            Data data = cluster.data;
            boolean resumes = ((Entries) claim.body()).resumesDecisions() && data.guard == Guard.PROTECTED;
            Data claimed = resumes
                    ? new Data(data.version, data.approval, data.isArchived, Guard.RESUMED, data.acceptedIndex)
                    : data;
            successors.accept(
                    "claims",
                    adoptTarget(state.withClaim(claim))
                            .withCluster(
                                    index,
                                    new Cluster(
                                            claimed,
                                            cluster.heldVersion,
                                            true,
                                            claim.archiveId(),
                                            cluster.fence,
                                            cluster.isAccepted,
                                            new Follower(claim, null))));
        }
        Follower follower = cluster.follower;
        if (follower == null) {
            return;
        }
        // Reading and storing are one step, because the cluster's steps between them could as well follow.
        boolean hasNewData = !state.newest.latestCut().isComplete()
                || !cluster.data.equals(state.cuts.get(state.newest.latestCut().sequence()));
        if (state.newest.equals(follower.header) && hasNewData) {
            long sequence = state.newest.sequence() + 1;
            var header = new ArchiveHeader(
                    sequence, 0, 0, state.newest.archiveId(), new CutReference(sequence, 0, true), state.newest.body());
            // The first cut stands for all that are not the latest.
            Map<Long, Data> cuts = new TreeMap<>(Map.of(1L, state.cuts.get(1L), sequence, cluster.data));
            TargetFiles files = state.files.withProvenCuts(Stream.concat(
                    state.files.retainProof(state.newest.latestCut().sequence()).provenCuts.stream(),
                    Stream.of(sequence)));
            successors.accept(
                    "stores",
                    setFollower(
                            new State(header, cuts, files, state.clusters, state.approvals),
                            index,
                            new Follower(header, cluster.data)));
        } else if (defect == Defect.UNCONDITIONAL_WRITE) {
            successors.accept(
                    "stores beside the log", setFollower(state, index, new Follower(follower.header, cluster.data)));
        }
        if (follower.stored != null && cluster.hasArchive) {
            int heldVersion = follower.stored.version >= cluster.heldVersion ? 0 : cluster.heldVersion;
            successors.accept(
                    "reports",
                    state.withAcknowledgement(follower.stored.approval)
                            // An overtaking claim has replaced the nonce already.
                            .withFiles(
                                    defect == Defect.REPORT_KEEPS_OLD_NONCE || follower.header == null
                                            ? state.files
                                            : state.files.retainProof(
                                                    follower.header.latestCut().sequence()))
                            .withCluster(
                                    index,
                                    cluster.withArchive(heldVersion, true, new Follower(follower.header, null))));
        }
    }

    /** Nothing protects a cluster from the loss of a fence, or from the original of a copy that is restored, so these faults precede the restores. */
    private void addFaults(State state, BiConsumer<String, State> successors) {
        TargetFiles files = state.files;
        Snapshot other = files.other;
        if (!files.hasFaultsLeft) {
            return;
        }
        if (other == null) {
            var copy = new Snapshot(
                    state.newest, state.cuts, defect == Defect.COPY_KEEPS_PROOF ? files.provenCuts : List.of(), true);
            successors.accept(
                    "the target is copied", state.withFiles(new TargetFiles(files.provenCuts, false, copy, true)));
            return;
        }
        var current = new Snapshot(state.newest, state.cuts, files.provenCuts, files.isCopy);
        successors.accept(
                "the other target is used",
                state.withTarget(
                        other.newest, other.cuts, new TargetFiles(other.provenCuts, other.isCopy, current, true)));
        if (!files.isCopy && other.isCopy && other.newest.sequence() < state.newest.sequence()) {
            var remaining = new TargetFiles(files.provenCuts, false, null, false)
                    .retainProof(other.newest.latestCut().sequence());
            successors.accept(
                    "the objects since the copy are missing", state.withTarget(other.newest, other.cuts, remaining));
            successors.accept(
                    "the objects since the copy are damaged",
                    state.withTarget(other.newest.skipDamagedObjects(state.newest.sequence()), other.cuts, remaining));
        }
    }

    private boolean isCopy(State state) {
        return state.files.isCopy && defect != Defect.FOLLOW_A_COPY;
    }

    private static State adoptTarget(State state) {
        TargetFiles files = state.files;
        return state.withFiles(new TargetFiles(files.provenCuts, false, files.other, files.hasFaultsLeft));
    }

    private State restoreCut(State state, long cut) {
        ArchiveHeader newest = state.judgeNewest();
        ArchiveHeader seen = defect == Defect.RESUME_AFTER_ANY_OBJECT
                ? new ArchiveHeader(
                        newest.sequence(),
                        0,
                        0,
                        ARCHIVE_ID,
                        new CutReference(newest.latestCut().sequence(), 0, true),
                        newest.body())
                : newest;
        boolean isLatest = cut == newest.latestCut().sequence() || defect == Defect.RESUME_FROM_ANY_CUT;
        ArchiveHeader fence = tryClaim(state, () -> ArchiveClaims.createFence(seen, "cut-" + cut, isLatest));
        Data data = state.cuts.get(cut);
        boolean hasEarlierLoss = (data.guard == Guard.PROTECTED || data.guard == Guard.BLOCKED)
                && defect != Defect.RESUME_OVER_EARLIER_LOSS;
        boolean isProtected = (data.isArchived || defect == Defect.RESUME_ANY_DECISION) && !hasEarlierLoss;
        var restored = new Cluster(
                new Data(
                        0,
                        data.approval,
                        data.isArchived,
                        isProtected ? Guard.PROTECTED : Guard.BLOCKED,
                        data.acceptedIndex),
                0,
                defect != Defect.RESTORE_FORGETS_ARCHIVE,
                fence.archiveId(),
                fence.sequence(),
                false,
                null);
        // The restored feed shows every outcome of the cut.
        return new State(
                        fence,
                        state.cuts,
                        new TargetFiles(state.withClaim(fence).files.provenCuts, false, null, false),
                        Stream.concat(state.clusters.stream(), Stream.of(restored))
                                .toList(),
                        state.approvals)
                .withAcknowledgement(data.approval);
    }

    /** Returns the newest header after the claim, or null if it is refused. */
    private static @Nullable ArchiveHeader tryClaim(State state, Supplier<ArchiveLog.@Nullable Claim> rule) {
        try {
            ArchiveLog.Claim claim = rule.get();
            return claim == null
                    ? state.newest
                    : new ArchiveHeader(
                            state.newest.sequence() + 1,
                            0,
                            0,
                            state.newest.archiveId() + (claim.hasNewArchiveId() ? 1 : 0),
                            claim.latestCut(),
                            claim.body());
        } catch (IllegalStateException _) {
            return null;
        }
    }

    private static HashValue128 hashState(State state) {
        return Hashing.xxh3_128().hashBytesTo128Bits(state.toString().getBytes(StandardCharsets.ISO_8859_1));
    }

    private static State setFollower(State state, int index, Follower follower) {
        Cluster cluster = state.clusters.get(index);
        return state.withCluster(index, cluster.withArchive(cluster.heldVersion, cluster.hasArchive, follower));
    }

    private static ArchiveClaims.Cluster describeCluster(int index, Cluster cluster) {
        return new ArchiveClaims.Cluster(
                new UUID(0, index), cluster.hasArchive ? cluster.archiveId : 0, cluster.hasArchive, cluster.fence);
    }

    private static Entries createEntries(int index, boolean resumesDecisions) {
        return new Entries(new UUID(0, index), resumesDecisions, List.of(), null, null);
    }

    private static <T> List<T> replaceElement(List<T> elements, int index, UnaryOperator<T> change) {
        List<T> copy = new ArrayList<>(elements);
        copy.set(index, change.apply(copy.get(index)));
        return copy;
    }
}
