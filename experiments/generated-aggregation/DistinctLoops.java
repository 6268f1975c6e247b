import java.util.*;
import jdk.incubator.vector.*;

/** Compares ways to set the bits of codes in a bitmap; see journal/fused-aggregation.md. */
public class DistinctLoops {
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512, HALF_INTS = IntVector.SPECIES_256;
  static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
  static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  static final int[] BLOCK = new int[2048], NEW_CODES = new int[2048], WORD_INDEXES = new int[2048];
  static final List<String> METHODS = List.of("bits", "bytes", "branch", "ints_2048", "ints_256", "ints_128", "longs_256");

  public static void main(String[] arguments) {
    for (int codeCount : new int[] {5_000, 50_000, 150_000, 430_000}) {
      int[] codes = createCodes(codeCount);
      int rowCount = codes.length / BLOCK.length * BLOCK.length, wordCount = codeCount / 64 + 1;
      long[] bitmap = new long[wordCount];
      int[] narrowBitmap = new int[2 * wordCount];
      byte[] marks = new byte[64 * wordCount];
      long[][] nanos = new long[METHODS.size()][200_000_000 / rowCount];
      for (int run = 0; run < nanos[0].length; run++) {
        for (int method = 0; method < nanos.length; method++) {
          Arrays.fill(narrowBitmap, 0);
          Arrays.fill(bitmap, 0);
          long startNanos = System.nanoTime();
          for (int row = 0; row < rowCount; row += BLOCK.length) {
            System.arraycopy(codes, row, BLOCK, 0, BLOCK.length);
            addBlock(method, bitmap, narrowBitmap, marks);
          }
          if (method == 1) foldBytes(marks, bitmap);
          nanos[method][run] = System.nanoTime() - startNanos;
        }
      }
      System.out.printf("code_count=%d", codeCount);
      for (int method = 0; method < nanos.length; method++) {
        Arrays.sort(nanos[method]);
        System.out.printf(" %s=%.2f", METHODS.get(method), (double) nanos[method][nanos[0].length / 2] / rowCount);
      }
      System.out.println();
    }
  }

  /** Returns the users of 10 days of events, where a session has 8 events in 30 minutes. */
  static int[] createCodes(int codeCount) {
    Random random = new Random(1);
    List<Integer> users = new ArrayList<>(java.util.stream.IntStream.range(0, codeCount).boxed().toList());
    Collections.shuffle(users, random);
    long[] events = new long[codeCount * 11 / 20 * 8];
    for (int first = 0; first < events.length; first += 8) {
      long startMillis = random.nextInt(864_000_000), user = users.get((int) (Math.pow(random.nextDouble(), 3) * codeCount));
      for (int index = first; index < first + 8; index++) events[index] = (startMillis + random.nextInt(1_800_000)) << 32 | user;
    }
    return Arrays.stream(events).sorted().mapToInt(event -> (int) event).toArray();
  }

  static void addBlock(int method, long[] bitmap, int[] narrowBitmap, byte[] marks) {
    if (method == 0) setBits(bitmap, BLOCK, BLOCK.length);
    else if (method == 1) setBytes(marks, BLOCK);
    else if (method == 2) setClearBits(bitmap, BLOCK);
    else {
      shiftCodes(BLOCK, method == 6 ? 6 : 5, WORD_INDEXES);
      for (int start = 0, length = method == 3 ? 2048 : method == 5 ? 128 : 256; start < BLOCK.length; start += length) {
        if (method == 6) setBits(bitmap, NEW_CODES, listNewCodes(bitmap, BLOCK, WORD_INDEXES, start, start + length, NEW_CODES));
        else setBits(narrowBitmap, NEW_CODES, listNewCodes(narrowBitmap, BLOCK, WORD_INDEXES, start, start + length, NEW_CODES));
      }
    }
  }

  static void setBits(long[] bitmap, int[] codes, int count) { for (int index = 0; index < count; index++) bitmap[codes[index] >>> 6] |= 1L << codes[index]; }
  static void setBits(int[] bitmap, int[] codes, int count) { for (int index = 0; index < count; index++) bitmap[codes[index] >>> 5] |= 1 << codes[index]; }
  static void setClearBits(long[] bitmap, int[] codes) { for (int code : codes) if ((bitmap[code >>> 6] >>> code & 1) == 0) bitmap[code >>> 6] |= 1L << code; }
  static void setBytes(byte[] marks, int[] codes) { for (int code : codes) marks[code] = 1; }
  static void shiftCodes(int[] codes, int shift, int[] target) { for (int row = 0; row < codes.length; row++) target[row] = codes[row] >>> shift; }

  static void foldBytes(byte[] marks, long[] bitmap) {
    for (int word = 0; word < bitmap.length; word++) {
      bitmap[word] |= ByteVector.fromArray(BYTES, marks, 64 * word).eq((byte) 1).toLong();
      ByteVector.zero(BYTES).intoArray(marks, 64 * word);
    }
  }

  static int listNewCodes(int[] bitmap, int[] codes, int[] wordIndexes, int startRow, int endRow, int[] target) {
    int count = 0;
    for (int row = startRow; row < endRow; row += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, codes, row);
      VectorMask<Integer> isNew = IntVector.fromArray(INTS, bitmap, 0, wordIndexes, row).lanewise(VectorOperators.LSHR, vector).and(1).eq(0);
      vector.compress(isNew).intoArray(target, count);
      count += isNew.trueCount();
    }
    return count;
  }

  static int listNewCodes(long[] bitmap, int[] codes, int[] wordIndexes, int startRow, int endRow, int[] target) {
    int count = 0;
    for (int row = startRow; row < endRow; row += LONGS.length()) {
      IntVector vector = IntVector.fromArray(HALF_INTS, codes, row);
      VectorMask<Integer> isNew = LongVector.fromArray(LONGS, bitmap, 0, wordIndexes, row)
          .lanewise(VectorOperators.LSHR, vector.convertShape(VectorOperators.I2L, LONGS, 0)).and(1).eq(0).cast(HALF_INTS);
      vector.compress(isNew).intoArray(target, count);
      count += isNew.trueCount();
    }
    return count;
  }
}
