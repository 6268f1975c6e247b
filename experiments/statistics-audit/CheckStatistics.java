package io.sluice.storage.parquet;

import io.sluice.columnar.LittleEndian;
import io.sluice.runtime.error.QueryException;
import io.sluice.storage.store.RoutingObjectStore;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import io.sluice.storage.store.UnlimitedBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** Decodes the files in each directory of {@code args} as those of a fully trusted writer. */
final class CheckStatistics {
  public static void main(String[] args) throws Exception {
    ObjectStore store = new RoutingObjectStore(args[0], null);
    for (String directory : args) {
      Set<String> findings = new TreeSet<>();
      int chunkCount = 0;
      int boundedCount = 0;
      for (StoredObject object : store.listObjects(directory)) {
        byte[] content = Files.readAllBytes(Path.of(object.location()));
        int dataEnd = content.length - 8 - LittleEndian.readInt(content, content.length - 8);
        FileMetaData metadata = Util.readFileMetaData(new ByteArrayInputStream(content, dataEnd, content.length));
        findings.add(metadata.getCreated_by());
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata.setCreated_by("parquet-cpp-arrow version 25.0.0"), output);
        ParquetFooter footer = FooterParser.parseFooter(output.toByteArray(), dataEnd);
        for (ParquetField.Member member : footer.schema().members()) {
          ParquetField.Primitive leaf = member.field().listLeaves().getFirst();
          try (var input = store.openObject(object); PageBuffers buffers = new PageBuffers()) {
            LeafReader reader = new LeafReader(input, leaf, buffers, new UnlimitedBudget());
            for (RowGroup rowGroup : footer.rowGroups()) {
              chunkCount++;
              boundedCount += rowGroup.chunks()[leaf.leafIndex()].min().isNull() ? 0 : 1;
              reader.openRowGroup(rowGroup);
              while (reader.hasRemainingValues()) {
                reader.readRows(ColumnCursor.MAX_ROW_COUNT);
              }
            }
          } catch (QueryException failure) {
            findings.add("%s %s: %s".formatted(member.name().split("_")[0], leaf.getDataType(),
                failure.getMessage().replaceAll(".*footer's | of column.*", "")));
          }
        }
      }
      System.out.printf("chunk_count=%d bounded_count=%d %s%n", chunkCount, boundedCount, findings);
    }
  }
}
