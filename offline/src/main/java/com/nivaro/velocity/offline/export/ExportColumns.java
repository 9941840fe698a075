package com.nivaro.velocity.offline.export;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.offline.table.Column;
import com.nivaro.velocity.offline.table.FieldColumns;
import com.nivaro.velocity.offline.table.Row;
import com.nivaro.velocity.processor.definition.StreamDefinition;
import com.nivaro.velocity.protocol.SchemaDescriptor;
import com.nivaro.velocity.protocol.codec.ByteReader;
import com.nivaro.velocity.protocol.frame.DecisionRequestBody;
import com.nivaro.velocity.protocol.frame.EncodedOutcome;
import com.nivaro.velocity.protocol.frame.HistoryPage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The columns of an export, and how a record of a {@link HistoryPage} fills them. No field starts with an underscore, so
 * the other columns do. Immutable.
 */
public final class ExportColumns {
    public static final String KIND = "_kind";
    public static final String EVENT_KIND = "event";
    public static final String DECISION_KIND = "decision";
    public static final String LOG_TIME = "_log_time";
    public static final String DECISION = "_decision";
    public static final String OUTCOME = "_outcome";
    public static final String APPROVED = "approved";
    public static final String DECLINED = "declined";
    public static final String REASON = "_reason";
    public static final String IDEMPOTENCY_KEY = "_idempotency_key";
    public static final String REJECTED = "_rejected";
    public static final String STATE_PREFIX = "_state__";
    public static final String NONDEFAULT_STATE = "_nondefault_state";
    public static final String NEW_PREFIX = "_new__";
    public static final String PARTITION = "_partition";
    public static final String OFFSET = "_offset";

    private static final byte[] NO_PREFIX = {};

    private final SchemaDescriptor.Stream stream;
    private final List<Column> columns = new ArrayList<>();
    private final int kindColumn;
    private final int idColumn;
    private final int timeColumn;
    private final FieldColumns fields;
    private final int partitionColumn;
    private final int offsetColumn;
    private final int logTimeColumn;
    private final int decisionColumn;
    private final int outcomeColumn;
    private final int reasonColumn;
    private final int rejectedColumn;
    private final int decisionIdColumn;
    private final int idempotencyKeyColumn;
    private final List<FieldColumns> parametersByDecision = new ArrayList<>();
    private final FieldColumns newValues;
    private final FieldColumns state;
    private final StateColumns earlierState;

    /**
     * @param definition that of {@code stream}
     * @param hashPrefix precedes each sensitive value
     * @param fromTime that of {@code --from}, or 0
     * @param includesColumn selects by name among the columns that a later version of the schema can add
     */
    public ExportColumns(
            SchemaDescriptor.Stream stream,
            StreamDefinition definition,
            String hashPrefix,
            long fromTime,
            Predicate<String> includesColumn) {
        this.stream = stream;
        Function<String, Predicate<SchemaDescriptor.Field>> hasColumn =
                prefix -> field -> includesColumn.test(prefix + field.name());
        kindColumn = Column.addColumn(columns, KIND, Column.Type.STRING, false);
        idColumn = Column.addColumn(columns, "id", Column.Type.STRING, true);
        timeColumn = Column.addColumn(columns, "time", Column.Type.TIMESTAMP, true);
        fields = new FieldColumns(
                columns,
                stream.fields(),
                hasColumn.apply(""),
                field -> EventFormat.isKeyField(stream, field),
                "",
                hashPrefix);
        partitionColumn = Column.addColumn(columns, PARTITION, Column.Type.INT, false);
        offsetColumn = Column.addColumn(columns, OFFSET, Column.Type.INT, true);
        logTimeColumn = Column.addColumn(columns, LOG_TIME, Column.Type.TIMESTAMP, true);
        decisionColumn = Column.addColumn(columns, DECISION, Column.Type.STRING, false);
        outcomeColumn = Column.addColumn(columns, OUTCOME, Column.Type.STRING, false);
        reasonColumn = Column.addColumn(columns, REASON, Column.Type.STRING, false);
        rejectedColumn = Column.addColumn(columns, REJECTED, Column.Type.BOOL, false);
        decisionIdColumn = Column.addColumn(columns, "_decision_id", Column.Type.STRING, true);
        idempotencyKeyColumn = Column.addColumn(columns, IDEMPOTENCY_KEY, Column.Type.STRING, true);
        for (SchemaDescriptor.Decision decision : stream.decisions()) {
            parametersByDecision.add(new FieldColumns(
                    columns,
                    decision.parameters(),
                    hasColumn.apply(formatParameterPrefix(decision.name())),
                    _ -> false,
                    formatParameterPrefix(decision.name()),
                    hashPrefix));
        }
        newValues = new FieldColumns(
                columns,
                stream.fields(),
                hasColumn.apply(NEW_PREFIX).and(SchemaDescriptor.Field::mutable),
                _ -> false,
                NEW_PREFIX,
                hashPrefix);
        state = new FieldColumns(
                columns, stream.stateFields(), hasColumn.apply(STATE_PREFIX), _ -> false, STATE_PREFIX, hashPrefix);
        earlierState = new StateColumns(columns, definition, fromTime, includesColumn);
    }

