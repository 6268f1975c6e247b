package io.sluice.storage.store;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback ports, with one bucket. Tests are skipped without {@code weed} on PATH. */
final class SeaweedServer implements AutoCloseable {
  static final String BUCKET = "tables";

  private static final Duration START_TIMEOUT = Duration.ofSeconds(90);
  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                       "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}\
      """;

  private final Process process;
  private final URI endpoint;
  private final S3Client client;

  SeaweedServer(Path directory) throws Exception {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "weed"))),
        "SeaweedFS (weed) is not on PATH");
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-dir=" + directory,
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3.port.iceberg=0",
                "-s3.config=" + Files.writeString(directory.resolve("s3.json"), IDENTITIES)));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String service : List.of("master", "volume", "filer", "s3")) {
      for (String option : List.of("port.grpc", "port")) {
        sockets.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-%s.%s=%d".formatted(service, option, sockets.getLast().getLocalPort()));
      }
    }
    this.endpoint = URI.create("http://127.0.0.1:" + sockets.getLast().getLocalPort());
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    this.process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("weed.log").toFile())
            .start();
    this.client =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .credentialsProvider(createConfig("test-secret").credentials())
            .build();
    createBucket();
  }

  S3Config createConfig(String secretKey) {
    AwsBasicCredentials credentials = AwsBasicCredentials.create("test-key", secretKey);
    return new S3Config(
        endpoint, "us-east-1", false, StaticCredentialsProvider.create(credentials));
  }

  void putObject(String key, Path content) {
    client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromFile(content));
  }

  void deleteObject(String key) {
    client.deleteObject(request -> request.bucket(BUCKET).key(key));
  }

  @Override
  public void close() {
    client.close();
    process.destroyForcibly().onExit().join();
  }

  private void createBucket() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (true) {
      try {
        client.createBucket(request -> request.bucket(BUCKET));
        return;
      } catch (SdkException failure) {
        if (!process.isAlive() || System.nanoTime() > deadlineNanos) {
          close();
          throw failure;
        }
        Thread.sleep(200);
      }
    }
  }
}
