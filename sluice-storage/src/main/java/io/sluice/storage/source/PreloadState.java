package io.sluice.storage.source;

/** How far a worker has loaded its {@code OwnedRows}, in the order in which it does. */
public enum PreloadState {
  LOADING_FIRST,
  /** It is loading the rows of which it is not the first owner into memory. */
  LOADING_SECOND,
  /** Its memory is filled, but its disk tier may lack some of the rows. */
  MEMORY_LOADED,
  STORED
}
