package io.sluice.storage.segment;

import io.sluice.columnar.BytesVector;
import io.sluice.columnar.Dictionary;
import io.sluice.columnar.DictionaryVector;
import io.sluice.columnar.FlatVector;
import io.sluice.columnar.Layout;
import io.sluice.columnar.PackedRows;
import org.jspecify.annotations.Nullable;

/** The reusable vectors into which one scan decodes one column. */
public final class ColumnBuffer {
  /** Fewer selected rows are decoded faster than the end of a time bucket is searched. */
  static final int MIN_DEFERRED_ROW_COUNT = 128;

  private final Layout layout;
  private @Nullable RowSelection selectionCopy;
  private @Nullable FlatVector flat;
  private @Nullable DictionaryVector encoded;
  private @Nullable PackedRows packedRows;
  private @Nullable StoredStrings storedStrings;

  private final DictionaryVersions versions;
  private @Nullable DictionaryDomain domain;
  private @Nullable Dictionary version;

  public ColumnBuffer(Layout layout, DictionaryVersions versions) {
    this.layout = layout;
    this.versions = versions;
  }

  /** Creates a buffer that decodes flat rows into the empty vector {@code flat}. */
  public ColumnBuffer(FlatVector flat, DictionaryVersions versions) {
    this(flat.getLayout(), versions);
    this.flat = flat;
  }

  public ColumnBuffer(Layout layout) {
    this(layout, new DictionaryVersions());
  }

  /** Returns the query's version of {@code columnDomain}, which has {@code maxCode}. */
  Dictionary getVersion(DictionaryDomain columnDomain, int maxCode) {
    if (version == null || domain != columnDomain || version.getEntryCount() <= maxCode) {
      domain = columnDomain;
      version = versions.getVersion(columnDomain, maxCode);
    }
    return version;
  }

  public FlatVector getFlatVector() {
    if (flat == null) {
      flat = layout.createVector();
    }
    return flat;
  }

  PackedRows getPackedRows() {
    if (packedRows == null) {
      packedRows = new PackedRows();
    }
    return packedRows;
  }

  DictionaryVector getDictionaryVector() {
    if (encoded == null) {
      encoded = new DictionaryVector();
    }
    return encoded;
  }

  StoredStrings getStoredStrings() {
    if (storedStrings == null) {
      storedStrings = new StoredStrings((BytesVector) getFlatVector());
    }
    return storedStrings;
  }

  /** Returns a copy of {@code selection} that stays valid for as long as the decoded vector. */
  public RowSelection copySelection(RowSelection selection) {
    if (selectionCopy == null) {
      selectionCopy = new RowSelection();
    }
    selectionCopy.copyRowsFrom(selection);
    return selectionCopy;
  }

  /** Invalidates the decoded vector, whose deferred rows would keep their column reachable. */
  public void releaseColumn() {
    if (flat != null) {
      flat.clear();
    }
    if (packedRows != null) {
      packedRows.resetRows(0);
    }
    if (storedStrings != null) {
      storedStrings.releaseColumn();
    }
  }
}
