package io.sluice.function.string;

import io.sluice.columnar.DataType;
import io.sluice.function.kernel.Registry;
import io.sluice.function.kernel.Row;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** The functions with which statements sample rows or assign them to buckets. */
public final class HashFunctions {
  /** The integer that a text denotes once it is cast to {@code bit(n)}. */
  public static final String PARSE_BITS = "text.bits";

  private static final int WORD_COUNT = 3;
  private static final int BLOCK_BYTES = WORD_COUNT * Integer.BYTES;

  /** PostgreSQL's initial state, to which it adds the length. */
  private static final int SEED = 0x9e37_79b9 + 3_923_095;

  private static final int[] MIX_ROTATIONS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_ROTATIONS = {14, 11, 25, 16, 4, 14, 24};

  private HashFunctions() {}

  public static void registerFunctions(Registry registry) {
    registry.addRowFunction("hashtext(text) int4", HashFunctions::hashText);
    registry.addRowFunction("crc32(bytea) int8", row -> computeChecksum(row, new CRC32()));
    registry.addRowFunction("crc32c(bytea) int8", row -> computeChecksum(row, new CRC32C()));
    registry.addRowFunction(PARSE_BITS + "(text, int4) int8", HashFunctions::parseBits);
  }

  /** Bob Jenkins's lookup3, as PostgreSQL computes it on a little-endian machine. */
  private static void hashText(Row row) {
    byte[] data = row.getData(0);
    int start = row.getStart(0);
    int[] state = new int[WORD_COUNT];
    Arrays.fill(state, SEED + row.getLength(0));
    for (int index = 0, length = row.getLength(0); index < length; index++) {
      int offset = index % BLOCK_BYTES;
      int word = offset / Integer.BYTES;
      // An incomplete block leaves out the lowest byte of its last word.
      boolean isShifted = word == WORD_COUNT - 1 && index - offset + BLOCK_BYTES > length;
      state[word] +=
          (data[start + index] & 0xFF)
              << (Byte.SIZE * (offset % Integer.BYTES + (isShifted ? 1 : 0)));
      if (offset == BLOCK_BYTES - 1) {
        mixState(state);
      }
    }
    for (int round = 0; round < FINAL_ROTATIONS.length; round++) {
      int source = state[(round + 1) % WORD_COUNT];
      int target = (round + 2) % WORD_COUNT;
      state[target] = (state[target] ^ source) - Integer.rotateLeft(source, FINAL_ROTATIONS[round]);
    }
    row.returnLong(state[WORD_COUNT - 1]);
  }

  private static void mixState(int[] state) {
    for (int round = 0; round < MIX_ROTATIONS.length; round++) {
      int target = round % WORD_COUNT;
      int source = (round + 2) % WORD_COUNT;
      state[target] =
          (state[target] - state[source]) ^ Integer.rotateLeft(state[source], MIX_ROTATIONS[round]);
      state[source] += state[(round + 1) % WORD_COUNT];
    }
  }

  private static void computeChecksum(Row row, Checksum checksum) {
    checksum.update(row.getData(0), row.getStart(0), row.getLength(0));
    row.returnLong(checksum.getValue());
  }

  /** Reads binary digits, or hexadecimal ones after an x, and cuts or pads them on the right. */
  private static void parseBits(Row row) {
    byte[] data = row.getData(0);
    int prefix = row.getLength(0) == 0 ? 0 : Character.toLowerCase(data[row.getStart(0)]);
    int digitBits = prefix == 'x' ? 4 : 1;
    int shift = Long.SIZE;
    long bits = 0;
    for (int index = row.getStart(0) + (prefix == 'x' || prefix == 'b' ? 1 : 0);
        index < row.getEnd(0);
        index++) {
      long digit = Character.digit(data[index], 1 << digitBits);
      if (digit < 0) {
        throw new QueryException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "invalid input syntax for type bit: \"%s\"".formatted(row.getTextPrefix(0)));
      }
      shift -= digitBits;
      bits |= shift >= 0 ? digit << shift : 0;
    }
    long value = bits >>> (Long.SIZE - row.getInt(1));
    row.returnLong(row.getCall().getResultType().equals(DataType.INTEGER) ? (int) value : value);
  }
}
