package io.sluice.execution.hash;

import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.Int64Vector;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the combinations of dictionary codes or small integers in some columns. A row's slot is
 * its position in the product of the columns' {@link CodeRange}s. Immutable.
 */
public final class SlotLayout {
  /** Near a size limit, a range widens by this fraction, which still amortizes the copies. */
  private static final int LEAST_MARGIN_DIVISOR = 4;

  private final CodeRange[] ranges;

  /** At most {@link Integer#MAX_VALUE}, which stands for any greater number too. */
  private final int slotCount;

  SlotLayout(CodeRange... ranges) {
    this.ranges = ranges;
    long count = 1;
    for (CodeRange range : ranges) {
      count = Math.min(count * Math.min(range.getSize(), Integer.MAX_VALUE), Integer.MAX_VALUE);
    }
    this.slotCount = (int) count;
  }

  /** Returns a layout with a slot for each row, or null if a column has no range. */
  public static @Nullable SlotLayout coverRows(ColumnVector[] columns, int rowCount) {
    CodeRange[] ranges = new CodeRange[columns.length];
    for (int column = 0; column < columns.length; column++) {
      CodeRange range = CodeRange.computeRange(columns[column], rowCount);
      if (range == null) {
        return null;
      }
      ranges[column] = range;
    }
    return new SlotLayout(ranges);
  }

  public int getSlotCount() {
    return slotCount;
  }

  /** Returns the range of the only column, or null if there are several. */
  @Nullable CodeRange findOnlyRange() {
    return ranges.length == 1 ? ranges[0] : null;
  }

