import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Compares dense group ids with dictionary codes as group ids, on cold state. The codes imitate the
 * users of one tenant: skewed, numbered at random, and repeated eight times within 4,000 rows.
 *
 * <p>Run it with {@code java GroupIdLoops.java}. journal/light-mix.md has the results.
 */
public final class GroupIdLoops {
  private static final int BATCH_ROW_COUNT = 2048;
  private static final long[] EVICTOR = new long[8 << 20];
  private static long checksum;

  public static void main(String[] arguments) {
    for (int codeCount : new int[] {20_000, 430_000}) {
      for (int batchCount : new int[] {100, 650, 2800}) {
        int[] codes = createCodes(codeCount, batchCount * BATCH_ROW_COUNT);
        for (int stateCount : new int[] {1, 3}) {
          long[][] states = new long[stateCount][codeCount];
          int[] slots = new int[codeCount];
          byte[] flags = new byte[codeCount];
          System.out.printf(
              "codes=%d rows=%d states=%d dense_ns=%.2f direct_ns=%.2f%n",
              codeCount,
              codes.length,
              stateCount,
              measureNanos(() -> aggregateDense(codes, slots, states)) / codes.length,
              measureNanos(() -> aggregateDirect(codes, flags, states)) / codes.length);
        }
      }
    }
  }

  private static int[] createCodes(int codeCount, int rowCount) {
    SplittableRandom random = new SplittableRandom(1);
    int[] sessions = new int[rowCount / 8 + 500];
    Arrays.setAll(
        sessions, _ -> (int) ((long) (Math.pow(random.nextDouble(), 3) * codeCount) * 7919 % codeCount));
    int[] codes = new int[rowCount];
    Arrays.setAll(codes, row -> sessions[row / 8 + random.nextInt(500)]);
    return codes;
  }

  private static double measureNanos(Runnable action) {
    long[] nanos = new long[31];
    for (int run = 0; run < nanos.length; run++) {
      Arrays.fill(EVICTOR, run);
      long startNanos = System.nanoTime();
      action.run();
      nanos[run] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[nanos.length / 2];
  }

  private static void aggregateDense(int[] codes, int[] slots, long[][] states) {
    Arrays.fill(slots, 0);
    int[] ids = new int[BATCH_ROW_COUNT];
    int[] missingRows = new int[BATCH_ROW_COUNT];
    int groupCount = 0;
    for (int start = 0; start < codes.length; start += BATCH_ROW_COUNT) {
      int newCount = assignIds(codes, start, slots, ids, missingRows, groupCount);
      for (long[] state : states) {
        Arrays.fill(state, groupCount, newCount, 0);
        countRows(ids, 0, state);
      }
      groupCount = newCount;
    }
    checksum += groupCount;
  }

  private static int assignIds(
      int[] codes, int start, int[] slots, int[] ids, int[] missingRows, int groupCount) {
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      ids[row] = slots[codes[start + row]] - 1;
    }
    int missingCount = 0;
    for (int row = 0; row < BATCH_ROW_COUNT; row++) {
      missingRows[missingCount] = row;
      missingCount += ids[row] >>> 31;
    }
    int newCount = groupCount;
    for (int index = 0; index < missingCount; index++) {
      int code = codes[start + missingRows[index]];
      int isNew = (slots[code] - 1) >>> 31;
      newCount += isNew;
      slots[code] += isNew * newCount;
      ids[missingRows[index]] = slots[code] - 1;
    }
    return newCount;
  }

  private static void aggregateDirect(int[] codes, byte[] flags, long[][] states) {
    Arrays.fill(flags, (byte) 0);
    for (long[] state : states) {
      Arrays.fill(state, 0);
    }
    for (int start = 0; start < codes.length; start += BATCH_ROW_COUNT) {
      markRows(codes, start, flags);
      for (long[] state : states) {
        countRows(codes, start, state);
      }
    }
    for (long[] state : states) {
      checksum += compactState(flags, state);
    }
  }

  private static void markRows(int[] codes, int start, byte[] flags) {
    for (int row = start; row < start + BATCH_ROW_COUNT; row++) {
      flags[codes[row]] = 1;
    }
  }

  private static int compactState(byte[] flags, long[] state) {
    int count = 0;
    for (int code = 0; code < flags.length; code++) {
      state[count] = state[code];
      count += flags[code];
    }
    return count;
  }

  private static void countRows(int[] ids, int start, long[] state) {
    for (int row = start; row < start + BATCH_ROW_COUNT; row++) {
      state[ids[row]]++;
    }
  }
}
