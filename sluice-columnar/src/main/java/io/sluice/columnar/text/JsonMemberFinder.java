package io.sluice.columnar.text;

import io.sluice.columnar.text.JsonTemplate.Anchor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member with one key in many documents, and validates them. Programs write their objects
 * in few layouts, so the documents are first matched against the {@link JsonTemplate}s of earlier
 * ones, and only the rest are scanned. Not thread-safe.
 */
public final class JsonMemberFinder {
  /** The documents that are matched together. Their text should stay in the L1 cache. */
  private static final int CHUNK_LENGTH = 128;

  private static final int MAX_LAYOUT_COUNT = 8;

  /**
   * Creating a template costs about 10 scans, so one is created per this many documents at most.
   */
  private static final int DOCUMENTS_PER_TEMPLATE = 128;

  /** Fewer remaining documents are scanned without creating a template. */
  private static final int MIN_TEMPLATE_DOCUMENT_COUNT = 8;

  /** A layout is dropped after it has matched nothing in this many chunks. */
  private static final int MAX_IDLE_CHUNK_COUNT = 4;

  private final byte[] key;
  private final JsonScanner scanner = new JsonScanner();
  private final Layout[] layouts = new Layout[MAX_LAYOUT_COUNT];
  private final JsonCursors cursors = new JsonCursors(CHUNK_LENGTH);
  private final int[] valueStarts = new int[CHUNK_LENGTH];
  private final int[] valueEnds = new int[CHUNK_LENGTH];
  private int layoutCount;
  private long templateCredit = DOCUMENTS_PER_TEMPLATE;

  /** A template with the bounds of the member's value, which are null if it has no such member. */
  private static final class Layout {
    final JsonTemplate template;
    final @Nullable Anchor start;
    final @Nullable Anchor end;
    int idleChunkCount;

    Layout(JsonTemplate template, int valueStart, int valueEnd) {
      this.template = template;
      this.start = valueStart < 0 ? null : template.findAnchor(valueStart);
      this.end = valueStart < 0 ? null : template.findAnchor(valueEnd);
    }
  }

  /** Creates a finder of the member whose key is the UTF-8 text {@code key}. */
  public JsonMemberFinder(byte[] key) {
    this.key = key;
  }

  /**
   * Narrows each document {@code data[starts[row], ends[row])} to the value of its member. A start
   * of -1 stands for no document, before and after. Throws 22P02 if a document is invalid.
   */
  public void selectMembers(byte[] data, int[] starts, int[] ends, int rowCount) {
    for (int firstRow = 0; firstRow < rowCount; firstRow += CHUNK_LENGTH) {
      int count = Math.min(rowCount - firstRow, CHUNK_LENGTH);
      cursors.startChunk(data, starts, ends, firstRow, count);
      templateCredit += count;
      matchLayouts();
      while (cursors.getPendingCount() > 0) {
        scanDocument(data, cursors.removePending());
      }
      System.arraycopy(valueStarts, 0, starts, firstRow, count);
      System.arraycopy(valueEnds, 0, ends, firstRow, count);
    }
  }

  private void matchLayouts() {
    Arrays.fill(valueStarts, -1);
    int retainedCount = 0;
    for (int index = 0; index < layoutCount; index++) {
      Layout layout = layouts[index];
      if (cursors.getPendingCount() > 0) {
        layout.idleChunkCount = matchLayout(layout) ? 0 : layout.idleChunkCount + 1;
      }
      layouts[retainedCount] = layout;
      retainedCount += layout.idleChunkCount < MAX_IDLE_CHUNK_COUNT ? 1 : 0;
    }
    layoutCount = retainedCount;
  }

  /** Removes the pending documents that match, and returns whether there were any. */
  private boolean matchLayout(Layout layout) {
    int pendingCount = cursors.getPendingCount();
    cursors.startMatch();
    for (int literal = 0;
        literal < layout.template.getLiteralCount() && cursors.isMatching();
        literal++) {
      if (layout.start != null && layout.start.literalIndex() == literal) {
        cursors.storePositions(layout.start.offset(), valueStarts);
      }
      if (layout.end != null && layout.end.literalIndex() == literal) {
        cursors.storePositions(layout.end.offset(), valueEnds);
      }
      layout.template.matchLiteral(literal, cursors);
    }
    cursors.finishMatch(valueStarts);
    return cursors.getPendingCount() < pendingCount;
  }

  private void scanDocument(byte[] data, int document) {
    int start = cursors.getStart(document);
    int end = cursors.getEnd(document);
    if (scanner.findMember(data, start, end, key)) {
      valueStarts[document] = scanner.getValueStart();
      valueEnds[document] = scanner.getValueEnd();
    }
    if (templateCredit < DOCUMENTS_PER_TEMPLATE
        || layoutCount == MAX_LAYOUT_COUNT
        || cursors.getPendingCount() < MIN_TEMPLATE_DOCUMENT_COUNT
        || !JsonCursors.isReadable(data, end)) {
      return;
    }
    templateCredit -= DOCUMENTS_PER_TEMPLATE;
    JsonTemplate template = JsonTemplate.tryCreate(data, start, end);
    if (template != null) {
      layouts[layoutCount] = new Layout(template, valueStarts[document], valueEnds[document]);
      matchLayout(layouts[layoutCount++]);
    }
  }
}
