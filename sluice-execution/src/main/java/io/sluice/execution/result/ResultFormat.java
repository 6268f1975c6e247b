package io.sluice.execution.result;

import io.netty.buffer.ByteBuf;
import java.util.BitSet;

/**
 * The encoding of result rows.
 *
 * @param binaryColumns the columns of a DataRow that use PostgreSQL's binary format; nobody may
 *     modify the set
 */
public record ResultFormat(Protocol protocol, BitSet binaryColumns) {
  public static final ResultFormat POSTGRES_TEXT =
      new ResultFormat(Protocol.POSTGRES, new BitSet());
  public static final ResultFormat JSON = new ResultFormat(Protocol.JSON, new BitSet());

  /** How a chunk frames its rows. */
  public enum Protocol {
    /** One DataRow message per row. */
    POSTGRES,
    /** One JSON array per row, separated by commas. */
    JSON
  }

  /** Reads a format that {@link #encode} wrote. */
  public static ResultFormat decode(ByteBuf input) {
    if (input.readBoolean()) {
      return JSON;
    }
    byte[] bits = new byte[input.readUnsignedShort()];
    input.readBytes(bits);
    return bits.length == 0
        ? POSTGRES_TEXT
        : new ResultFormat(Protocol.POSTGRES, BitSet.valueOf(bits));
  }

  public void encode(ByteBuf output) {
    output.writeBoolean(protocol == Protocol.JSON);
    if (protocol == Protocol.POSTGRES) {
      byte[] bits = binaryColumns.toByteArray();
      output.writeShort(bits.length).writeBytes(bits);
    }
  }
}
