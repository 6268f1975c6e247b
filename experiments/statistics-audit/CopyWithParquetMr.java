import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.ParquetReader;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.example.GroupReadSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.schema.MessageType;

/** Writes the rows of the files {@code args[1...]} to the directory {@code args[0]}. */
final class CopyWithParquetMr {
  public static void main(String[] args) throws Exception {
    Configuration configuration = new Configuration();
    for (int index = 1; index < args.length; index++) {
      Path input = new Path(args[index]);
      MessageType schema = ParquetFileReader.readFooter(configuration, input).getFileMetaData().getSchema();
      try (ParquetReader<Group> reader = ParquetReader.builder(new GroupReadSupport(), input).withConf(configuration).build();
          ParquetWriter<Group> writer = ExampleParquetWriter.builder(new Path(args[0], input.getName()))
              .withConf(configuration).withType(schema).withCompressionCodec(CompressionCodecName.SNAPPY)
              .withRowGroupSize(8192).withPageSize(1024).withDictionaryPageSize(2048).build()) {
        for (Group row = reader.read(); row != null; row = reader.read()) {
          writer.write(row);
        }
      }
    }
  }
}
