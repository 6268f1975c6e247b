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
    JSON,
    /** One record batch of Arrow's IPC streaming format. */
    ARROW,
    /** The same, for the IPC file format. */
    ARROW_FILE,
    /** One row group, followed by a footer that describes it. */
    PARQUET;

    /** Returns whether the chunks become a file by way of {@link ResultFile}. */
    public boolean isFile() {
      return this != POSTGRES && this != JSON;
    }
  }

  /** Returns the format of {@code protocol} without binary columns. */
  public static ResultFormat fromProtocol(Protocol protocol) {
    return new ResultFormat(protocol, new BitSet());
  }

  /** Reads a format that {@link #encode} wrote. */
  public static ResultFormat decode(ByteBuf input) {
    Protocol protocol = Protocol.values()[input.readByte()];
    if (protocol != Protocol.POSTGRES) {
      return fromProtocol(protocol);
    }
    byte[] bits = new byte[input.readUnsignedShort()];
    input.readBytes(bits);
    return bits.length == 0
        ? POSTGRES_TEXT
        : new ResultFormat(Protocol.POSTGRES, BitSet.valueOf(bits));
  }

  public void encode(ByteBuf output) {
    output.writeByte(protocol.ordinal());
    if (protocol == Protocol.POSTGRES) {
      byte[] bits = binaryColumns.toByteArray();
      output.writeShort(bits.length).writeBytes(bits);
    }
  }
}
