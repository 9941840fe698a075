package com.nivaro.velocity.offline.parquet;

import com.nivaro.velocity.ingest.EventFormat;
import com.nivaro.velocity.ingest.file.TypedTable;
import dev.hardwood.reader.ColumnReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.LongFunction;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Converts the stored values of a column to the cells of a {@link TypedTable}, by the column's logical type. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps an array.
final class ParquetValues {
    /** Returns the values of a reader's current batch by index. The library allocates new arrays for each batch. */
    interface Converter {
        IntFunction<Object> openBatch(ColumnReader reader);
    }

    private ParquetValues() {}

    /** Throws {@link IllegalArgumentException} if no field can have the type of the scalar column {@code name}. */
    static Converter createConverter(String name, SchemaElement element) {
        Type storedType = Objects.requireNonNull(element.getType());
        LogicalType type = findLogicalType(element);
        Converter converter = type == null && !element.isSetConverted_type()
                ? createPlainConverter(name, storedType)
                : type == null ? null : findAnnotatedConverter(name, storedType, type);
        if (converter == null) {
            throw new IllegalArgumentException(
                    "column %s has the Parquet type %s; it must be a string, a number, a boolean, a date or a timestamp"
                            .formatted(
                                    name,
                                    type == null
                                            ? element.getConverted_type()
                                            : Objects.toString(type.getSetField(), "of a newer version")));
        }
        return converter;
    }

    /** Some producers write only the older annotation. */
    private static @Nullable LogicalType findLogicalType(SchemaElement element) {
        ConvertedType older = element.getConverted_type();
        if (element.isSetLogicalType() || older == null) {
            return element.getLogicalType();
        }
        return switch (older) {
            case UTF8, ENUM, JSON -> LogicalType.STRING(new StringType());
            case DECIMAL -> LogicalType.DECIMAL(new DecimalType(element.getScale(), element.getPrecision()));
            case DATE -> LogicalType.DATE(new DateType());
            case TIMESTAMP_MILLIS ->
                LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MILLIS(new MilliSeconds())));
            case TIMESTAMP_MICROS ->
                LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MICROS(new MicroSeconds())));
            case INT_8, INT_16, INT_32, INT_64 -> LogicalType.INTEGER(new IntType((byte) Long.SIZE, true));
            case UINT_8, UINT_16, UINT_32, UINT_64 -> LogicalType.INTEGER(new IntType((byte) Long.SIZE, false));
            default -> null;
        };
    }

    private static Converter createPlainConverter(String name, Type storedType) {
        return switch (storedType) {
            case INT32, INT64 -> convertIntegers(storedType, Long::valueOf);
            case INT96 -> convertBytes(ParquetValues::readInt96);
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> convertBytes(bytes -> decodeText(name, bytes));
            case BOOLEAN ->
                reader -> {
                    boolean[] flags = reader.getBooleans();
                    return index -> flags[index];
                };
            case FLOAT ->
                reader -> {
                    float[] numbers = reader.getFloats();
                    return index -> numbers[index];
                };
            case DOUBLE ->
                reader -> {
                    double[] numbers = reader.getDoubles();
                    return index -> numbers[index];
                };
        };
    }

    private static @Nullable Converter findAnnotatedConverter(String name, Type storedType, LogicalType type) {
        return switch (type.getSetField()) {
            // UNKNOWN is the type of a column that has only nulls.
            case STRING, ENUM, JSON, UNKNOWN -> createPlainConverter(name, storedType);
            case INTEGER ->
                type.getINTEGER().isIsSigned()
                        ? createPlainConverter(name, storedType)
                        : convertIntegers(
                                storedType,
                                storedType == Type.INT32
                                        ? number -> Integer.toUnsignedLong((int) number)
                                        : ParquetValues::readUnsigned);
            case DECIMAL -> {
                int scale = type.getDECIMAL().getScale();
                yield storedType == Type.INT32 || storedType == Type.INT64
                        ? convertIntegers(storedType, number -> BigDecimal.valueOf(number, scale))
                        : convertBytes(bytes -> new BigDecimal(
                                new BigInteger(bytes.array(), bytes.position(), bytes.remaining()), scale));
            }
            case DATE -> convertIntegers(storedType, LocalDate::ofEpochDay);
            case TIMESTAMP -> convertIntegers(storedType, number -> readTimestamp(name, type.getTIMESTAMP(), number));
            case UUID -> convertBytes(bytes -> new UUID(bytes.getLong(), bytes.getLong()).toString());
            case null, default -> null;
        };
    }

    private static Converter convertIntegers(Type storedType, LongFunction<Object> convert) {
        return reader -> {
            IntToLongFunction numbers;
            if (storedType == Type.INT32) {
                int[] values = reader.getInts();
                numbers = index -> values[index];
            } else {
                long[] values = reader.getLongs();
                numbers = index -> values[index];
            }
            return index -> convert.apply(numbers.applyAsLong(index));
        };
    }

    private static Converter convertBytes(Function<ByteBuffer, Object> convert) {
        return reader -> {
            byte[] bytes = reader.getBinaryValues();
            int[] offsets = reader.getBinaryOffsets();
            return index -> convert.apply(ByteBuffer.wrap(bytes, offsets[index], offsets[index + 1] - offsets[index]));
        };
    }

    private static Object readUnsigned(long number) {
        return number >= 0 ? (Object) number : new BigDecimal(Long.toUnsignedString(number));
    }

    private static Object readTimestamp(String name, TimestampType type, long number) {
        TimeUnit unit = Objects.requireNonNull(type.getUnit());
        try {
            Instant time = Instant.EPOCH.plus(
                    number,
                    unit.isSetMILLIS() ? ChronoUnit.MILLIS : unit.isSetMICROS() ? ChronoUnit.MICROS : ChronoUnit.NANOS);
            return type.isIsAdjustedToUTC() ? time : LocalDateTime.ofInstant(time, ZoneOffset.UTC);
        } catch (DateTimeException _) {
            throw EventFormat.createInputError(name + " is outside the range of a timestamp");
        }
    }

    /** The nanoseconds of the day precede the Julian day. */
    private static Instant readInt96(ByteBuffer bytes) {
        long nanos = bytes.order(ByteOrder.LITTLE_ENDIAN).getLong();
        return LocalDate.EPOCH
                .with(JulianFields.JULIAN_DAY, bytes.getInt())
                .atStartOfDay(ZoneOffset.UTC)
                .toInstant()
                .plusNanos(nanos);
    }

    private static String decodeText(String name, ByteBuffer bytes) {
        var text = new String(bytes.array(), bytes.position(), bytes.remaining(), StandardCharsets.UTF_8);
        if (text.indexOf(0xfffd) >= 0) {
            byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
            if (!Arrays.equals(encoded, 0, encoded.length, bytes.array(), bytes.position(), bytes.limit())) {
                throw EventFormat.createInputError(
                        name + " is not valid UTF-8; write a binary value as text, such as in hexadecimal");
            }
        }
        return text;
    }
}
