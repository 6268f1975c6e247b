package io.sluice.bench.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Two gateways share three servers, and AWS's client talks to them. */
class S3GatewayTest {
  private static final int STRIPE_BYTES = 50_000;

  @TempDir private Path directory;
  private final List<HttpServer> processes = new ArrayList<>();
  private S3Client first;
  private S3Client second;

  @BeforeEach
  void startStore() throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    List<String> servers = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      servers.add(addProcess(StoreMain.startServer(anyPort, directory.resolve(name))));
    }
    StripeClient stripes = new StripeClient(servers, STRIPE_BYTES);
    first = createClient(addProcess(StoreMain.startGateway(anyPort, stripes, Duration.ZERO)));
    second = createClient(addProcess(StoreMain.startGateway(anyPort, stripes, Duration.ZERO)));
  }

  @AfterEach
  void stopStore() {
    first.close();
    second.close();
    processes.forEach(process -> process.stop(0));
  }

  @Test
  void readsRangesAcrossTheStripesOfAllServers() {
    byte[] content = new byte[6 * STRIPE_BYTES + 7];
    new Random(1).nextBytes(content);
    putObject("k", content);
    assertThat(readRange("k", null)).isEqualTo(content);
    assertThat(readRange("k", "bytes=49999-150000"))
        .isEqualTo(Arrays.copyOfRange(content, 49_999, 150_001));
    assertThat(readRange("k", "bytes=-9"))
        .isEqualTo(Arrays.copyOfRange(content, content.length - 9, content.length));
    assertThat(List.of("a", "b", "c"))
        .allSatisfy(name -> assertThat(directory.resolve(name)).isNotEmptyDirectory());
  }

  @Test
  void showsChangesThroughTheOtherGateway() {
    putObject("k", new byte[] {1});
    assertThat(readRange("k", null)).containsExactly(1);
    assertThatThrownBy(() ->
            first.putObject(
                request -> request.bucket("b").key("k").ifNoneMatch("*"),
                RequestBody.fromString("x")))
        .isInstanceOfSatisfying(
            S3Exception.class, failure -> assertThat(failure.statusCode()).isEqualTo(412));
    putObject("k", new byte[] {2, 3});
    assertThat(readRange("k", null)).containsExactly(2, 3);
    first.deleteObject(request -> request.bucket("b").key("k"));
    assertThatThrownBy(() -> readRange("k", null)).isInstanceOf(NoSuchKeyException.class);
  }

  @Test
  void listsPagesOfKeysAndPrefixes() {
    List.of("s/1", "t/1", "t/2", "t/3", "u/1").forEach(key -> putObject(key, new byte[1]));
    assertThat(
            second
                .listObjectsV2Paginator(request -> request.bucket("b").prefix("t/").maxKeys(2))
                .contents())
        .extracting(S3Object::key)
        .containsExactly("t/1", "t/2", "t/3");
    assertThat(
            second
                .listObjectsV2Paginator(request -> request.bucket("b").delimiter("/").maxKeys(2))
                .commonPrefixes())
        .extracting(CommonPrefix::prefix)
        .containsExactly("s/", "t/", "u/");
  }

  private String addProcess(HttpServer process) {
    processes.add(process);
    return "127.0.0.1:" + process.getAddress().getPort();
  }

  private static S3Client createClient(String address) {
    return S3Client.builder()
        .endpointOverride(URI.create("http://" + address))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(() -> AwsBasicCredentials.create("key", "secret"))
        .build();
  }

  private void putObject(String key, byte[] content) {
    first.putObject(request -> request.bucket("b").key(key), RequestBody.fromBytes(content));
  }

  private byte[] readRange(String key, String range) {
    return second
        .getObjectAsBytes(request -> request.bucket("b").key(key).range(range))
        .asByteArray();
  }
}
