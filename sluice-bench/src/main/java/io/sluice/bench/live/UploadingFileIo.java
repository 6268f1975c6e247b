package io.sluice.bench.live;

import io.sluice.bench.process.FileTrees;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Lets iceberg-core write to S3. It reads its own files back from a temporary directory. */
public final class UploadingFileIo implements FileIO {
  private static final long serialVersionUID = 1;

  private final transient S3Client client;
  private final transient Path directory = Files.createTempDirectory("sluice-iceberg-");

  /** Takes the credentials from {@code AWS_ACCESS_KEY_ID} and {@code AWS_SECRET_ACCESS_KEY}. */
  public UploadingFileIo(URI endpoint) throws IOException {
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            .region(Region.of(System.getenv().getOrDefault("AWS_REGION", "us-east-1")))
            .credentialsProvider(EnvironmentVariableCredentialsProvider.create())
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .defaultsMode(DefaultsMode.STANDARD)
            .build();
  }

  public void uploadFile(Path source, String location) {
    client.putObject(request -> request.bucket(getBucket(location)).key(getKey(location)), source);
  }

  List<String> listLocations(String directoryLocation) {
    String key = getKey(directoryLocation);
    return client
        .listObjectsV2Paginator(
            request -> request.bucket(getBucket(directoryLocation)).prefix(key + "/"))
        .contents()
        .stream()
        .map(object -> directoryLocation + object.key().substring(key.length()))
        .toList();
  }

  /** Returns the temporary file that stands for {@code location}. */
  Path getLocalPath(String location) {
    return directory.resolve(
        UUID.nameUUIDFromBytes(location.getBytes(StandardCharsets.UTF_8)).toString());
  }

  @Override
  public InputFile newInputFile(String location) {
    try {
      return new InMemoryInputFile(location, Files.readAllBytes(getLocalPath(location)));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new InMemoryOutputFile(location) {
      @Override
      public PositionOutputStream createOrOverwrite() {
        return new UploadStream(location);
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  @Override
  public void deleteFile(String location) {
    client.deleteObject(request -> request.bucket(getBucket(location)).key(getKey(location)));
  }

  @Override
  public void close() {
    client.close();
    FileTrees.deleteTree(directory);
  }

  private static String getBucket(String location) {
    return URI.create(location).getAuthority();
  }

  private static String getKey(String location) {
    return URI.create(location).getPath().substring(1);
  }

  private final class UploadStream extends PositionOutputStream {
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private final String location;
    private boolean isClosed;

    UploadStream(String location) {
      this.location = location;
    }

    @Override
    public long getPos() {
      return content.size();
    }

    @Override
    public void write(int value) {
      content.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      content.write(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
      if (!isClosed) {
        isClosed = true;
        uploadFile(Files.write(getLocalPath(location), content.toByteArray()), location);
      }
    }
  }
}
