package io.sluice.storage.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.storage.CatalogFixture;
import io.sluice.storage.parquet.ParquetField;
import io.sluice.storage.store.RoutingObjectStore;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class FieldProjectorTest extends CatalogFixture {
  @Test
  void refusesStructWhoseMemberWouldBeDropped() throws Exception {
    files.writeFile("t/a.parquet", "SELECT {'a': 1} AS narrow, {'A': 1, 'b': 2} AS wide");
    RoutingObjectStore store = new RoutingObjectStore(directory.toString(), null);
    ParquetField.Struct root =
        new FooterCache(store, worker.getPool())
            .getFooter(store.listObjects(directory + "/t").getFirst())
            .schema();
    ParquetField narrow = root.members().getFirst().field();
    ParquetField wide = root.members().getLast().field();
    BitSet nullLeaves = new BitSet();
    FieldProjector projector = new FieldProjector("item", nullLeaves, _ -> false);

    assertThat(projector.projectField(narrow, wide.buildNestedType(), null)).isNotNull();
    assertThat(projector.projectField(wide, narrow.buildNestedType(), null)).isNull();
    nullLeaves.set(wide.listLeaves().getLast().leafIndex());
    assertThat(projector.projectField(wide, narrow.buildNestedType(), null)).isNotNull();
  }
}
