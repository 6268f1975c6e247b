package io.sluice.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sluice.columnar.Batch;
import io.sluice.columnar.Column;
import io.sluice.columnar.ColumnVector;
import io.sluice.columnar.DataType;
import io.sluice.columnar.Int64Vector;
import io.sluice.storage.source.FileBinder;
import io.sluice.storage.source.FileOverlay;
import io.sluice.storage.source.FilePart;
import io.sluice.storage.source.InlineSource;
import io.sluice.storage.source.Manifest;
import io.sluice.storage.source.ManifestCodec;
import io.sluice.storage.source.RowGroupIndex;
import io.sluice.storage.source.TableDefinition;
import io.sluice.storage.source.TableLayout;
import io.sluice.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManifestPackerTest {
  private static final TableLayout LAYOUT =
      TableLayout.createLayout(List.of(new Column("tenant_id", DataType.BIGINT)), 0);
  private static final RowGroupIndex INDEX =
      new InlineSource(
              LAYOUT, List.of(new Batch(1, new ColumnVector[] {new Int64Vector(new long[1])})))
          .getIndex();

  private int openedPartCount;
  private final ManifestPacker packer = createPacker(CatalogLimits.DEFAULT);

  @Test
  void dividesLargeFileIntoManifestsOfOnePart() {
    int[] rowCounts = new int[100];
    Arrays.fill(rowCounts, 1 << 20);

    List<Manifest> manifests = packFiles(List.of(createFile(0, rowCounts)));

    assertThat(manifests).hasSize(6).allMatch(manifest -> manifest.parts().size() == 1);
    assertThat(listRowCounts(manifests).stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(100 << 20);
  }

  @Test
  void changesOneManifestAndSendsOnePartForNewFileOfAnyName() {
    List<CatalogFile> files = new ArrayList<>();
    IntStream.range(0, 50_000).forEach(index -> files.add(createFile(2 * index, 100)));
    List<Manifest> before = packFiles(files);
    ManifestCodec encoder = new ManifestCodec();
    before.forEach(manifest -> encoder.encodeManifest(Unpooled.buffer(), manifest));
    openedPartCount = 0;
    files.add(1, createFile(1, 100));

    List<Manifest> changed =
        packFiles(files).stream().filter(manifest -> !before.contains(manifest)).toList();

    assertThat(changed).hasSize(1);
    assertThat(openedPartCount).isEqualTo(1);
    ByteBuf encoded = Unpooled.buffer();
    encoder.encodeManifest(encoded, changed.getFirst());
    assertThat(encoded.readableBytes()).isLessThan(200);
  }

  @Test
  void holdsEachFileOnceInFewManifestsThroughRandomChanges() {
    Random random = new Random(1);
    List<CatalogFile> files = new ArrayList<>();
    ManifestCodec encoder = new ManifestCodec();
    ManifestCodec decoder = new ManifestCodec();
    for (int round = 0, fileNumber = 1; round < 100; round++) {
      for (int count = random.nextInt(500); count > 0; count--, fileNumber++) {
        files.add(createFile(fileNumber, fileNumber));
      }
      double removedShare = Math.pow(random.nextDouble(), 8);
      files.removeIf(_ -> random.nextDouble() < removedShare);
      ByteBuf encoded = Unpooled.buffer();
      List<Manifest> decoded = new ArrayList<>();

      for (Manifest manifest : packFiles(files)) {
        encoder.encodeManifest(encoded, manifest);
        decoded.add(decoder.decodeManifest(encoded));
      }

      assertThat(listRowCounts(decoded))
          .isEqualTo(files.stream().map(file -> (int) file.rowCount()).toList());
      assertThat(decoded.size()).isLessThanOrEqualTo(2 + files.size() / 80);
    }
  }

  @Test
  void appendsLikeItPacksAcrossAllLimits() {
    Random random = new Random(2);
    ManifestPacker appending = createPacker(CatalogLimits.MINIMAL);
    ManifestPacker repacking = createPacker(CatalogLimits.MINIMAL);
    List<CatalogFile> files = new ArrayList<>();
    for (int round = 0, fileNumber = 0; round < 200; round++) {
      List<CatalogFile> newFiles = new ArrayList<>();
      for (int count = random.nextInt(8); count > 0; count--) {
        int[] rowCounts = random.ints(random.nextInt(1, 4), 1, 2 << random.nextInt(12)).toArray();
        newFiles.add(createFile(fileNumber++, rowCounts));
      }
      boolean hasRemoval = round % 10 == 9 && files.removeIf(_ -> random.nextInt(3) == 0);
      files.addAll(newFiles);

      ManifestTree tree =
          hasRemoval
              ? appending.packFiles(files, _ -> {})
              : appending.appendFiles(newFiles, _ -> {});

      List<Manifest> manifests = listManifests(tree);
      assertThat(manifests.stream().map(Manifest::id).toList())
          .isEqualTo(
              listManifests(repacking.packFiles(files, _ -> {})).stream()
                  .map(Manifest::id)
                  .toList());
      assertThat(listRowCounts(manifests).stream().mapToLong(Integer::longValue).sum())
          .isEqualTo(files.stream().mapToLong(CatalogFile::rowCount).sum());
    }
  }

  @Test
  void boundsTheFootersOfOneManifest() {
    List<CatalogFile> files =
        IntStream.range(0, 2000)
            .mapToObj(number ->
                new CatalogFile(
                    createFile(number, 1).object(),
                    0,
                    FileOverlay.NONE,
                    Map.of(),
                    Set.of(),
                    1,
                    1500 * 256,
                    1500 * 128,
                    new int[] {1},
                    new int[] {1}))
            .toList();

    List<Manifest> manifests = packFiles(files);

    assertThat(listRowCounts(manifests)).hasSize(2000);
    assertThat(manifests).allMatch(manifest -> manifest.parts().size() < 50).hasSizeLessThan(60);
  }

  private List<Manifest> packFiles(List<CatalogFile> files) {
    return listManifests(packer.packFiles(files, _ -> {}));
  }

  private ManifestPacker createPacker(CatalogLimits limits) {
    return new ManifestPacker(
        TableDefinition.defineFileTable(new FileBinder(LAYOUT, "/data/t", List.of())),
        (_, parts) -> {
          openedPartCount += parts.size();
          return INDEX;
        },
        1,
        limits);
  }

  private static List<Manifest> listManifests(ManifestTree tree) {
    return tree.streamManifests().map(ManifestSummary::getManifest).toList();
  }

  private static List<Integer> listRowCounts(List<Manifest> manifests) {
    return manifests.stream()
        .flatMap(manifest -> manifest.parts().stream())
        .map(FilePart::rowCount)
        .sorted()
        .toList();
  }

  private static CatalogFile createFile(int number, int... rowCounts) {
    StoredObject object =
        StoredObject.createImmutable("/data/t/" + (1_000_000 + number) + ".parquet", 1);
    return new CatalogFile(
        object,
        0,
        FileOverlay.NONE,
        Map.of(),
        Set.of(),
        Arrays.stream(rowCounts).sum(),
        256,
        128,
        rowCounts,
        rowCounts);
  }
}
