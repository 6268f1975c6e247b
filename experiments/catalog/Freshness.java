import io.sluice.bench.duckdb.DuckDb;
import io.sluice.bench.live.IcebergWriter;
import io.sluice.bench.live.UploadingFileIo;
import java.sql.DriverManager;

// Adds 8 files a second to a large table, and measures when a tenant's query first counts each batch.
// Usage: see the script `freshness`.

static final int BATCH_SIZE = 8;
static final int BATCH_COUNT = 60;
static final String TABLE_LOCATION = "s3://bucket/tables/events";

interface Publisher {
  void addFiles(List<Path> sources);
}

interface FileAction<T> {
  T apply(Path source) throws Exception;
}

void main(String[] arguments) throws Exception {
  int port = Integer.parseInt(arguments[2]);
  DuckDb database = DuckDb.openInMemory(new DuckDb.Limits(2, "1GB", "1GB"));
  String copy = "COPY (SELECT %d AS tenant_id, TIMESTAMP '%s' + to_seconds(i) AS event_time FROM range(10) t(i)) TO '%s.parquet'";
  database.executeScript(copy.formatted(1, "2026-01-01", "old") + ";" + copy.formatted(2, "2026-02-01", "new"));
  Publisher publisher = createPublisher(arguments[0], database, URI.create("http://127.0.0.1:" + port));
  publisher.addFiles(Collections.nCopies(Integer.parseInt(arguments[1]), Path.of("old.parquet")));

  long startNanos = System.nanoTime();
  new ProcessBuilder(Arrays.copyOfRange(arguments, 3, arguments.length)).redirectErrorStream(true)
      .redirectOutput(new File("start.log")).start().waitFor();
  IO.println("ready after %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));

  var commitNanos = new LinkedBlockingQueue<Long>();
  Thread.ofPlatform().daemon().start(() -> {
    // The period differs from the refresh interval, so that commits meet every phase of a refresh.
    for (long dueNanos = System.nanoTime(); ; dueNanos += 970_000_000) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      publisher.addFiles(Collections.nCopies(BATCH_SIZE, Path.of("new.parquet")));
      commitNanos.add(System.nanoTime());
    }
  });
  List<Double> delays = new ArrayList<>();
  try (var statement = DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/sluice?user=sluice".formatted(port + 1)).createStatement()) {
    while (delays.size() < BATCH_COUNT) {
      var rows = statement.executeQuery("SELECT count(*) / 10 FROM events WHERE tenant_id = 2");
      rows.next();
      while (delays.size() < rows.getInt(1) / BATCH_SIZE) {
        delays.add((System.nanoTime() - commitNanos.take()) / 1e9);
      }
      Thread.sleep(20);
    }
  }
  IO.println("first batch after %.2f s".formatted(delays.getFirst()));
  delays.sort(null);
  IO.println("visible after: median %.2f s, maximum %.2f s".formatted(delays.get(delays.size() / 2), delays.getLast()));
  System.exit(0);
}

Publisher createPublisher(String form, DuckDb database, URI endpoint) throws Exception {
  if (form.equals("directory")) {
    Path table = Files.createDirectories(Path.of("tables/events"));
    return sources -> mapFiles(sources, source -> {
      String name = UUID.randomUUID() + ".parquet";
      return Files.move(Files.copy(source, table.resolve("." + name)), table.resolve(name));
    });
  }
  var io = new UploadingFileIo(endpoint);
  if (form.equals("s3")) {
    return sources -> mapFiles(sources, source -> {
      io.uploadFile(source, TABLE_LOCATION + "/" + UUID.randomUUID() + ".parquet");
      return source;
    });
  }
  var writer = new IcebergWriter(io, database, TABLE_LOCATION, Path.of("old.parquet"));
  return sources -> writer.appendFiles(mapFiles(sources, writer::uploadFile));
}

<T> List<T> mapFiles(List<Path> sources, FileAction<T> action) {
  try (var executor = Executors.newFixedThreadPool(48)) {
    var tasks = executor.invokeAll(sources.stream().<Callable<T>>map(source -> () -> action.apply(source)).toList());
    return tasks.stream().map(Future::resultNow).toList();
  } catch (InterruptedException failure) {
    throw new IllegalStateException(failure);
  }
}
