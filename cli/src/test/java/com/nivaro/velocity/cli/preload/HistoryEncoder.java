package com.nivaro.velocity.cli.preload;

import com.nivaro.velocity.cli.preload.AppendEncoder.Append;
import com.nivaro.velocity.client.internal.codec.AesCmac;
import com.nivaro.velocity.processor.definition.FieldDefinition;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.processor.format.FieldValues;
import com.nivaro.velocity.protocol.ClusterLayout;
import com.nivaro.velocity.protocol.PackedText;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import com.nivaro.velocity.protocol.frame.AppendBody;
import com.nivaro.velocity.server.config.NodeConfig;
import com.nivaro.velocity.testkit.scorer.ScorerCall;
import com.nivaro.velocity.testkit.workload.KeySpace;
import com.nivaro.velocity.testkit.workload.PaymentsSchema;
import com.nivaro.velocity.testkit.workload.TransactionSource;
import com.nivaro.velocity.testkit.workload.Workload;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Encodes the events of a scorer's {@code history_duration} as append requests of the cluster's schema. Thread-safe. */
final class HistoryEncoder {
    private final StreamDefinition stream;
    private final TransactionSource source;
    private final ScorerCall call;
    private final AesCmac hasher;
    private final int partitionCount;
    private final long startTime;
    private final double intervalMillis;

    HistoryEncoder(NodeConfig config, Workload workload, long endTime) {
        stream = config.schema().getStreams().stream()
                .filter(candidate -> candidate.name().equals(PaymentsSchema.STREAM))
                .findFirst()
                .orElseThrow();
        source = new TransactionSource(workload);
        call = new ScorerCall(
                workload,
                new KeySpace(workload, endTime, workload.seed()),
                config.schema().getSource().text());
        hasher = new AesCmac(Objects.requireNonNull(config.security().secret())
                .deriveHashKey(stream.name(), stream.hashAlgorithm()));
        partitionCount = config.layout().getPartitionCount();
        startTime = endTime - workload.historyDuration().toMillis();
        intervalMillis = (double) workload.historyDuration().toMillis() / (double) workload.getHistoryCount();
    }

    /** Every event has the same id, because none is stored or looked up. */
    Append encodeAppend(long index) {
        long time = startTime + (long) ((double) index * intervalMillis);
        Map<String, Object> values = call.listFields(source.createTransaction(index), time);
        FieldDefinition keyField = stream.getPrimaryKey().field();
        ByteWriter body = AppendBody.beginBody(new ByteWriter(128), stream.id(), time, false, false);
        PackedText.write(body, "0");
        int keyOffset = body.getSize();
        writeText(keyField, (String) values.get(keyField.name()), body);
        int partition =
                ClusterLayout.findPartition(body.getArray(), keyOffset, body.getSize() - keyOffset, partitionCount);
        AppendBody.writeTime(body, time);
        for (FieldDefinition field : stream.fields()) {
            Object value = field.id() == keyField.id() ? null : values.get(field.name());
            if (value != null) {
                FieldValues.writeHeader(field, body);
                if (value instanceof Long number) {
                    body.writeSignedVarLong(number);
                } else {
                    writeText(field, (String) value, body);
                }
            }
        }
        return new Append(partition, body);
    }

    private void writeText(FieldDefinition field, String text, ByteWriter body) {
        int offset = body.getSize();
        PackedText.write(body, text);
        if (field.sensitive()) {
            UUID hash = hasher.computeHash(body.getArray(), offset, body.getSize() - offset);
            body.truncate(offset);
            PackedText.writeUuid(body, hash);
        }
    }
}