  public boolean containsLayout(SlotLayout other) {
    for (int column = 0; column < ranges.length; column++) {
      if (!ranges[column].containsRange(other.ranges[column])) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns a layout that contains {@code other} and a margin. It also contains this one, unless
   * the codes of a column have changed their meaning.
   */
  SlotLayout widenLayout(SlotLayout other, ToLongFunction<CodeRange> getMargin) {
    CodeRange[] widened = other.ranges.clone();
    for (int column = 0; column < ranges.length; column++) {
      CodeRange range = ranges[column];
      if (range.sharesCodes(widened[column])) {
        widened[column] = range.widenRange(widened[column], getMargin.applyAsLong(range));
      }
    }
    return new SlotLayout(widened);
  }

  /** Returns a layout of at most {@code maxSlotCount} that contains both layouts, or null. */
  public @Nullable SlotLayout tryWiden(SlotLayout other, long maxSlotCount) {
    SlotLayout widened = widenLayout(other, CodeRange::getGrowthMargin);
    if (widened.slotCount > maxSlotCount) {
      widened = widenLayout(other, range -> range.getSize() / LEAST_MARGIN_DIVISOR);
    }
    return widened.slotCount <= maxSlotCount && widened.containsLayout(this) ? widened : null;
  }

  /**
   * Returns the layout that contains {@code other} and differs from this one only by further slots
   * at its end, or null if there is none. It has about {@code marginSlotCount} spare slots, as far
   * as {@code maxSlotCount} permits.
   */
  public @Nullable SlotLayout tryExtend(SlotLayout other, int marginSlotCount, long maxSlotCount) {
    CodeRange first = ranges[0];
    CodeRange required = other.ranges[0];
    if (first.nullable() || !first.sharesCodes(required) || required.min() < first.min()) {
      return null;
    }
    long stride = slotCount / first.getSize();
    CodeRange[] extended = ranges.clone();
    extended[0] =
        first.widenRange(
            required, Math.min(marginSlotCount / stride, maxSlotCount / stride - first.getSize()));
    SlotLayout layout = new SlotLayout(extended);
    return !required.nullable() && layout.slotCount <= maxSlotCount && layout.containsLayout(other)
        ? layout
        : null;
  }

  /** Returns this layout with all codes of each dictionary of which it has at least half. */
  public SlotLayout completeDictionaries() {
    CodeRange[] completed = ranges.clone();
    for (int column = 0; column < ranges.length; column++) {
      if (ranges[column].dictionary() instanceof Dictionary dictionary
          && !dictionary.isGrowing()
          && dictionary.getEntryCount() <= 2 * ranges[column].getSize()) {
        completed[column] = CodeRange.coverDictionary(dictionary);
      }
    }
    return new SlotLayout(completed);
  }

  /** Returns whether different slots always stand for different keys. */
  public boolean isInjective() {
    for (CodeRange range : ranges) {
      if (range.dictionary() instanceof Dictionary dictionary && !dictionary.isDistinct()) {
        return false;
      }
    }
    return true;
  }

  /** Returns a bound on the strings that the codes of one slot stand for. */
  public long getMaxStringBytes() {
    long byteCount = 0;
    for (CodeRange range : ranges) {
      byteCount +=
          range.dictionary() instanceof Dictionary entries
              ? entries.getLatestVersion().getMaxStringBytes()
              : 0;
    }
    return byteCount;
  }

  /** Returns the slot of each row, either in {@code buffer} or in an array of a column. */
  public int[] computeSlots(ColumnVector[] columns, int rowCount, int[] buffer) {
    boolean startsWithCodes = ranges.length > 0 && ranges[0].dictionary() != null;
    int[] slots = buffer;
    if (!startsWithCodes) {
      Arrays.fill(buffer, 0, rowCount, 0);
    } else if (ranges[0].min() == 0) {
      slots = ((DictionaryVector) columns[0]).getCodes();
    } else {
      int[] codes = ((DictionaryVector) columns[0]).getCodes();
      for (int row = 0, minCode = (int) ranges[0].min(); row < rowCount; row++) {
        buffer[row] = codes[row] - minCode;
      }
    }
    for (int column = startsWithCodes ? 1 : 0; column < ranges.length; column++) {

      ranges[column].combineOffsets(columns[column], rowCount, slots, buffer);
      slots = buffer;
    }
    return slots;
  }

  /**
   * Sets {@code keys} to those of the listed {@code slots}. It reuses those of its vectors that
   * have the right encoding. Only several columns need the {@code scratch} space.
   */
  public void decodeSlots(int[] slots, int count, int[] scratch, @Nullable ColumnVector[] keys) {
    int stride = slotCount;
    for (int column = 0; column < ranges.length; column++) {
      CodeRange range = ranges[column];
      int size = (int) range.getSize();
      stride /= size;
      for (int index = 0; ranges.length > 1 && index < count; index++) {
        scratch[index] = slots[index] / stride % size;
      }
      boolean isEncoded = range.dictionary() != null;
      ColumnVector vector = keys[column];
      if (vector == null || (vector instanceof DictionaryVector) != isEncoded) {
        vector = isEncoded ? new DictionaryVector() : new Int64Vector();
        keys[column] = vector;
      }
      range.decodeOffsets(ranges.length > 1 ? scratch : slots, count, vector);
    }
  }

  /** Copies each slot's word to the slot of the same key in {@code wider}, which contains this. */
  public void copyWords(long[] source, SlotLayout wider, long[] target) {
    copyBlock(0, source, 0, slotCount, wider, target, 0, wider.slotCount);
  }

  /** The same for words of 32 bits. */
  public void copyWords(int[] source, SlotLayout wider, int[] target) {
    copyBlock(0, source, 0, slotCount, wider, target, 0, wider.slotCount);
  }

  /** Copies the slots that agree in the columns before {@code column}. */
  private void copyBlock(
      int column,
      Object source,
      int start,
      int length,
      SlotLayout wider,
      Object target,
      int targetStart,
      int targetLength) {
    if (length == targetLength) {
      System.arraycopy(source, start, target, targetStart, length);
      return;
    }
    CodeRange range = ranges[column];
    int stride = length / (int) range.getSize();
    int targetStride = targetLength / (int) wider.ranges[column].getSize();
    int valueCount = (int) (range.max() - range.min() + 1);
    int firstTarget = targetStart + (int) (range.min() - wider.ranges[column].min()) * targetStride;
    if (stride == targetStride) {
      System.arraycopy(source, start, target, firstTarget, valueCount * stride);
    } else {
      for (int offset = 0; offset < valueCount; offset++) {
        copyBlock(
            column + 1,
            source,
            start + offset * stride,
            stride,
            wider,
            target,
            firstTarget + offset * targetStride,
            targetStride);
      }
    }
    if (range.nullable()) {
      copyBlock(
          column + 1,
          source,
          start + length - stride,
          stride,
          wider,
          target,
          targetStart + targetLength - targetStride,
          targetStride);
    }
  }
}
