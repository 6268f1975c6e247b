package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import java.util.List;

/**
 * How an Iceberg column is found in data files.
 *
 * @param mappedNames its names in files that were written without field ids
 * @param defaultValue its value in files that lack it
 */
public record FieldIdentity(int fieldId, List<String> mappedNames, Value defaultValue) {

  void encode(ByteBuf output) {
    output.writeInt(fieldId);
    WireFormat.writeList(output, mappedNames, name -> WireFormat.writeText(output, name));
    WireFormat.writeValue(output, defaultValue);
  }

  static FieldIdentity decode(ByteBuf input) {
    return new FieldIdentity(
        input.readInt(),
        WireFormat.readList(input, () -> WireFormat.readText(input)),
        WireFormat.readValue(input));
  }
}
