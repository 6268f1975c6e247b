package io.sluice.storage.segment;

import io.netty.buffer.ByteBuf;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.TableDefinition;
import java.util.List;

/** Asks for the result of a read that one worker does for all the others. */
public sealed interface PeerRequest permits ExtractRequest, DeleteRequest, UnitRequest {
  static PeerRequest decodeTagged(ByteBuf input) {
    return switch (input.readByte()) {
      case 0 -> DeleteRequest.decode(input);
      case 1 -> ExtractRequest.decode(input);
      case 2 -> CopyRequest.decode(input);
      case 3 -> RecordRequest.decode(input);
      default -> DictionaryRequest.decode(input);
    };
  }

  default void encodeTagged(ByteBuf output) {
    encode(
        output.writeByte(
            switch (this) {
              case DeleteRequest _ -> 0;
              case ExtractRequest _ -> 1;
              case CopyRequest _ -> 2;
              case RecordRequest _ -> 3;
              case DictionaryRequest _ -> 4;
            }));
  }

  void encode(ByteBuf output);

  TableDefinition table();

  List<FilePart> parts();

  /** Returns the size of the decoded request, which bounds that of the encoded one. */
  default long estimateRetainedBytes() {
    return table().estimateRetainedBytes()
        + parts().stream().mapToLong(FilePart::estimateRetainedBytes).sum();
  }

  /** Returns a hash that is equal for the requests that share a read. It selects their worker. */
  long computeReadId();
}
