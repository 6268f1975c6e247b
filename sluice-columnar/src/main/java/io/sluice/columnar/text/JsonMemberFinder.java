package io.sluice.columnar.text;

import io.sluice.columnar.text.JsonTemplate.Anchor;
import org.jspecify.annotations.Nullable;

/**
 * Finds the member with one key in many documents, and validates them. Programs write their objects
 * in few layouts, so each document is first matched against the {@link JsonTemplate}s of earlier
 * ones. Not thread-safe.
 */
public final class JsonMemberFinder {
  private static final int MAX_LAYOUT_COUNT = 8;

  /**
   * Creating a template costs about 10 scans, so one is created per this many documents at most.
   */
  private static final int DOCUMENTS_PER_TEMPLATE = 128;

  /** After this many scans in succession, only one document in this many tries the templates. */
  private static final int MAX_MISS_COUNT = 16;

  private final byte[] key;
  private final JsonScanner scanner = new JsonScanner();
  private final Layout[] layouts = new Layout[MAX_LAYOUT_COUNT];
  private int layoutCount;

  /** The first template is created from the fourth document. */
  private long templateCredit = DOCUMENTS_PER_TEMPLATE - 4;

  private long missCount;
  private int valueStart;
  private int valueEnd;

  /** A template with the bounds of the member's value, which are null if it has no such member. */
  private record Layout(JsonTemplate template, @Nullable Anchor start, @Nullable Anchor end) {}

  /** Creates a finder of the member whose key is the UTF-8 text {@code key}. */
  public JsonMemberFinder(byte[] key) {
    this.key = key;
  }

  /**
   * Returns whether {@code data[start, end)} is an object with the member. Of duplicate keys, the
   * last one counts. Throws 22P02 if the document is invalid.
   */
  public boolean findMember(byte[] data, int start, int end) {
    templateCredit++;
    int triedCount =
        missCount < MAX_MISS_COUNT || missCount % MAX_MISS_COUNT == 0 ? layoutCount : 0;
    for (int index = 0; index < triedCount; index++) {
      Layout layout = layouts[index];
      if (layout.template().matchDocument(scanner, data, start, end)) {
        missCount = 0;
        if (index > 0) {
          layouts[index] = layouts[index - 1];
          layouts[index - 1] = layout;
        }
        if (layout.start() == null || layout.end() == null) {
          return false;
        }
        valueStart = layout.template().getPosition(layout.start());
        valueEnd = layout.template().getPosition(layout.end());
        return true;
      }
    }
    missCount++;
    return scanDocument(data, start, end, triedCount == layoutCount);
  }

  public int getValueStart() {
    return valueStart;
  }

  public int getValueEnd() {
    return valueEnd;
  }

  private boolean scanDocument(byte[] data, int start, int end, boolean isNewLayout) {
    int container = scanner.openDocument(data, start, end);
    boolean found = false;
    while ((container == '{' || container == '[') && scanner.advanceItem()) {
      if (container == '{' && scanner.hasKey(key)) {
        found = true;
        valueStart = scanner.getValueStart();
        valueEnd = scanner.getValueEnd();
      }
    }

    if (container == '{'
        && isNewLayout
        && templateCredit >= DOCUMENTS_PER_TEMPLATE
        && JsonTemplate.isReadable(data, end)) {
      templateCredit -= DOCUMENTS_PER_TEMPLATE;
      addLayout(JsonTemplate.tryCreate(data, start, end), found);
    }
    return found;
  }

  /** Adds a layout, or replaces the one that has matched least often. */
  private void addLayout(@Nullable JsonTemplate template, boolean hasMember) {
    if (template != null) {
      layoutCount = Math.min(layoutCount + 1, MAX_LAYOUT_COUNT);
      layouts[layoutCount - 1] =
          hasMember
              ? new Layout(template, template.findAnchor(valueStart), template.findAnchor(valueEnd))
              : new Layout(template, null, null);
    }
  }
}
