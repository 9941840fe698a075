package com.nivaro.velocity.offline.table;

import com.github.luben.zstd.Zstd;
import com.nivaro.velocity.protocol.codec.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Compresses and collects the pages of one column of a row group. */
final class ParquetPages implements PageWriter {
    private static final int COMPRESSION_LEVEL = 1;

    private final ByteArrayOutputStream dictionaryPage = new ByteArrayOutputStream();
    private final ByteArrayOutputStream dataPages = new ByteArrayOutputStream();
    private final Set<org.apache.parquet.format.Encoding> encodings =
            EnumSet.noneOf(org.apache.parquet.format.Encoding.class);
    private @Nullable Statistics<?> totals;
    private long valueCount;
    private long uncompressedBytes;

    /** Appends the pages to {@code content}, and returns their metadata with offsets in it. */
    ColumnMetaData writeColumnChunk(Column column, Type type, ByteWriter content) {
        var metadata = new ColumnMetaData(
                type,
                List.copyOf(encodings),
                List.of(column.name()),
                CompressionCodec.ZSTD,
                valueCount,
                uncompressedBytes,
                getMemSize(),
                (long) content.getSize() + dictionaryPage.size());
        if (dictionaryPage.size() > 0) {
            metadata.setDictionary_page_offset(content.getSize());
        }
        // Readers skip row groups by the range of their times.
        if (column.type() == Column.Type.TIMESTAMP && totals != null && totals.hasNonNullValue()) {
            metadata.setStatistics(new org.apache.parquet.format.Statistics()
                    .setMin_value(totals.getMinBytes())
                    .setMax_value(totals.getMaxBytes())
                    .setNull_count(totals.getNumNulls()));
        }
        content.writeBytes(dictionaryPage.toByteArray()).writeBytes(dataPages.toByteArray());
        return metadata;
    }

    @Override
    public void writePage(
            BytesInput bytes,
            int pageValueCount,
            int rowCount,
            Statistics<?> statistics,
            SizeStatistics sizeStatistics,
            GeospatialStatistics geospatialStatistics,
            Encoding repetitionEncoding,
            Encoding definitionEncoding,
            Encoding valueEncoding)
            throws IOException {
        writePage(bytes, pageValueCount, rowCount, statistics, repetitionEncoding, definitionEncoding, valueEncoding);
    }

    @Override
    public void writePage(
            BytesInput bytes,
            int pageValueCount,
            int rowCount,
            Statistics<?> statistics,
            Encoding repetitionEncoding,
            Encoding definitionEncoding,
            Encoding valueEncoding)
            throws IOException {
        valueCount += pageValueCount;
        if (totals == null) {
            totals = statistics.copy();
        } else if (!statistics.isEmpty()) {
            totals.mergeStatistics(statistics);
        }
        var header = new DataPageHeader(
                pageValueCount,
                addEncoding(valueEncoding),
                addEncoding(definitionEncoding),
                addEncoding(repetitionEncoding));
        appendPage(new PageHeader().setType(PageType.DATA_PAGE).setData_page_header(header), bytes, dataPages);
    }

    @Override
    @SuppressWarnings("deprecation") // The interface requires it.
    public void writePage(
            BytesInput bytes,
            int pageValueCount,
            Statistics<?> statistics,
            Encoding repetitionEncoding,
            Encoding definitionEncoding,
            Encoding valueEncoding)
            throws IOException {
        writePage(
                bytes,
                pageValueCount,
                pageValueCount,
                statistics,
                repetitionEncoding,
                definitionEncoding,
                valueEncoding);
    }

    @Override
    public void writePageV2(
            int rowCount,
            int nullCount,
            int pageValueCount,
            BytesInput repetitionLevels,
            BytesInput definitionLevels,
            Encoding valueEncoding,
            BytesInput values,
            Statistics<?> statistics) {
        throw new UnsupportedOperationException("the column writers are set to version 1 pages");
    }

    @Override
    public void writeDictionaryPage(DictionaryPage page) throws IOException {
        var header = new DictionaryPageHeader(page.getDictionarySize(), addEncoding(page.getEncoding()));
        appendPage(
                new PageHeader().setType(PageType.DICTIONARY_PAGE).setDictionary_page_header(header),
                page.getBytes(),
                dictionaryPage);
    }

    @Override
    public long getMemSize() {
        return (long) dictionaryPage.size() + dataPages.size();
    }

    @Override
    public long allocatedSize() {
        return getMemSize();
    }

    @Override
    public String memUsageString(String prefix) {
        return "%s %s bytes".formatted(prefix, getMemSize());
    }

    private org.apache.parquet.format.Encoding addEncoding(Encoding encoding) {
        var stored = org.apache.parquet.format.Encoding.valueOf(encoding.name());
        encodings.add(stored);
        return stored;
    }

    private void appendPage(PageHeader header, BytesInput bytes, ByteArrayOutputStream pages) throws IOException {
        var content = new ByteArrayOutputStream(Math.toIntExact(bytes.size()));
        bytes.writeAllTo(content);
        byte[] compressed = Zstd.compress(content.toByteArray(), COMPRESSION_LEVEL);
        var checksum = new CRC32();
        checksum.update(compressed);
        int start = pages.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(content.size())
                        .setCompressed_page_size(compressed.length)
                        .setCrc((int) checksum.getValue()),
                pages);
        uncompressedBytes += (long) pages.size() - start + content.size();
        pages.write(compressed);
    }
}
