package com.nivaro.velocity.cli.preload;

import com.nivaro.velocity.client.internal.codec.AesCmac;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.RequestFlags;
import com.nivaro.velocity.protocol.hashing.HashAlgorithm;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.Transaction;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.Objects;
import java.util.UUID;

/** Encodes a workload's events as the append requests of {@code examples/payments.yaml}. Thread-safe. */
final class AppendEncoder {
    private static final int MERCHANT_HEADER = 3;
    private static final int AMOUNT_HEADER = 4;

    private final Workload workload;
    private final TransactionSource source;
    private final KeySpace keySpace;
    private final AesCmac cardHasher;
    private final int partitionCount;
    private final long startTime;

    record Append(int partition, ByteWriter body) {}

    /** The events follow each other at the workload's rate, and the last of {@code eventCount} precedes {@code endTime}. */
    AppendEncoder(NodeConfig config, Workload workload, long eventCount, long endTime) {
        this.workload = workload;
        source = new TransactionSource(workload);
        startTime = endTime - (long) (eventCount * 1000.0 / workload.getMeanRate());
        keySpace = new KeySpace(workload, startTime, workload.seed());
        partitionCount = config.layout().getPartitionCount();
        var key = Objects.requireNonNull(config.security().secret())
                .deriveHashKey(PaymentsSchema.STREAM, HashAlgorithm.AES_CMAC);
        cardHasher = new AesCmac(key);
    }

    long getTime(long index) {
        return startTime + (long) (index * 1000.0 / workload.getMeanRate());
    }

    String describeEvent(long index) {
        return "--key %s --event-id %s"
                .formatted(
                        keySpace.getCardNumber(source.createTransaction(index).card()), keySpace.getEventId(index));
    }

    Append encodeAppend(long index) {
        Transaction transaction = source.createTransaction(index);
        ByteWriter body = new ByteWriter().writeVarLong(0).writeByte(RequestFlags.HAS_TIME);
        PackedText.write(body, keySpace.getEventId(index));
        int keyOffset = body.getSize();
        PackedText.write(body, keySpace.getCardNumber(transaction.card()));
        UUID hash = cardHasher.computeHash(body.getArray(), keyOffset, body.getSize() - keyOffset);
        body.truncate(keyOffset);
        PackedText.writeUuid(body, hash);
        int partition =
                ClusterLayout.findPartition(body.getArray(), keyOffset, body.getSize() - keyOffset, partitionCount);
        long ageMillis = Math.floorMod(
                hash.getLeastSignificantBits() * index, workload.maxEventAge().toMillis() + 1);
        body.writeVarLong(getTime(index) - ageMillis).writeVarLong(MERCHANT_HEADER);
        PackedText.write(body, keySpace.getMerchantId(transaction.merchant()));
        return new Append(partition, body.writeVarLong(AMOUNT_HEADER).writeSignedVarLong(transaction.amount()));
    }
}
