package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Batch;
import io.sluice.columnar.VectorHasher;
import java.util.List;

/**
 * A group of row groups of one table, in serialized form: coordinators only copy the descriptor,
 * and a worker decodes it when it first sees the id.
 *
 * @param id a hash of the descriptor, which covers the schema and the versions of all files
 */
public record SourceSet(long id, byte[] descriptor) {
  private static final int PARQUET_KIND = 0;
  private static final int INLINE_KIND = 1;

  /** Describes {@code slices} of the files of the table that {@code binder} describes. */
  public static SourceSet describeFiles(FileBinder binder, List<FileSlice> slices) {
    ByteBuf output = startDescriptor(binder.layout(), PARQUET_KIND);
    binder.encode(output);
    FileSlice.encodeSlices(output, binder.location(), slices);
    return finishDescriptor(output);
  }

  /** Describes a set that carries its own rows, with one row group for each batch. */
  public static SourceSet describeBatches(TableLayout layout, List<Batch> batches) {
    ByteBuf output = startDescriptor(layout, INLINE_KIND);
    InlineSource.encodeBatches(output, batches);
    return finishDescriptor(output);
  }

  public static SourceSet decode(ByteBuf input) {
    return new SourceSet(input.readLong(), WireFormat.readBytes(input));
  }

  public void encode(ByteBuf output) {
    WireFormat.writeBytes(output.writeLong(id), descriptor);
  }

  /** Opens the set for reading. This blocks while it reads footers. */
  public SourceData openData(FooterCache footers) {
    ByteBuf input = Unpooled.wrappedBuffer(descriptor);
    TableLayout layout = TableLayout.decode(input);
    if (input.readByte() == INLINE_KIND) {
      return InlineSource.decode(layout, input);
    }
    FileBinder binder = FileBinder.decode(layout, input);
    return new ParquetSource(binder, FileSlice.decodeSlices(input, binder.location()), footers);
  }

  private static ByteBuf startDescriptor(TableLayout layout, int kind) {
    ByteBuf output = Unpooled.buffer();
    layout.encode(output);
    return output.writeByte(kind);
  }

  private static SourceSet finishDescriptor(ByteBuf output) {
    byte[] descriptor = ByteBufUtil.getBytes(output);
    return new SourceSet(VectorHasher.hashBytes(descriptor, 0, descriptor.length), descriptor);
  }
}
