package io.sluice.storage.source;

import io.netty.buffer.ByteBuf;
import io.sluice.columnar.Value;
import io.sluice.columnar.wire.WirePrimitives;
import java.util.List;

/**
 * How an Iceberg column is found in data files.
 *
 * @param mappedNames its names in files that were written without field ids
 * @param defaultValue its value in files that lack it
 * @param children a struct's members in their order, a list's element, or a map's key and value
 */
public record FieldIdentity(
    int fieldId, List<String> mappedNames, Value defaultValue, List<FieldIdentity> children) {

  void encode(ByteBuf output) {
    output.writeInt(fieldId);
    WirePrimitives.writeList(output, mappedNames, name -> WirePrimitives.writeText(output, name));
    WirePrimitives.writeValue(output, defaultValue);
    WirePrimitives.writeList(output, children, child -> child.encode(output));
  }

  static FieldIdentity decode(ByteBuf input) {
    return new FieldIdentity(
        input.readInt(),
        WirePrimitives.readList(input, () -> WirePrimitives.readText(input)),
        WirePrimitives.readValue(input),
        WirePrimitives.readList(input, () -> decode(input)));
  }
}
