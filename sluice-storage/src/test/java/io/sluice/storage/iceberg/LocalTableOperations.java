package io.sluice.storage.iceberg;

import java.nio.file.Path;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Commits an Iceberg table to a local directory, in place of a catalog. */
final class LocalTableOperations extends BaseMetastoreTableOperations {
  private String metadataLocation;

  @Override
  protected String tableName() {
    return "t";
  }

  @Override
  protected void doRefresh() {
    refreshFromMetadataLocation(metadataLocation);
  }

  @Override
  protected void doCommit(TableMetadata base, TableMetadata metadata) {
    metadataLocation = writeNewMetadata(metadata, currentVersion() + 1);
  }

  @Override
  public FileIO io() {
    return new FileIO() {
      @Override
      public InputFile newInputFile(String location) {
        return org.apache.iceberg.Files.localInput(location);
      }

      @Override
      public OutputFile newOutputFile(String location) {
        return org.apache.iceberg.Files.localOutput(location);
      }

      @Override
      public void deleteFile(String location) {
        Path.of(location).toFile().deleteOnExit();
      }
    };
  }
}
