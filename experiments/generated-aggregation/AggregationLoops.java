import java.lang.management.ManagementFactory;
import java.util.*;
import jdk.incubator.vector.*;

/**
 * Compares generated loops with a few precompiled kernels; see journal/fused-aggregation.md. Run
 * {@code java --add-modules jdk.incubator.vector AggregationLoops.java MODE}, where MODE is {@code
 * warm}, or {@code cold kernels|generated SHAPE_COUNT}.
 */
public class AggregationLoops {
  static final int ROW_COUNT = 48 << 20, QUERY_ROW_COUNT = 192 * 2048, BLOCK_ROW_COUNT = 2048;
  static final int[] CODE_COUNTS = {20_000, 30_000, 60, 3, 2, 100_000, 6, 10_000};
  static final int PAGE = 0, DURATION = 1, COUNTRY = 2, DEVICE = 3, FLAG = 4, USER = 5, SEGMENT = 6, SCORE = 7;
  static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
  static final Object[] ALIGNED = new Object[CODE_COUNTS.length], PACKED = new Object[CODE_COUNTS.length];
  static final int[][] BLOCKS = new int[CODE_COUNTS.length][BLOCK_ROW_COUNT];
  static final int[] SLOTS = new int[BLOCK_ROW_COUNT];
  static final long[][] WORDS = new long[6][1 << 20];
  static int nextRow;
  static long guard;

  static LoopGenerator.Word createSums(Integer... columns) { return new LoopGenerator.Word(false, List.of(columns)); }
  static LoopGenerator.Word createMaximum(int column) { return new LoopGenerator.Word(true, List.of(column)); }

  public static void main(String[] arguments) throws Exception {
    createColumns();
    if (arguments[0].equals("cold")) {
      measureColdShapes(arguments[1].equals("generated"), Integer.parseInt(arguments[2]));
      return;
    }
    for (LoopGenerator.Shape shape : List.of(
        new LoopGenerator.Shape("count by user", List.of(USER), List.of(createSums())),
        new LoopGenerator.Shape("count, sum by page", List.of(PAGE), List.of(createSums(DURATION))),
        new LoopGenerator.Shape("count, 2 sums by user", List.of(USER), List.of(createSums(FLAG, DURATION))),
        new LoopGenerator.Shape("count, max by 2 keys", List.of(COUNTRY, DEVICE), List.of(createSums(), createMaximum(DURATION))),
        new LoopGenerator.Shape("2 words by 6 groups", List.of(SEGMENT), List.of(createSums(SCORE), createSums(DURATION))),
        new LoopGenerator.Shape("4 words by user", List.of(USER),
            List.of(createSums(FLAG), createSums(SCORE), createMaximum(DURATION), createMaximum(SCORE))))) {
      List<LoopGenerator.Loop> loops = new ArrayList<>(Collections.singleton(null));
      for (LoopGenerator.Access access : LoopGenerator.Access.values()) {
        loops.add(LoopGenerator.generateLoop(shape, CODE_COUNTS, access));
      }
      long[][] nanos = new long[loops.size()][601];
      for (int run = 0; run < nanos[0].length; run++) {
        for (int variant = 0; variant < loops.size(); variant++) {
          long startNanos = System.nanoTime();
          runQuery(shape, loops.get(variant), variant);
          nanos[variant][run] = System.nanoTime() - startNanos;
        }
      }
      System.out.printf("%-24s", shape.name());
      Set<Long> checksums = new HashSet<>();
      for (int variant = 0; variant < loops.size(); variant++) {
        Arrays.stream(WORDS).forEach(words -> Arrays.fill(words, 0));
        nextRow = 0;
        runQuery(shape, loops.get(variant), variant);
        checksums.add(Arrays.stream(WORDS).flatMapToLong(Arrays::stream).sum());
        Arrays.sort(nanos[variant]);
        System.out.printf(" %s=%.2f", variant == 0 ? "KERNELS" : LoopGenerator.Access.values()[variant - 1],
            (double) nanos[variant][300] / QUERY_ROW_COUNT);
      }
      System.out.println(checksums.size() == 1 ? "" : " checksums differ: " + checksums);
    }
  }