    public static String formatParameterPrefix(String decisionName) {
        return "_params__" + decisionName + "__";
    }

    public List<Column> getColumns() {
        return List.copyOf(columns);
    }

    /** Consumes a record after its length. */
    void fillRow(int partition, ByteReader record, Row row) {
        row.clearValues();
        row.setNumber(partitionColumn, partition);
        row.setNumber(offsetColumn, record.readVarLong());
        row.setNumber(logTimeColumn, record.readVarLong());
        int flags = record.readByte();
        boolean isEvent = (flags & HistoryPage.FLAG_EVENT) != 0;
        row.setText(kindColumn, isEvent ? EVENT_KIND : DECISION_KIND);
        if (isEvent) {
            row.setPackedText(idColumn, NO_PREFIX, record);
            fields.setText(stream.keys().getFirst().fieldId(), record, row);
            row.setNumber(timeColumn, record.readVarLong());
            fields.setValues(record.readFrame(new ByteReader()), row);
            row.setNumber(rejectedColumn, (flags & HistoryPage.FLAG_REJECTED) == 0 ? 0 : 1);
        }
        if ((flags & HistoryPage.FLAG_OUTCOME) != 0) {
            EncodedOutcome outcome = EncodedOutcome.read(record, partition);
            setOutcome(outcome, row);
            if (!isEvent) {
                setTarget(outcome.request(), row);
            }
        }
    }

    private void setOutcome(EncodedOutcome outcome, Row row) {
        DecisionRequestBody request = outcome.request();
        row.setText(
                decisionColumn, stream.decisions().get(request.decisionIndex()).name());
        row.setText(outcomeColumn, outcome.isApproved() ? APPROVED : DECLINED);
        if (!outcome.isApproved()) {
            row.setText(reasonColumn, outcome.reason());
        }
        row.setText(decisionIdColumn, outcome.decisionId().toString());
        parametersByDecision.get(request.decisionIndex()).setValues(request.openAt(request.parametersOffset()), row);
        newValues.setValues(outcome.eventValues(), row);
        ByteReader values = outcome.state();
        earlierState.setValues(new ByteReader(values.getArray(), values.getOffset(), values.getRemaining()), row);
        state.setValues(values, row);
    }

    /** A decision has the id of its event, and the fields of its key. */
    private void setTarget(DecisionRequestBody request, Row row) {
        row.setPackedText(idempotencyKeyColumn, NO_PREFIX, request.openAt(request.idempotencyKeyOffset()));
        List<Integer> fieldIds = stream.keys()
                .get(stream.decisions().get(request.decisionIndex()).keyIndex())
                .fieldIds();
        fields.setText(fieldIds.getFirst(), request.openAt(request.keyOffset()), row);
        ByteReader localFields = request.openAt(request.localFieldsOffset());
        for (int index = 1; index <= request.getLocalFieldCount(); index++) {
            fields.setText(fieldIds.get(index), localFields, row);
        }
        if (request.hasEvent()) {
            row.setPackedText(idColumn, NO_PREFIX, request.openAt(request.eventIdOffset()));
        }
    }
}
