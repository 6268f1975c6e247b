package io.sluice.storage.segment;

import io.sluice.columnar.DataType;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.FlatVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes or decodes the {@link CompactVector}s of one record, in order. Vectors that share their
 * own dictionary still do after decoding.
 */
public final class CompactVectorCodec {
  private static final byte DOMAIN_KIND = 0;
  private static final byte OWN_DICTIONARY_KIND = 1;
  private static final byte PACKED_KIND = 2;
  private static final byte PLAIN_KIND = 3;

  /** Codes are encoded as a column without entries. */
  private static final Dictionary NO_ENTRIES = new Dictionary(DataType.BIGINT.createVector(), true);

  private final List<DictionaryDomain> domains;
  private final List<Long> domainIds;
  private final List<Dictionary> ownDictionaries = new ArrayList<>();

  /** The encoder and the decoder need {@code domains} with the same codes in the same order. */
  public CompactVectorCodec(List<DictionaryDomain> domains) {
    this.domains = domains;
    this.domainIds = domains.stream().map(DictionaryDomain::getId).toList();
  }

  public void encodeVector(CompactVector vector, ByteBuffer output) {
    switch (vector) {
      case CompactVector.Codes(CodeArray codes, int firstCode, long domainId) ->
          encodeCodes(
              codes, output.put(DOMAIN_KIND).putInt(domainIds.indexOf(domainId)).putInt(firstCode));
      case CompactVector.Packed(DictionaryColumn column) -> {
        int index = ownDictionaries.size() - 1;
        while (index >= 0 && ownDictionaries.get(index).getValues() != column.getEntries()) {
          index--;
        }
        output.put(OWN_DICTIONARY_KIND).putInt(index);
        if (index < 0) {
          ownDictionaries.add(new Dictionary(column.getEntries(), true));
          SegmentCodec.encodeVector(column.getEntries(), output);
        }
        encodeCodes(column.getCodes(), output);
      }
      case CompactVector.Packed(EncodedColumn column) ->
          SegmentCodec.encodeColumn(column, output.put(PACKED_KIND));
      case CompactVector.Plain(FlatVector values) ->
          SegmentCodec.encodeVector(values, output.put(PLAIN_KIND));
    }
  }

  /** Returns a vector that does not refer to {@code input}. */
  public CompactVector decodeVector(ByteBuffer input, DataType type, int rowCount) {
    byte kind = input.get();
    return switch (kind) {
      case DOMAIN_KIND -> {
        long domainId = domains.get(input.getInt()).getId();
        int firstCode = input.getInt();
        yield new CompactVector.Codes(decodeCodes(input, rowCount), firstCode, domainId);
      }
      case OWN_DICTIONARY_KIND -> {
        int index = input.getInt();
        if (index < 0) {
          index = ownDictionaries.size();
          ownDictionaries.add(new Dictionary(SegmentCodec.decodeVector(input, type), true));
        }
        yield new CompactVector.Packed(
            new DictionaryColumn(decodeCodes(input, rowCount), ownDictionaries.get(index)));
      }
      case PACKED_KIND -> new CompactVector.Packed(decodeColumn(input, type, rowCount));
      case PLAIN_KIND -> new CompactVector.Plain(SegmentCodec.decodeVector(input, type));
      default -> throw new IllegalArgumentException("unknown vector kind=" + kind);
    };
  }

  private static void encodeCodes(CodeArray codes, ByteBuffer output) {
    SegmentCodec.encodeColumn(new DictionaryColumn(codes, NO_ENTRIES), output);
  }

  private static CodeArray decodeCodes(ByteBuffer input, int rowCount) {
    return ((DictionaryColumn) decodeColumn(input, DataType.BIGINT, rowCount)).getCodes();
  }

  private static EncodedColumn decodeColumn(ByteBuffer input, DataType type, int rowCount) {
    return SegmentCodec.decodeColumn(input, type, rowCount, new Interval(0, rowCount), null);
  }
}
