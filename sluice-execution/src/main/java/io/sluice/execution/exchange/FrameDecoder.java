package io.sluice.execution.exchange;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.sluice.columnar.Batch;
import io.sluice.columnar.BytesVector;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.LittleEndian;
import io.sluice.columnar.wire.WireColumn;
import io.sluice.execution.operator.FastPath;
import io.sluice.runtime.stream.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the frames of one stream from a {@link FrameEncoder}. Thread-safe.
 *
 * <p>Frames are parsed in their order, on a network thread, which only queues their dictionary
 * entries. Sections are read in any order, or dropped. A reader first adds all queued entries to
 * this node's dictionaries, so it finds those of its frame.
 */
final class FrameDecoder {
  private static final int[] NO_CODES = {};

  private final List<DataType> types;
  private final @Nullable ExchangeDictionaries dictionaries;
  private final Queue<Entries> queuedEntries = new ConcurrentLinkedQueue<>();

  /** By column and stream code, the code of this node's dictionary. */
  @GuardedBy("this")
  private final int[][] translations;

  @GuardedBy("this")
  private final int[] entryCounts;

  private record Entries(int columnIndex, BytesVector strings) {}

  /** A frame whose parts are located. */
  final class ParsedFrame {
    private final List<Section> sections = new ArrayList<>();
    private final WireColumn[] columns = new WireColumn[types.size()];
    private final BitSet codedColumns = new BitSet();
    private final boolean hasUniqueKeys;
    private long entryBytes;

    ParsedFrame(Frame frame) {
      byte[] data = frame.data();
      int offset = Integer.BYTES;
      int rowCount = 0;
      for (int count = LittleEndian.readInt(data, 0); count > 0; count--) {
        int sectionRowCount = LittleEndian.readInt(data, offset + Integer.BYTES);
        sections.add(new Section(LittleEndian.readInt(data, offset), rowCount, sectionRowCount));
        rowCount += sectionRowCount;
        offset += 2 * Integer.BYTES;
      }
      hasUniqueKeys = data[offset++] != 0;
      for (int index = 0; index < columns.length; index++) {
        int entryCount = LittleEndian.readInt(data, offset);
        offset += Integer.BYTES;
        Layout layout = types.get(index).getLayout();
        if (entryCount != FrameEncoder.FLAT_COLUMN) {
          WireColumn entries = new WireColumn(data, offset, entryCount, layout);
          queueEntries(index, entries, entryCount);
          offset = entries.getEndOffset();
          getDictionaries().recordReceivedRows(index, rowCount);
          codedColumns.set(index);
          layout = Layout.INT64;
        }
        columns[index] = new WireColumn(data, offset, rowCount, layout);
        offset = columns[index].getEndOffset();
      }
    }

    List<Section> getSections() {
      return sections;
    }

    /** Returns a bound on the memory that the frame's entries take in the decoder. */
    long getEntryBytes() {
      return entryBytes;
    }

    /** Returns the rows of {@code section}, in those {@code reusable} vectors that suit them. */
    Batch readSection(Section section, @Nullable ColumnVector[] reusable) {
      ColumnVector[] vectors = new ColumnVector[columns.length];
      for (int index = 0; index < vectors.length; index++) {
        if (codedColumns.get(index)) {
          DictionaryVector codes =
              reusable[index] instanceof DictionaryVector vector ? vector : new DictionaryVector();
          readCodes(index, section, codes);
          vectors[index] = codes;
        } else {
          FlatVector values =
              reusable[index] instanceof FlatVector vector
                  ? vector
                  : types.get(index).createVector();
          columns[index].readRows(section.startRow(), section.rowCount(), values);
          vectors[index] = values;
        }
      }
      Batch batch = new Batch(section.rowCount(), vectors);
      batch.setUniqueKeys(hasUniqueKeys);
      return batch;
    }

    private void readCodes(int index, Section section, DictionaryVector target) {
      FastPath.RECEIVED_CODES.recordUse();
      int[] translation = updateTranslation(index);
      int[] codes = target.resetRows(getDictionaries().getLatestVersion(index), section.rowCount());
      columns[index].lookUpRows(section.startRow(), section.rowCount(), translation, codes);
    }

    private void queueEntries(int index, WireColumn entries, int entryCount) {
      for (int start = 0; start < entryCount; start += Batch.MAX_ROW_COUNT) {
        BytesVector strings = new BytesVector();
        entries.readRows(start, Math.min(Batch.MAX_ROW_COUNT, entryCount - start), strings);
        entryBytes += strings.getUsedBytes() + (long) Integer.BYTES * strings.getRowCount();
        queuedEntries.add(new Entries(index, strings));
      }
    }
  }

  /** {@code dictionaries} is null if no column of the exchange has codes. */
  FrameDecoder(List<DataType> types, @Nullable ExchangeDictionaries dictionaries) {
    this.types = types;
    this.dictionaries = dictionaries;
    this.translations = new int[types.size()][];
    this.entryCounts = new int[types.size()];
    Arrays.fill(translations, NO_CODES);
  }

  /** Takes the stream's next frame that has rows. */
  ParsedFrame parseFrame(Frame frame) {
    return new ParsedFrame(frame);
  }

  /** Entries leave the queue only once they are added, so a failure cannot shift later codes. */
  private synchronized int[] updateTranslation(int columnIndex) {
    while (queuedEntries.peek() instanceof Entries(int index, BytesVector strings)) {
      int[] codes = new int[strings.getRowCount()];
      getDictionaries().encodeEntries(index, strings, codes);
      int entryCount = entryCounts[index] + codes.length;
      if (entryCount >= translations[index].length) {
        translations[index] = Arrays.copyOf(translations[index], 2 * entryCount);
      }
      System.arraycopy(codes, 0, translations[index], entryCounts[index] + 1, codes.length);
      entryCounts[index] = entryCount;
      queuedEntries.remove();
    }
    return translations[columnIndex];
  }

  private ExchangeDictionaries getDictionaries() {
    return Objects.requireNonNull(dictionaries, "a frame has codes, but its exchange has none");
  }
}