  /** Prints the process's CPU time for each 2,000 queries, whose shapes are drawn uniformly. */
  static void measureColdShapes(boolean generatesCode, int shapeCount) throws Exception {
    Random random = new Random(1);
    Set<LoopGenerator.Shape> distinctShapes = new LinkedHashSet<>();
    while (distinctShapes.size() < shapeCount) {
      List<LoopGenerator.Word> words = new ArrayList<>();
      for (int index = 0, count = 1 + random.nextInt(3); index < count; index++) {
        words.add(index > 0 && random.nextBoolean() ? createMaximum(random.nextInt(8))
            : createSums(random.ints(random.nextInt(3), 0, 8).boxed().toArray(Integer[]::new)));
      }
      distinctShapes.add(new LoopGenerator.Shape("", List.of(random.nextInt(8)), words));
    }
    List<LoopGenerator.Shape> shapes = List.copyOf(distinctShapes);
    LoopGenerator.Loop[] loops = new LoopGenerator.Loop[shapeCount];
    var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    System.out.printf("generates_code=%s shape_count=%d cpu_ns_per_row:", generatesCode, shapeCount);
    for (int interval = 0; interval < 5; interval++) {
      long startNanos = system.getProcessCpuTime();
      for (int query = 0; query < 2000; query++) {
        int index = random.nextInt(shapeCount);
        if (generatesCode && loops[index] == null) {
          loops[index] = LoopGenerator.generateLoop(shapes.get(index), CODE_COUNTS, LoopGenerator.Access.BYTE_ALIGNED);
        }
        runQuery(shapes.get(index), loops[index], generatesCode ? 2 : 0);
      }
      System.out.printf(" %.2f", (system.getProcessCpuTime() - startNanos) / 2000.0 / QUERY_ROW_COUNT);
    }
    System.out.println();
  }

  /** Variant 0 uses the kernels; the others use {@code loop} with access mode {@code variant - 1}. */
  static void runQuery(LoopGenerator.Shape shape, LoopGenerator.Loop loop, int variant) {
    int slotCount = shape.keys().stream().mapToInt(key -> CODE_COUNTS[key]).reduce(1, Math::multiplyExact);
    Set<Integer> usedColumns = new TreeSet<>(shape.keys());
    shape.words().forEach(word -> usedColumns.addAll(word.columns()));
    int[] columns = usedColumns.stream().mapToInt(Integer::intValue).toArray();
    for (int word = 0; word < shape.words().size(); word++) {
      Arrays.fill(WORDS[variant == 0 ? word : 0], variant == 0 ? 0 : word * slotCount, (variant == 0 ? 1 : word + 1) * slotCount, 0);
    }
    for (int row = nextRow; row < nextRow + QUERY_ROW_COUNT; row += BLOCK_ROW_COUNT) {
      for (int index = 0; variant < 2 && index < columns.length; index++) {
        unpackBlock(ALIGNED[columns[index]], row, BLOCKS[columns[index]]);
      }
      guard |= switch (variant) {
        case 0 -> runKernels(shape);
        case 1 -> loop.addRows(BLOCKS, 0, BLOCK_ROW_COUNT, WORDS[0]);
        default -> loop.addRows(variant == 2 ? ALIGNED : PACKED, row, row + BLOCK_ROW_COUNT, WORDS[0]);
      };
    }
    nextRow = (nextRow + QUERY_ROW_COUNT) % ROW_COUNT;
  }

  static long runKernels(LoopGenerator.Shape shape) {
    int[] slots = BLOCKS[shape.keys().getFirst()];
    if (shape.keys().size() > 1) {
      slots = combineKeys(slots, CODE_COUNTS[shape.keys().get(1)], BLOCKS[shape.keys().get(1)]);
    }
    long bits = 0;
    for (int index = 0; index < shape.words().size(); index++) {
      List<Integer> columns = shape.words().get(index).columns();
      if (shape.words().get(index).isMaximum()) {
        keepMaxima(WORDS[index], slots, BLOCKS[columns.getFirst()], multipliers[0]);
      } else {
        bits |= switch (columns.size()) {
          case 0 -> addTerms(WORDS[index], slots, multipliers[0]);
          case 1 -> addTerms(WORDS[index], slots, multipliers[0], BLOCKS[columns.get(0)], multipliers[1]);
          default -> addTerms(WORDS[index], slots, multipliers[0], BLOCKS[columns.get(0)], multipliers[1], BLOCKS[columns.get(1)], multipliers[2]);
        };
      }
    }
    return bits;
  }

