package io.sluice.storage.source;

import org.roaringbitmap.RoaringBitmap;

/** The rows that the delete files of {@code part} remove, counted from its first. Immutable. */
public record DeletedRows(FilePart part, RoaringBitmap rows) {}
