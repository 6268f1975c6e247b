import java.util.*;
import jdk.incubator.vector.*;

/** Compares ways to set the bits of codes in a bitmap; see journal/fused-aggregation.md. */
public class DistinctLoops {
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  static final int[] BLOCK = new int[2048], NEW_CODES = new int[2048 + 16];

  public static void main(String[] arguments) {
    for (int[] size : new int[][] {{2_000, 20_000}, {20_000, 10_000}, {20_000, 100_000}, {430_000, 8_000}, {430_000, 200_000}, {430_000, 2_000_000}}) {
      int codeCount = size[0], rowCount = size[1] / 2048 * 2048, wordCount = codeCount / 64 + 1;
      int[] codes = new Random(1).doubles(rowCount).mapToInt(draw -> (int) Math.pow(codeCount + 1, draw) - 1).toArray();
      long[] bitmap = new long[wordCount];
      int[] narrowBitmap = new int[2 * wordCount];
      byte[] marks = new byte[64 * wordCount];
      System.out.printf("code_count=%d row_count=%d", codeCount, rowCount);
      for (String method : List.of("bits", "bytes", "test_first")) {
        long[] nanos = new long[200_000_000 / rowCount];
        for (int run = 0; run < nanos.length; run++) {
          long startNanos = System.nanoTime();
          if (method.equals("test_first")) Arrays.fill(narrowBitmap, 0); else Arrays.fill(bitmap, 0);
          for (int row = 0; row < rowCount; row += BLOCK.length) {
            System.arraycopy(codes, row, BLOCK, 0, BLOCK.length);
            switch (method) {
              case "bits" -> setBits(bitmap, BLOCK);
              case "bytes" -> setBytes(marks, BLOCK);
              default -> setBits(narrowBitmap, NEW_CODES, listNewCodes(narrowBitmap, BLOCK));
            }
          }
          if (method.equals("bytes")) foldBytes(marks, bitmap);
          nanos[run] = System.nanoTime() - startNanos;
        }
        Arrays.sort(nanos);
        System.out.printf(" %s=%.2f", method, (double) nanos[nanos.length / 2] / rowCount);
      }
      System.out.println();
    }
  }

  static void setBits(long[] bitmap, int[] codes) { for (int code : codes) bitmap[code >>> 6] |= 1L << code; }
  static void setBits(int[] bitmap, int[] codes, int count) { for (int index = 0; index < count; index++) bitmap[codes[index] >>> 5] |= 1 << codes[index]; }
  static void setBytes(byte[] marks, int[] codes) { for (int code : codes) marks[code] = 1; }

  static void foldBytes(byte[] marks, long[] bitmap) {
    for (int word = 0; word < bitmap.length; word++) {
      bitmap[word] |= ByteVector.fromArray(BYTES, marks, 64 * word).eq((byte) 1).toLong();
      ByteVector.zero(BYTES).intoArray(marks, 64 * word);
    }
  }

  static final int[] WORD_INDEXES = new int[2048];

  static int listNewCodes(int[] bitmap, int[] codes) {
    for (int row = 0; row < codes.length; row++) WORD_INDEXES[row] = codes[row] >>> 5;
    int count = 0;
    for (int row = 0; row < codes.length; row += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, codes, row);
      VectorMask<Integer> isNew = IntVector.fromArray(INTS, bitmap, 0, WORD_INDEXES, row).lanewise(VectorOperators.LSHR, vector).and(1).eq(0);
      vector.compress(isNew).intoArray(NEW_CODES, count);
      count += isNew.trueCount();
    }
    return count;
  }
}
