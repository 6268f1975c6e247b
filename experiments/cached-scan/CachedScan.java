import jdk.incubator.vector.*;

// Nanoseconds per row of a grouped sum over two 16-bit columns, by where the columns are and how they are prefetched,
// and of gathering selected rows with and without a compress instruction. Needs AVX-512.
//
//   java --add-modules jdk.incubator.vector -XX:+UseZGC -Xmx3g CachedScan.java

static final int BATCH_ROWS = 2048;
static final int SEGMENT_ROWS = 1 << 18;
static final int SHORTS_PER_LINE = 32;
static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;

enum Prefetch { NONE, EACH_PAGE, FIRST_LINES, EACH_LINE }

final int[] keys = new int[BATCH_ROWS + 16];
final int[] values = new int[BATCH_ROWS + 16];
final long[] sums = new long[2 * 1024];
long sink;

void main() {
  var random = new Random(1);
  short[] first = new short[SEGMENT_ROWS + 8 * BATCH_ROWS];
  for (int row = 0; row < first.length; row++) {
    first[row] = (short) random.nextInt(1024);
  }
  short[][] segments = Stream.generate(first::clone).limit(2048).toArray(short[][]::new);
  Collections.shuffle(Arrays.asList(segments), random);
  int[] rows = IntStream.range(0, BATCH_ROWS).filter(_ -> random.nextInt(10) < 3).toArray();
  long[] masks = new long[BATCH_ROWS / 16];
  Arrays.stream(rows).forEach(row -> masks[row / 16] |= 1 << (row % 16));

  for (int segmentCount : new int[] {2, segments.length}) {
    String source = segmentCount == 2 ? "cache" : "memory";
    for (Prefetch prefetch : Prefetch.values()) {
      measure(source + " sum " + prefetch, index -> sumGroups(segments[index % segmentCount], segments[(index + 1) % segmentCount], prefetch));
    }
    measure(source + " gather", index -> gatherRows(segments[index % segmentCount], rows));
    measure(source + " compress", index -> compressRows(segments[index % segmentCount], masks));
  }
}

void measure(String name, IntConsumer scan) {
  double[] nanos = new double[7];
  for (int run = 0; run < nanos.length; run++) {
    long startNanos = System.nanoTime();
    for (int index = 0; index < 2048; index += 2) {
      scan.accept(index);
    }
    nanos[run] = (System.nanoTime() - startNanos) / 1024.0 / SEGMENT_ROWS;
  }
  Arrays.sort(nanos);
  IO.println("%-24s %.3f".formatted(name, nanos[nanos.length / 2]));
}

void sumGroups(short[] keyColumn, short[] valueColumn, Prefetch prefetch) {
  int length = prefetch == Prefetch.NONE ? 0 : prefetch == Prefetch.EACH_PAGE ? 1 : prefetch == Prefetch.FIRST_LINES ? 8 * SHORTS_PER_LINE : BATCH_ROWS;
  for (int start = 0; start < SEGMENT_ROWS; start += BATCH_ROWS) {
    widenBatch(keyColumn, start, keys);
    widenBatch(valueColumn, start, values);
    int touched = 0;
    for (int row = start + BATCH_ROWS; row < start + BATCH_ROWS + length; row += SHORTS_PER_LINE) {
      touched += keyColumn[row] + valueColumn[row];
    }
    sink += touched;
    addBatch();
  }
}

void addBatch() {
  for (int row = 0; row < BATCH_ROWS; row++) {
    sums[2 * keys[row]] += values[row];
    sums[2 * keys[row] + 1]++;
  }
}

static void widenBatch(short[] column, int start, int[] target) {
  for (int row = 0; row < BATCH_ROWS; row += 16) {
    loadCodes(column, start + row).intoArray(target, row);
  }
}

void gatherRows(short[] column, int[] rows) {
  for (int start = 0; start < SEGMENT_ROWS; start += BATCH_ROWS) {
    for (int index = 0; index < rows.length; index++) {
      keys[index] = column[start + rows[index]] & 0xFFFF;
    }
  }
}

void compressRows(short[] column, long[] masks) {
  for (int start = 0; start < SEGMENT_ROWS; start += BATCH_ROWS) {
    for (int row = 0, count = 0; row < BATCH_ROWS; row += 16) {
      loadCodes(column, start + row).compress(VectorMask.fromLong(INTS, masks[row / 16])).intoArray(keys, count);
      count += Long.bitCount(masks[row / 16]);
    }
  }
}

static IntVector loadCodes(short[] column, int row) {
  return (IntVector) ShortVector.fromArray(ShortVector.SPECIES_256, column, row).convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0);
}
