package io.sluice.storage.parquet;

/** A violation of the Parquet format. {@link ParquetFile} adds the location of the file. */
final class MalformedParquetException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MalformedParquetException(String message) {
    super(message);
  }
}
