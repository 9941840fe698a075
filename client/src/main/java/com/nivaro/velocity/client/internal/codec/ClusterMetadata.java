package com.nivaro.velocity.client.internal.codec;

import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.ErrorCode;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.Position;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.VelocityException;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.FrameType;
import com.nivaro.velocity.protocol.frame.UnroutedRequest;
import com.nivaro.velocity.protocol.frame.Welcome;
import com.nivaro.velocity.protocol.hashing.StreamHashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** What callers need to encode requests: the layout, the schema and the offsets of their own writes. Thread-safe. */
public final class ClusterMetadata {
    private volatile ClusterLayout layout;
    private volatile SchemaDescriptor schema;

    /** Changes before {@link #streams}, and {@link #schema} after it, so it covers every encoded request. */
    private volatile SchemaDescriptor encodingSchema;

    private volatile Map<String, StreamCodec> streams = Map.of();

    private final Map<String, ValueHasher> hashersByStream = new ConcurrentHashMap<>();

    /** Stays false in a client that has the hash keys, whose requests then need no examination. */
    private volatile boolean encodesClearValues;

    private final WrittenOffsets writtenOffsets;

    public ClusterMetadata(ClusterLayout layout, SchemaDescriptor schema, boolean readYourWrites) {
        this(layout, schema, new WrittenOffsets(layout.getPartitionCount(), readYourWrites));
    }

    private ClusterMetadata(ClusterLayout layout, SchemaDescriptor schema, WrittenOffsets writtenOffsets) {
        this.layout = layout;
        this.schema = schema;
        encodingSchema = schema;
        this.writtenOffsets = writtenOffsets;
        updateStreams(schema);
    }

    /**
     * Adopts what a compatible node says about the schema and its hashes. Called on the I/O thread.
     *
     * @return this object, or one that replaces it because accepted data loss has taken ids that this one encodes
     */
    public ClusterMetadata updateSchema(SchemaDescriptor newSchema, List<StreamHashing> hashings) {
        boolean isNewer = newSchema.getWireVersion() > schema.getWireVersion();
        if (isNewer && !newSchema.keepsIdsOf(schema)) {
            return new ClusterMetadata(layout, newSchema, writtenOffsets).updateSchema(newSchema, hashings);
        }
        // The aggregates that are hashes can change within a version.
        boolean isLatest = newSchema.getWireVersion() >= schema.getWireVersion();
        hashings.forEach(hashing -> getHasher(hashing.stream()).updateHashing(hashing, isLatest));
        // Upgraded nodes add members to the trailer of the same version.
        if (isNewer || (isLatest && newSchema.hasSameEncoding(schema))) {
            updateStreams(newSchema);
            schema = newSchema;
        }
        return this;
    }

    private void updateStreams(SchemaDescriptor newSchema) {
        encodingSchema = newSchema;
        Map<String, StreamCodec> codecs = new LinkedHashMap<>(streams);
        for (SchemaDescriptor.Stream stream : newSchema.streams()) {
            codecs.computeIfAbsent(
                            stream.name().intern(), name -> new StreamCodec(codecs.size(), stream, getHasher(name)))
                    .setDescriptor(stream);
        }
        streams = codecs;
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    /** Called on the I/O thread. */
    public void setLayout(ClusterLayout newLayout) {
        layout = newLayout;
    }

    public UUID getClusterId() {
        return layout.getClusterId();
    }

    public SchemaDescriptor getSchema() {
        return schema;
    }

    public StreamCodec getStream(String name) {
        StreamCodec stream = streams.get(name);
        if (stream == null) {
            throw new VelocityException(
                    ErrorCode.UNKNOWN_STREAM,
                    "unknown stream '%s'; the schema has %s".formatted(name, NameLists.formatNames(streams.keySet())));
        }
        return stream;
    }

    /** Returns whether {@code other} is newer, or else gives none of its ids another meaning than they have here. */
    public boolean isCompatible(SchemaDescriptor other) {
        return other.getWireVersion() == schema.getWireVersion()
                ? other.hasSameEncoding(schema)
                : other.getWireVersion() > schema.getWireVersion() || schema.keepsIdsOf(other);
    }

    public ValueHasher getHasher(String streamName) {
        return hashersByStream.computeIfAbsent(
                streamName, name -> new ValueHasher(name, () -> encodesClearValues = true));
    }

    /** Returns whether a request's body has a sensitive value that only a node can hash. */
    public boolean hasClearValue(FrameType type, ByteWriter body) {
        if (!encodesClearValues || type.getTarget() != FrameType.Target.KEY) {
            return false;
        }
        List<String> clearValues = new ArrayList<>(1);
        new UnroutedRequest(
                type, new ByteReader(body.getArray(), 0, body.getSize()), encodingSchema, (stream, value) -> {
                    clearValues.add(value);
                    return value;
                });
        return !clearValues.isEmpty();
    }

    /** Writes a validated key and returns its partition. */
    public int writePartitionKey(ByteWriter body, String name, String value) {
        int offset = body.getSize();
        FieldCodec.writeKey(body, name, value);
        return findPartition(body, offset);
    }

    /** Writes the value of a key of {@code stream}, and returns its partition. That of a local key is the primary key's. */
    public int writeKeyValue(ByteWriter body, StreamCodec stream, int keyIndex, String value) {
        int offset = body.getSize();
        stream.writeKeyValue(body, keyIndex, value);
        int end = stream.isSecondaryKey(keyIndex) ? body.getSize() : PackedText.findEnd(body.getArray(), offset);
        return ClusterLayout.findPartition(body.getArray(), offset, end - offset, layout.getPartitionCount());
    }

    /** Returns the partition of the key from {@code keyOffset} to the end of {@code body}. */
    public int findPartition(ByteWriter body, int keyOffset) {
        return ClusterLayout.findPartition(
                body.getArray(), keyOffset, body.getSize() - keyOffset, layout.getPartitionCount());
    }

    /** Called on the I/O thread, before the write's future completes. */
    public void recordWrite(Position position) {
        writtenOffsets.recordWrite(position);
    }

    public WrittenOffsets getWrittenOffsets() {
        return writtenOffsets;
    }

    /** Throws unless the sender of {@code welcome} interprets requests as they are encoded here. */
    public void requireCompatible(Welcome welcome, int expectedNodeId) {
        ClusterLayout other = welcome.layout();
        if (welcome.nodeId() != expectedNodeId || !other.getClusterId().equals(getClusterId())) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "found node %s of cluster %s, expected node %s of cluster %s"
                            .formatted(welcome.nodeId(), other.getClusterId(), expectedNodeId, getClusterId()));
        }
        if (other.getPartitionCount() != layout.getPartitionCount() || !isCompatible(welcome.schema())) {
            throw new VelocityException(
                    ErrorCode.INCOMPATIBLE,
                    "the schema or layout of node %s differs from the one that this client started with"
                            .formatted(expectedNodeId));
        }
    }
}