  /** Not constant, as in the engine. */
  static long[] multipliers = {1, 1L << LoopGenerator.FIELD_BITS, 1L << 2 * LoopGenerator.FIELD_BITS};

  static int[] combineKeys(int[] outer, int size, int[] inner) {
    for (int row = 0; row < outer.length; row++) SLOTS[row] = outer[row] * size + inner[row];
    return SLOTS;
  }

  static long addTerms(long[] words, int[] slots, long unit) {
    long bits = 0;
    for (int row = 0; row < slots.length; row++) bits |= words[slots[row]] += unit;
    return bits;
  }

  static long addTerms(long[] words, int[] slots, long unit, int[] codes, long multiplier) {
    long bits = 0;
    for (int row = 0; row < slots.length; row++) bits |= words[slots[row]] += unit + codes[row] * multiplier;
    return bits;
  }

  static long addTerms(long[] words, int[] slots, long unit, int[] first, long firstMultiplier, int[] second, long secondMultiplier) {
    long bits = 0;
    for (int row = 0; row < slots.length; row++) bits |= words[slots[row]] += unit + first[row] * firstMultiplier + second[row] * secondMultiplier;
    return bits;
  }

  static void keepMaxima(long[] words, int[] slots, int[] codes, long multiplier) {
    for (int row = 0; row < slots.length; row++) words[slots[row]] = Math.max(words[slots[row]], codes[row] * multiplier);
  }

  static void unpackBlock(Object column, int startRow, int[] target) {
    switch (column) {
      case byte[] bytes -> widenBytes(bytes, startRow, target);
      case short[] shorts -> widenShorts(shorts, startRow, target);
      default -> System.arraycopy(column, startRow, target, 0, target.length);
    }
  }

  static void widenBytes(byte[] source, int startRow, int[] target) {
    for (int row = 0; row < target.length; row += INTS.length()) {
      ((IntVector) ByteVector.fromArray(ByteVector.SPECIES_128, source, startRow + row).convertShape(VectorOperators.B2I, INTS, 0)).intoArray(target, row);
    }
  }

  static void widenShorts(short[] source, int startRow, int[] target) {
    for (int row = 0; row < target.length; row += INTS.length()) {
      ((IntVector) ShortVector.fromArray(ShortVector.SPECIES_256, source, startRow + row).convertShape(VectorOperators.S2I, INTS, 0)).intoArray(target, row);
    }
  }

  /** Codes are log-uniform, and repeat after 2^20 rows. */
  static void createColumns() {
    Random random = new Random(1);
    int period = 1 << 20;
    for (int column = 0; column < CODE_COUNTS.length; column++) {
      int codeCount = CODE_COUNTS[column], bitCount = LoopGenerator.countBits(codeCount);
      Object aligned = codeCount <= 1 << 7 ? new byte[ROW_COUNT] : codeCount <= 1 << 15 ? new short[ROW_COUNT] : new int[ROW_COUNT];
      byte[] packed = new byte[ROW_COUNT / 8 * bitCount + 8];
      for (int row = 0; row < period; row++) {
        int code = (int) Math.pow(codeCount + 1, random.nextDouble()) - 1;
        switch (aligned) {
          case byte[] bytes -> bytes[row] = (byte) code;
          case short[] shorts -> shorts[row] = (short) code;
          default -> ((int[]) aligned)[row] = code;
        }
        for (int index = 0; index < 4; index++) packed[row * bitCount / 8 + index] |= (byte) (code << row * bitCount % 8 >>> 8 * index);
      }
      for (int row = period; row < ROW_COUNT; row += period) {
        System.arraycopy(aligned, 0, aligned, row, period);
        System.arraycopy(packed, 0, packed, row / 8 * bitCount, period / 8 * bitCount);
      }
      ALIGNED[column] = aligned;
      PACKED[column] = packed;
    }
  }
}
