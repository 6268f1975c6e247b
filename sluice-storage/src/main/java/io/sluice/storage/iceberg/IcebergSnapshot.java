package io.sluice.storage.iceberg;

import io.sluice.columnar.Column;
import io.sluice.columnar.Value;
import io.sluice.runtime.error.QueryException;
import io.sluice.runtime.error.SqlState;
import io.sluice.storage.source.FieldIdentity;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.store.ObjectStore;
import io.sluice.storage.store.StoredObject;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** The current schema and files of an Iceberg table. Unsupported features fail with 0A000. */
public final class IcebergSnapshot {
  private final List<Types.NestedField> fields;
  private final List<Column> columns = new ArrayList<>();
  private final List<FieldIdentity> identities = new ArrayList<>();
  private final Map<Integer, Integer> columnsByFieldId = new HashMap<>();
  private final Map<StoredObject, FileOverlay> files =
      new TreeMap<>(Comparator.comparing(StoredObject::location));

  /** Reads the table that the file at {@code metadataLocation} describes. Blocks. */
  public static IcebergSnapshot readSnapshot(ObjectStore store, String metadataLocation) {
    FileIO io = new StoreFileIo(store);
    try {
      return new IcebergSnapshot(TableMetadataParser.read(io, metadataLocation), io);
    } catch (QueryException failure) {
      throw failure;
    } catch (IOException | RuntimeException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not read Iceberg metadata \"%s\": %s".formatted(metadataLocation, failure),
          failure);
    }
  }

  private IcebergSnapshot(TableMetadata metadata, FileIO io) throws IOException {
    this.fields = metadata.schema().columns();
    String mappingJson = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    NameMapping mapping =
        mappingJson == null ? NameMapping.empty() : NameMappingParser.fromJson(mappingJson);
    for (Types.NestedField field : fields) {
      checkNestedEvolution(field, metadata.schemas());
      MappedField mapped = mapping.find(field.fieldId());
      columnsByFieldId.put(field.fieldId(), columns.size());
      columns.add(Column.createNested(field.name(), IcebergTypes.convertNestedType(field.type())));
      identities.add(
          new FieldIdentity(
              field.fieldId(),
              mapped == null ? List.of() : mapped.names().stream().sorted().toList(),
              IcebergTypes.convertValue(field.type(), field.initialDefault())));
    }
    BaseTable table = new BaseTable(new StaticTableOperations(metadata, io), metadata.location());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        CloseableIterable<FileScanTask> tasks = table.newScan().planWith(executor).planFiles()) {
      for (FileScanTask task : tasks) {
        if (files.put(describeFile(task.file(), FileFormat.PARQUET), createOverlay(task)) != null) {
          throw QueryException.createUnsupported(
              "an Iceberg snapshot that lists \"%s\" twice".formatted(task.file().location()));
        }
      }
    }
  }

  public List<Column> getColumns() {
    return List.copyOf(columns);
  }

  public List<FieldIdentity> getIdentities() {
    return identities;
  }

  /** Returns the data files in the order of their locations. */
  public Map<StoredObject, FileOverlay> getFiles() {
    return files;
  }

  private FileOverlay createOverlay(FileScanTask task) {
    Map<Integer, Value> partitionValues = new HashMap<>();
    List<PartitionField> partitionFields = task.spec().fields();
    for (int position = 0; position < partitionFields.size(); position++) {
      Integer column = columnsByFieldId.get(partitionFields.get(position).sourceId());
      if (column != null && partitionFields.get(position).transform().isIdentity()) {
        Object value = task.partition().get(position, Object.class);
        partitionValues.put(column, IcebergTypes.convertValue(fields.get(column).type(), value));
      }
    }
    List<FileOverlay.DeleteFile> deletes =
        task.deletes().stream()
            .sorted(Comparator.comparing(DeleteFile::location))
            .map(this::describeDeleteFile)
            .toList();
    return new FileOverlay(Map.copyOf(partitionValues), deletes);
  }

  private FileOverlay.DeleteFile describeDeleteFile(DeleteFile file) {
    if (file.format() == FileFormat.PUFFIN) {
      return new FileOverlay.DeletionVector(
          describeFile(file, FileFormat.PUFFIN),
          file.contentOffset(),
          Math.toIntExact(file.contentSizeInBytes()));
    }
    StoredObject object = describeFile(file, FileFormat.PARQUET);
    if (file.content() == FileContent.POSITION_DELETES) {
      return new FileOverlay.PositionDeletes(object);
    } else if (!columnsByFieldId.keySet().containsAll(file.equalityFieldIds())) {
      throw QueryException.createUnsupported(
          "Iceberg equality delete file \"%s\" on a nested or dropped column"
              .formatted(file.location()));
    }
    return new FileOverlay.EqualityDeletes(
        object, file.equalityFieldIds().stream().map(columnsByFieldId::get).toList());
  }

  private static StoredObject describeFile(ContentFile<?> file, FileFormat expectedFormat) {
    if (file.format() != expectedFormat || file.keyMetadata() != null) {
      throw QueryException.createUnsupported(
          "Iceberg file \"%s\" with format=%s, encrypted=%b"
              .formatted(file.location(), file.format(), file.keyMetadata() != null));
    }
    return StoredObject.createImmutable(file.location(), file.fileSizeInBytes());
  }

  /** Structs are read as JSON with each file's own member names, which must then be current. */
  private static void checkNestedEvolution(Types.NestedField field, List<Schema> schemas) {
    for (Schema schema : schemas) {
      Types.NestedField earlier = schema.findField(field.fieldId());
      if (earlier != null
          && field.type().isNestedType()
          && !indexMembers(earlier).equals(indexMembers(field))) {
        throw QueryException.createUnsupported(
            "adding, dropping or renaming members of Iceberg column \"%s\""
                .formatted(field.name()));
      }
    }
  }

  private static Map<String, Integer> indexMembers(Types.NestedField field) {
    return TypeUtil.indexByName(
        Types.StructType.of(Types.NestedField.optional(field.fieldId(), "value", field.type())));
  }
}
